#pragma once

#include <cstddef>

namespace tidecast::store {

// Keys are prefetched this many at a time: their slots, and a burst later their entries. A prefetch holds up
// the processor until its address is translated, and only those issued close together overlap that wait.
constexpr std::size_t kPrefetchBurst = 32;

}  // namespace tidecast::store
