#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "base/types.hpp"
#include "health/constants.hpp"

namespace tidecast::health {

// How long a primary leads before it may give way: exponential backoff that belongs to the cluster, and
// passes from each primary to the next. A symptom that moves with the role cannot be told from a second
// fault, so the role must keep moving, but ever more seldom. Waits are given in beacons.
class HandoverWait {
 public:
  explicit HandoverWait(Duration beacon) : beacon_(beacon) {}

  // From the primary of `epoch`, or from the one that gives way to it.
  void inherit(Epoch epoch, std::uint16_t wait) {
    if (epoch < epoch_) return;
    epoch_ = epoch;
    known_ = std::min<std::int64_t>(wait, kMostWaitBeacons);
  }

  // As primary, before each beacon and the calls below.
  void lead(Instant now, Epoch epoch) {
    if (std::exchange(reign_, epoch) != epoch) {
      began_ = now;
      inherited_ = known_;
    }
    inherit(epoch, current(now));
  }
  std::uint16_t current(Instant now) const {
    return std::max<std::int64_t>(inherited_ - age(now) / kWaitDecay, 0);
  }
  // A primary under which no read is served leaves nothing for a longer wait to protect.
  bool is_over(Instant now, bool stops_reads = false) const {
    return age(now) >= current(now) || (stops_reads && age(now) >= kLeastWaitBeacons);
  }
  std::uint16_t for_successor(Instant now) const {
    return std::clamp(2U * current(now), kLeastWaitBeacons, kMostWaitBeacons);
  }

 private:
  std::int64_t age(Instant now) const { return (now - began_) / beacon_; }

  const Duration beacon_;
  Epoch epoch_;
  std::int64_t known_ = 0;      // As of that epoch's last beacon.
  std::int64_t inherited_ = 0;  // As this node's reign began.
  Epoch reign_;
  Instant began_{};
};

}  // namespace tidecast::health
