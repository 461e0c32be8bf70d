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

// The numbers that one history may have reached by each date. A promotion can put them ahead of number_at().
// The bound then rises more slowly, though still by over 16 million a second, until the two meet again.
struct Calendar {
  static constexpr std::uint64_t kSlowing = 32;  // It loses one number in so many.

  Sequence meets_at;

  Sequence number_at(WallTime date) const {
    const Sequence plain = log::number_at(date);
    return plain + (std::max(meets_at, plain) - plain) / kSlowing;
  }
  WallTime date_of(Sequence number) const {
    return log::date_of(number -
                        std::min(number.value, (std::max(meets_at, number) - number) / (kSlowing - 1)));
  }
  // A skip had taken the log to `number` by that date. A date that is wrong adds no more than the skip.
  void pass(Sequence number, std::uint64_t skipped, WallTime date) {
    const Sequence plain = log::number_at(date), reached = std::min(number, number_at(date) + skipped);
    if (reached > plain) meets_at = std::max(meets_at, plain + (reached - plain) * kSlowing);
  }
};

}  // namespace tidecast::log
