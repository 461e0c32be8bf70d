#pragma once

#include <optional>

#include "flow/constants.hpp"
#include "flow/messages.hpp"
#include "freshness/stamp.hpp"

namespace tidecast::flow {

// A replica's half of flow control. It times how long frames wait, in the network and for the table, beyond
// the least that any has taken. A wait for a lost frame is not counted, since loss is not congestion.
class Monitor {
 public:
  explicit Monitor(const Timing& timing) : timing_(timing) {}

  // Any frame with `bytes` of the log.
  void on_frame(freshness::Stamp stamp, const Advice& advice, std::size_t bytes, bool is_repair);
  void on_nack_sent() { has_asked_ = true; }
  const Advice& advice() const { return advice_; }

  // Whether the last turn left room in the bound for a longer one.
  bool was_turn_short(Instant now) const { return now - last_turn_ < timing_.staleness / 2; }

  struct State {
    Position sent;        // By the primary, as far as is known.
    Position applicable;  // Both committed and here.
    Position applied;
    bool is_far_behind = false;
  };
  // After each turn's applying. Returns what to tell the primary, if anything.
  std::optional<Report> on_turn(Instant now, const State& state);

 private:
  // A frame that is being timed, until what it made applicable is applied.
  struct Sample {
    Instant due;  // When it would have arrived, had it met no queue.
    Position applicable;
  };
  struct Progress {
    Duration time{};
    double received = 0, applied = 0;
  };
  // While no frame has been on time.
  struct Lateness {
    // The step that took longest is kept out of the sum: one stall says nothing of its speed.
    Progress sum, slowest;
    Duration worst_wait{};  // When it began, or was last reported.
    // Of this round.
    bool had_backlog = true;  // After every turn.
    std::int64_t lost = 0;    // Bytes that were sent and did not come,
    std::uint64_t sent = 0;   // of these.
  };

  void on_newest_frame(Instant now, const State& state);
  void time_sample(Instant now, const State& state);
  std::optional<Report> end_round(Instant now, const State& state);
  void count_progress(Instant now, const State& state);
  void judge_lateness(Duration round, double busy_share, Report& report);

  const Timing timing_;
  Advice advice_;
  freshness::Stamp newest_, timed_;
  // A frame that met no queue, whose pair of times relates the two clocks.
  freshness::Stamp base_stamp_;
  Instant base_arrival_;

  std::optional<Sample> sample_;
  Duration wait_{};  // Of the last sample that ended, or of this one if that is longer already.
  std::optional<Lateness> lateness_;
  std::uint64_t received_ = 0;  // In this turn.
  State last_;                  // When a frame last came or bytes were applied.
  Instant last_progress_, last_turn_;
  bool was_busy_ = false;

  Instant round_ends_{}, reported_{};
  // Of this round.
  Duration idle_{}, busy_{};  // After turns that found nothing to do, and after the others.
  Position round_began_with_;
  bool has_asked_ = false;
};

}  // namespace tidecast::flow
