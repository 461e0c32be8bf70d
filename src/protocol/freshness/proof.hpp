#pragma once

#include <optional>

#include "freshness/stamp.hpp"

namespace tidecast::freshness {

// Two clocks' rates may differ by one part in this many (500 ppm).
constexpr std::int64_t kDriftDivisor = 2000;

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
  // A probe sent at `asked` was answered with a stamp taken after it arrived.
  void bound_clock(Instant asked, Stamp answer);
  bool has_bound() const { return bound_.has_value(); }
  // The earliest local time at which the stamp can have been taken. Needs a bound.
  Instant earliest(Stamp stamp) const { return bound_.value().earliest(stamp); }

  void on_mark(const Mark& mark);

  // A time that is newly proven by having applied the log up to `applied`.
  std::optional<Instant> advance(Position applied);

 private:
  struct Bound {
    Instant asked;
    Stamp answer;
    // The earliest local time at which the primary's clock can have read `stamp`.
    Instant earliest(Stamp stamp) const;
  };

  std::optional<Bound> bound_;
  Stamp newest_;
  // A replica that always trails the newest mark a little still reaches the oldest.
  std::optional<Mark> oldest_waiting_, newest_waiting_;
};

}  // namespace tidecast::freshness
