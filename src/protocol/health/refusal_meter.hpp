#pragma once

#include <algorithm>
#include <array>

#include "base/clock.hpp"

namespace tidecast::health {

// The share of the last second for which a node refused reads, leaving out its longest outage. A look at
// whether it is serving would mostly miss a node that keeps refusing and serves in between.
class RefusalMeter {
 public:
  // Before the turn extends `serves_until`.
  void on_turn(Instant now, Instant serves_until) {
    const std::int64_t number = now.time_since_epoch() / kPeriod;
    for (number_ = std::max(number_, number - kPeriods); number_ < number;)
      periods_[++number_ % kPeriods] = {};
    if (serves_until > last_turn_) outage_ = {};
    if (serves_until < now) {
      const Duration refused = now - std::max(serves_until, last_turn_);
      Period& period = periods_[number_ % kPeriods];
      period.refused += refused;
      period.longest = std::max(period.longest, outage_ += refused);
    }
    last_turn_ = now;
  }

  double share() const {
    Duration refused{}, longest{};
    for (const Period& period : periods_) {
      refused += period.refused;
      longest = std::max(longest, period.longest);
    }
    return std::clamp(to_seconds(refused - longest) / to_seconds(kPeriods * kPeriod), 0.0, 1.0);
  }

 private:
  struct Period {
    Duration refused{}, longest{};
  };
  static constexpr Duration kPeriod = 100ms;
  static constexpr std::int64_t kPeriods = 10;

  std::array<Period, kPeriods> periods_{};
  std::int64_t number_ = 0;  // Of the period under way.
  Instant last_turn_{};
  Duration outage_{};  // The one under way.
};

}  // namespace tidecast::health
