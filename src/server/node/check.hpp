#pragma once

#include "config/config.hpp"

namespace tidecast::node {

// Throws at whatever would keep this user from starting the node, or clients from reaching it. It changes
// nothing, and the node may be running.
void check(const config::Config& config);
// The part of that which is about a voter's folder.
void check_data(const config::Config& config);

}  // namespace tidecast::node
