#pragma once

#include <optional>
#include <utility>

#include "base/clock.hpp"

namespace tidecast::replication {

// Measures a transfer from its receiving end, over spans of time. A rate alone would not tell a slow donor or
// link from a node that has no time to take more.
class Supply {
 public:
  struct Span {
    double bytes_per_second = 0;
    bool has_waited = false;  // For most of the time, the node could have taken more than had arrived.
  };

  // After each look at the transfer, with the bytes that were taken. Returns a span if one has ended.
  std::optional<Span> on_look(Instant now, std::uint64_t bytes, bool waits, Duration length) {
    if (!began_) began_ = looked_ = now;
    // A longer time between two looks was this node's own stall.
    const Duration since = std::min(now - std::exchange(looked_, now), length / 4);
    if (std::exchange(waits_, waits)) waited_ += since;
    bytes_ += bytes;
    if (now - *began_ < length) return std::nullopt;
    const Span span = so_far();
    began_ = now;
    waited_ = {};
    bytes_ = 0;
    return span;
  }
  Span so_far() const {
    const Duration time = std::max(looked_ - began_.value_or(looked_), 1ns);
    return {static_cast<double>(bytes_) / to_seconds(time), 2 * waited_ > time};
  }

 private:
  std::optional<Instant> began_;
  Instant looked_;
  Duration waited_{};
  std::uint64_t bytes_ = 0;
  bool waits_ = false;
};

}  // namespace tidecast::replication
