#pragma once

#include <cstdint>

#include "base/types.hpp"

namespace tidecast {

enum class Intent : std::uint8_t { read, write };

// Fetches every line of a range. A prefetch cannot fault, so the range may pass a buffer's end.
template <Intent kIntent = Intent::read>
[[gnu::always_inline]] inline void prefetch_lines(const void* start, std::size_t bytes) {
  const auto first = reinterpret_cast<std::uintptr_t>(start);
  for (std::uintptr_t line = first / kCacheLine * kCacheLine; line < first + bytes; line += kCacheLine) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __builtin_prefetch(reinterpret_cast<const void*>(line), kIntent == Intent::write);
  }
}

}  // namespace tidecast
