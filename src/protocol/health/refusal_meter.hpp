#pragma once

#include <algorithm>
#include <array>

#include "base/clock.hpp"

namespace tidecast::health {

// The share of the time that a node keeps refusing reads while it serves in between. A look at whether it is
// serving would mostly miss that. One outage, short or long, reads as zero.
class RefusalMeter {
 public:
  // Before the turn extends `serves_until`.
  void on_turn(Instant now, Instant serves_until) {
    if (serves_until > last_turn_) last_served_ = std::min(serves_until, now);
    if (serves_until < now) refused_ += now - std::max(serves_until, last_turn_);
    last_turn_ = now;
    if (now - last_served_ > kPeriod) shares_ = {};
    if (now - began_ < kPeriod) return;
    std::shift_left(shares_.begin(), shares_.end(), 1);
    shares_.back() = to_seconds(refused_) / to_seconds(now - began_);
    began_ = now;
    refused_ = {};
  }

  double share() const { return std::ranges::min(shares_); }

 private:
  // So that `status` shows it within a second.
  static constexpr Duration kPeriod = 200ms;

  std::array<double, 4> shares_{};
  Instant began_{}, last_turn_{}, last_served_{};
  Duration refused_{};
};

}  // namespace tidecast::health
