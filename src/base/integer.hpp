// The range of values, sums, deltas and limits. A double holds each of these exactly, and no larger integer
// rounds to one of them, so a client whose numbers are doubles cannot have one changed unnoticed.
#pragma once

#include <cstdint>

namespace tidecast {

constexpr std::int64_t kMaxInteger = (std::int64_t{1} << 53) - 1;

constexpr bool is_integer(std::int64_t number) { return number >= -kMaxInteger && number <= kMaxInteger; }

}  // namespace tidecast
