#pragma once

#include "freshness/clock_bound.hpp"

namespace tidecast::freshness {

// The primary's claim that all it had applied when its clock read `vouched` lies under `committed`.
// Two standbys have confirmed that stamp, so no later primary had applied anything by then.
struct Mark {
  Stamp vouched;
  Position committed;
};

// The local time until which reads may be served, on a proof that was current at `proven`.
inline Instant deadline(Instant proven, Duration staleness) {
  return proven + staleness - staleness / kDriftDivisor;
}

// Turns one epoch's marks into local times at which the applied state was certainly current.
// It never looks at when a frame arrived: a paused replica wakes to a ring full of old ones.
class Proof {
 public:
  void on_mark(const Mark& mark);

  // A time that is newly proven by having applied the log up to `applied`.
  std::optional<Instant> advance(Position applied, const ClockBound& clock);

 private:
  Stamp newest_;
  // A replica that always trails the newest mark a little still reaches the oldest.
  std::optional<Mark> oldest_waiting_, newest_waiting_;
};

}  // namespace tidecast::freshness
