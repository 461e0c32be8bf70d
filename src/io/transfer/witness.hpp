// Asks another node how the cluster is doing, for a node that can no longer read its own frames.
#pragma once

#include "base/address.hpp"
#include "table/table.hpp"
#include "transfer/options.hpp"

namespace tidecast::transfer {

// Whether the node with this catch-up address says so. False too if it cannot be asked.
bool is_serving(const Options& options, const Address& node, ClusterId cluster);

// What the node that is asked goes by. Any thread.
bool was_just_proven(const table::Table& table);

}  // namespace tidecast::transfer
