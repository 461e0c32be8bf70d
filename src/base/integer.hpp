// Values have no type, so an integer is told from other bytes by its size. As an int64, text and every double
// but the tiniest lie beyond this range, and so do most big-endian numbers.
#pragma once

#include <cstdint>

namespace tidecast {

constexpr std::int64_t kMaxInteger = std::int64_t{1} << 53;

constexpr bool is_integer(std::int64_t number) { return number >= -kMaxInteger && number <= kMaxInteger; }

}  // namespace tidecast
