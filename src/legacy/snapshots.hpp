// Snapshots of formats 1 to 6, and the points in them.
#pragma once

#include "table/table.hpp"

namespace tidecast::legacy {

constexpr bool preamble_sums_its_version(std::uint32_t version) { return version >= 6; }
constexpr bool backup_has_trailer(std::uint32_t version) { return version >= 2; }
// Before that, a node could save a table that was damaged.
constexpr bool checksums_prove_the_state(std::uint32_t version) { return version >= 4; }

// Bytes of that version with a point at `offset`, as they would be today.
Buffer widen_point(Bytes stored, std::size_t offset, std::uint32_t version);
// The same for a block that begins with a point, and would have `size` bytes today. Any other is unchanged.
Buffer widen_block(Bytes body, std::size_t size);

// Whether a snapshot of format 1 or 2 would end with this state hash, worked out from all of a state's
// entries.
bool is_earlier_hash(std::uint64_t hash, const std::function<void(const table::Visitor&)>& for_each);
inline bool is_earlier_hash_of(const table::Table& table, std::uint64_t hash) {
  return is_earlier_hash(hash, [&](const table::Visitor& visit) { table.scan(0, SIZE_MAX, visit); });
}

}  // namespace tidecast::legacy
