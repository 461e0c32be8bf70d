// Tells `serve --check` which ports are the running node's, and so will be free after a restart. Each is a
// range lock on the table's lock file, so nothing is written, and nothing outlasts the node.
#pragma once

#include "config/config.hpp"

namespace tidecast::node {

// For the node, once it has its table. The marks last as long as the result.
Fd mark_held_ports(const config::Config& config, const Address& clients);

// Whether the node that runs on this table holds a port that overlaps `address`, or has not said yet.
bool may_hold(const std::filesystem::path& table, const Address& address);

}  // namespace tidecast::node
