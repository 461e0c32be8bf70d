#pragma once

#include <algorithm>

#include "base/clock.hpp"

namespace tidecast::replication {

// Lets writes pass one `gap` apart on average, so that a backlog does not outrun the replicas.
class WritePace {
 public:
  // Time that goes unused can be saved up, to `most_saved`.
  WritePace(Duration gap, Duration most_saved) : gap_(gap), most_saved_(most_saved) {}

  bool allows(Instant now) const { return now >= free_at_; }
  void spend(Instant now, std::uint64_t writes, std::uint64_t bytes) {
    free_at_ = std::max(free_at_, now - most_saved_) + std::max(writes, bytes / kBytesPerGap) * gap_;
  }

 private:
  // So many bytes cost a replica about as much as one small write.
  static constexpr std::uint64_t kBytesPerGap = 128;

  Duration gap_, most_saved_;
  Instant free_at_{};
};

}  // namespace tidecast::replication
