#pragma once

#include "table/table.hpp"

namespace tidecast::snapshot {

// The state hash that ends a snapshot of format 1, worked out from all the entries of a still table.
std::uint64_t format1_hash(const table::Table& table);

}  // namespace tidecast::snapshot
