#pragma once

#include <optional>
#include <vector>

#include "freshness/stamp.hpp"

namespace tidecast::freshness {

// Two clocks' rates may differ by one part in this many (500 ppm).
constexpr std::int64_t kDriftDivisor = 2000;

// Bounds the primary's clock in local time, from probes and their answers, as Cristian's algorithm does.
//
// A bound is true only while both clocks keep time. So each one proves times only a little later than its
// probe, and every stamp is checked against them. A probe that is sent after a clock has misbehaved gives a
// true bound again, however late its answer.
class ClockBound {
 public:
  struct Timing {
    Duration renewal;  // After which a new bound is wanted.
    Duration life;     // After which a bound is dropped.
    Duration tight;    // A round trip that is not worth improving on. Twice that is not good enough.
  };

  explicit ClockBound(const Timing& timing) : timing_(timing) {}

  // A probe sent at `asked` was answered with a stamp taken after it arrived. It counts from the next
  // check(), and proves no time later than `reach` after `asked`.
  void on_answer(Instant asked, Stamp answer, Duration reach);
  // `now` must have been read after the answers and the stamp `newest` arrived. If they contradict the
  // bounds, it drops those and returns by how much this clock has at least gained on the primary's (or lost,
  // if negative).
  std::optional<Duration> check(Instant now, Stamp newest);
  // Drops every bound that rests on a reading of the local clock up to `now`.
  void distrust(Instant now);

  bool is_known() const { return !samples_.empty(); }
  // The earliest local time at which the stamp can have been taken. Needs is_known().
  Instant earliest(Stamp stamp) const { return samples_.at(0).earliest(stamp); }
  // The latest, by when the stamps given to check() arrived. Needs one since the last distrust().
  Instant latest(Stamp stamp) const { return promptest_.latest(stamp); }
  // The earliest, for a proof. It is empty in doubt, or if no bound is as old as the stamp: the primary's
  // clock may have been held between a stamp and a later answer.
  std::optional<Instant> proven(Stamp stamp) const;

  // When the newest probe was sent that had been answered by the time of the stamp. That holds whatever any
  // clock has done. Zero if there is none.
  Instant asked_before(Stamp stamp) const;

  // The clocks have disagreed, and have yet to be seen agreeing.
  bool is_in_doubt() const { return is_in_doubt_; }
  bool wants_probe() const { return wants_probe_; }

 private:
  struct Sample {
    Instant asked, answered;
    Stamp answer;
    Instant reaches;

    Duration round_trip() const { return answered - asked; }
    Instant earliest(Stamp stamp) const;
    Instant latest(Stamp stamp) const;
  };

  std::optional<Duration> contradiction(Instant now, Stamp newest) const;
  void keep(const Sample& sample);

  const Timing timing_;
  std::optional<Sample> offered_;
  std::vector<Sample> samples_;  // From the oldest, which is also the best: others are not kept.
  std::vector<Sample> recent_;   // Those that proofs rest on, from the oldest.
  Sample promptest_{};           // Not of a probe: the stamp that came soonest after it was taken.
  Instant asked_after_{};        // Answers to earlier probes are ignored.

  Instant renew_at_{};
  int loose_samples_ = 0;  // Since the last renewal.
  bool wants_probe_ = true;

  std::optional<Instant> last_fault_;
  Instant trusted_from_{};
  bool is_in_doubt_ = false;
};

}  // namespace tidecast::freshness
