// What a lab and testing/stand_in must agree on.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tidecast::lab {

// A stand-in's table stays empty, but its size sets how much of the log the node keeps in memory.
constexpr std::uint64_t stand_in_memory(std::uint64_t capacity) {
  return std::min<std::uint64_t>(capacity, 256 << 20);
}

}  // namespace tidecast::lab
