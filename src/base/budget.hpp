#pragma once

#include <algorithm>

#include "base/clock.hpp"

namespace tidecast {

// A token bucket whose tokens are time. What is spent may overdraw it, so a cost of any size passes.
class Budget {
 public:
  // Time that goes unused can be saved up, to `burst`.
  explicit Budget(Duration burst) : burst_(burst) {}

  bool allows(Instant now) const { return now >= free_at_; }
  Instant free_at() const { return free_at_; }
  void spend(Instant now, Duration cost) { free_at_ = std::max(free_at_, now - burst_) + cost; }
  void keep_at_most(Instant now, Duration saved) { free_at_ = std::max(free_at_, now - saved); }
  void scale_debt(Instant now, double share) {
    if (free_at_ > now) free_at_ = now + std::chrono::duration_cast<Duration>(share * (free_at_ - now));
  }

 private:
  Duration burst_;
  Instant free_at_{};
};

}  // namespace tidecast
