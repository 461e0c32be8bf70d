#pragma once

#include <algorithm>
#include <span>

#include "base/types.hpp"

namespace tidecast::repair {

// The bytes [from, to) of the log.
struct Range {
  Position from;
  Position to;

  bool empty() const { return to <= from; }
  std::uint64_t size() const { return empty() ? 0 : to - from; }
  Range within(const Range& other) const { return {std::max(from, other.from), std::min(to, other.to)}; }
  bool overlaps(const Range& other) const { return !within(other).empty(); }
  bool operator==(const Range&) const = default;
};

// Cuts `ranges` down to their first `most` bytes.
inline std::span<Range> first_bytes(std::span<Range> ranges, std::uint64_t most) {
  std::size_t count = 0;
  for (; count < ranges.size() && most > 0; count++) {
    Range& range = ranges[count];
    range.to = std::min(range.to, range.from + most);
    most -= range.size();
  }
  return ranges.first(count);
}

}  // namespace tidecast::repair
