#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "replication/messages.hpp"
#include "replication/timers.hpp"

namespace tidecast::replication {

// Finds that a replica takes frames several at a time, though they were not full. Sending them apart has then
// cost its processor more, and shown no write sooner.
class ClumpGauge {
 public:
  explicit ClumpGauge(Duration window) : window_(window) {}

  void on_frame() { in_turn_++; }
  // Starts a new window. A replica that is busy with its own loss must not slow the rest.
  void on_gap(Instant now) {
    window_ends_ = now + window_;
    frames_ = turns_ = in_turn_ = 0;
  }

  // Returns a reading as a window ends, if it is worth the primary's notice.
  std::optional<Clumping> on_turn(Instant now) {
    if (in_turn_ == 0) return std::nullopt;
    frames_ += std::min(std::exchange(in_turn_, 0), kMostInTurn);
    if (++turns_ < kLeastTurns || now < window_ends_) return std::nullopt;
    window_ends_ = now + window_;
    const std::int64_t mean = std::exchange(frames_, 0) * Clumping::kOne / std::exchange(turns_, 0);
    if (mean < kNotable) return std::nullopt;
    return Clumping{static_cast<std::uint8_t>(mean)};
  }

 private:
  // These two keep one stall from passing for a busy processor.
  static constexpr int kMostInTurn = 3;
  static constexpr int kLeastTurns = 12;
  static constexpr int kNotable = Clumping::kOne * 5 / 4;

  Duration window_;
  Instant window_ends_{};
  int in_turn_ = 0;
  std::int64_t frames_ = 0, turns_ = 0;
};

}  // namespace tidecast::replication
