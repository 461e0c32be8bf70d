#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "base/types.hpp"
#include "health/constants.hpp"
#include "health/symptoms.hpp"

namespace tidecast::health {

// How long a primary leads before it may give way: exponential backoff that belongs to the cluster, and
// passes from each primary to the next. A symptom that moves with the role cannot be told from a second
// fault, so the role must keep moving, but ever more seldom. Each symptom has its own wait.
class HandoverWait {
 public:
  explicit HandoverWait(Duration beacon) : beacon_(beacon) {}

  // From the primary of `epoch`, or from the one that gives way to it.
  void inherit(Epoch epoch, const Waits& waits) {
    if (epoch < epoch_) return;
    epoch_ = epoch;
    for (std::size_t each = 0; each < kSymptoms; each++)
      known_[each] = std::min<unsigned>(waits[each], kMostWaitBeacons);
  }

  // As primary, before each beacon and the calls below.
  void lead(Instant now, Epoch epoch) {
    if (std::exchange(reign_, epoch) != epoch) {
      began_ = now;
      inherited_ = known_;
    }
    inherit(epoch, current(now));
  }
  Waits current(Instant now) const {
    Waits waits = inherited_;
    for (std::uint16_t& wait : waits) wait = std::max<std::int64_t>(wait - age(now) / kWaitDecay, 0);
    return waits;
  }
  // For any of them. A primary under which no read is served leaves nothing for a longer wait to protect.
  bool is_over(Instant now, Symptoms symptoms, bool stops_reads = false) const {
    const Waits waits = current(now);
    for (std::size_t each = 0; each < kSymptoms; each++)
      if (symptoms[each] && age(now) >= waits[each]) return true;
    return stops_reads && age(now) >= kLeastWaitBeacons;
  }
  Waits for_successor(Instant now, Symptoms symptoms) const {
    Waits waits = current(now);
    for (std::size_t each = 0; each < kSymptoms; each++) {
      const unsigned wait = symptoms[each] ? 2U * waits[each] : waits[each];
      waits[each] = std::clamp(wait, kLeastWaitBeacons, kMostWaitBeacons);
    }
    return waits;
  }

 private:
  std::int64_t age(Instant now) const { return (now - began_) / beacon_; }

  const Duration beacon_;
  Epoch epoch_;
  Waits known_{};      // As of that epoch's last beacon.
  Waits inherited_{};  // As this node's reign began.
  Epoch reign_;
  Instant began_{};
};

}  // namespace tidecast::health
