// A large value's part of its entry's check is also kept in subtotals: one for each aligned stretch of the
// table that lies wholly in that value. So a reader verifies a range from the stretches that it touches and
// the subtotals of the rest, in a time that does not grow with the value. They must all add up to the entry's
// check, so a subtotal that is damaged, or left from another entry, vouches for nothing.
//
// They change under the entry's number, as its bytes do. `entry` is always an offset in the table.
#pragma once

#include "table/view.hpp"

namespace tidecast::table {

// Whole blocks of an entry, as offsets in it.
struct Blocks {
  std::size_t start = 0, end = 0;
};

// For the writer, once a large entry is in its cell.
void store_subtotals(std::byte* table, const View& view, std::uint64_t entry, Shape shape);
// As overwrite(), for a large entry.
std::uint32_t overwrite_large(std::byte* table, const View& view, std::uint64_t entry, std::size_t start,
                              Bytes bytes, std::uint64_t written);

// What sum_of() these blocks of its value must be, if the entry is whole. The writer may be changing it.
std::uint32_t sum_owed(const View& view, std::uint64_t entry, Shape shape, Blocks blocks);
// Whether a large entry agrees with its check, and each of its stretches with its subtotal.
bool has_its_subtotals(const View& view, std::uint64_t entry, Shape shape);

}  // namespace tidecast::table
