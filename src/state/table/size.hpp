#pragma once

#include <algorithm>
#include <cstdint>

namespace tidecast::table {

// A table is laid out for its ceiling, and takes memory only for its capacity, which may grow to that.
struct Size {
  // NOLINTNEXTLINE(google-explicit-constructor): most tables never grow.
  Size(std::uint64_t capacity, std::uint64_t ceiling = 0)
      : capacity(capacity), ceiling(std::max(capacity, ceiling)) {}

  std::uint64_t capacity, ceiling;
};

// So many of a table's first bytes, and of its last. Both are whole huge pages.
struct Extent {
  std::uint64_t front = 0;  // The header, the index and the heap.
  std::uint64_t back = 0;   // The annex.

  std::uint64_t bytes() const { return front + back; }
};

}  // namespace tidecast::table
