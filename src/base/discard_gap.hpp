#pragma once

#include <cstdint>

namespace tidecast {

// If a power cut discards a number that a reader saw, it also discards at least this many after it. So a
// number that is not discarded vouches for those that were seen up to this far below it.
constexpr std::uint64_t kLeastDiscardGap = std::uint64_t{1} << 25;
// A promotion discards at least this many after the last number that the old site gave.
constexpr std::uint64_t kLeastPromotionGap = std::uint64_t{1} << 36;

}  // namespace tidecast
