#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::health {

// Times how long one position of the log takes to reach another. It follows one sample at a time.
class LagTimer {
 public:
  void on_turn(Instant now, Position ahead, Position behind) {
    if (since_ && behind >= std::min(target_, ahead)) {
      last_ = now - *since_;
      last_ended_ = now;
      since_.reset();
    }
    if (since_ || behind >= ahead) return;
    since_ = now;
    target_ = ahead;
  }

  Duration last() const { return last_; }
  // Of the sample under way. Zero if there is none.
  Duration waited(Instant now) const { return now - since_.value_or(now); }
  Duration lag(Instant now) const { return std::max(last_, waited(now)); }
  // The same, without a sample after which none began for `memory`.
  Duration recent_lag(Instant now, Duration memory) const {
    return since_.value_or(now) - last_ended_ < memory ? lag(now) : waited(now);
  }

 private:
  std::optional<Instant> since_;
  Position target_;
  Duration last_{};
  Instant last_ended_{};
};

}  // namespace tidecast::health
