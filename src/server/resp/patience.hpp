#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.hpp"

namespace tidecast::resp {

// How long a connection's reads may wait. Those that arrive together share one allowance, or a pipeline would
// be refused one patience at a time.
class Patience {
 public:
  explicit Patience(Duration allowance) : allowance_(allowance), left_(allowance) {}

  // For the reads that arrive from now on.
  void renew() { *this = Patience(allowance_); }
  Duration left() const { return left_; }

  // Whether a read that is refused should wait. One that waits for a commit has `ride_out` of its own.
  bool lasts(Instant now, Duration ride_out) {
    if (!waiting_since_) waiting_since_ = now;
    if (ride_out > Duration{} && !busy_since_) busy_since_ = now;
    return now - *waiting_since_ < left_ || (busy_since_ && now - *busy_since_ < ride_out);
  }
  bool has_kept_a_read(Instant now, Duration time) const {
    return waiting_since_ && left_ > Duration{} && now - *waiting_since_ >= time;
  }
  void end() { left_ = {}; }
  // The read is served or refused.
  void stop() {
    if (!waiting_since_) return;
    left_ -= std::min<Duration>(left_, Clock::now() - *waiting_since_);
    waiting_since_ = busy_since_ = std::nullopt;
  }

 private:
  Duration allowance_;
  Duration left_;
  std::optional<Instant> waiting_since_;
  std::optional<Instant> busy_since_;
};

}  // namespace tidecast::resp
