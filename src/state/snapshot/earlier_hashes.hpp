#pragma once

#include "table/table.hpp"

namespace tidecast::snapshot {

// Whether a snapshot of format 1 or 2 would end with this state hash, worked out from all the entries of a
// still table.
bool is_earlier_hash_of(const table::Table& table, std::uint64_t hash);

}  // namespace tidecast::snapshot
