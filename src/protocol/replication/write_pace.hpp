#pragma once

#include <algorithm>

#include "replication/timers.hpp"

namespace tidecast::replication {

// What so many writes, in so many bytes of log, cost the slowest replica.
inline Duration time_to_apply(const Timers& timers, std::uint64_t writes, std::uint64_t bytes) {
  // So many bytes cost about as much as one small write.
  constexpr std::uint64_t kBytesPerGap = 128;
  return timers.write_gap * std::max(writes * kBytesPerGap, bytes) / kBytesPerGap;
}

// Lets writes pass no faster on average than replicas apply them, so that a backlog does not outrun them.
class WritePace {
 public:
  // Time that goes unused can be saved up, to `most_saved`.
  explicit WritePace(Duration most_saved) : most_saved_(most_saved) {}

  bool allows(Instant now) const { return now >= free_at_; }
  void spend(Instant now, Duration cost) { free_at_ = std::max(free_at_, now - most_saved_) + cost; }

 private:
  Duration most_saved_;
  Instant free_at_{};
};

}  // namespace tidecast::replication
