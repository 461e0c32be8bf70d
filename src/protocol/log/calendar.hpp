// The wall clock bounds the numbers that a lost cluster can have used, so a restored one starts there.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::log {

using WallTime = std::chrono::system_clock::time_point;

constexpr WallTime kOrigin = std::chrono::sys_days(std::chrono::year(2025) / 1 / 1);

// 2^24 a second. That is above the primary's peak rate, even of the smallest writes, and reaches 2^53 in
// 2042.
using Numbers = std::chrono::duration<long double, std::ratio<1, 1 << 24>>;

inline std::uint64_t numbers_in(Duration time) {
  return static_cast<std::uint64_t>(Numbers(std::max(time, {})).count());
}

inline Duration time_for(std::uint64_t numbers) { return std::chrono::ceil<Duration>(Numbers(numbers)); }

inline Sequence number_at(WallTime date) { return {numbers_in(std::max(date, kOrigin) - kOrigin)}; }

inline WallTime date_of(Sequence number) { return kOrigin + time_for(number.value); }

}  // namespace tidecast::log
