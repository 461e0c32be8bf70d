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
  void on_frame(freshness::Stamp stamp, const Advice& advice, std::size_t bytes);
  const Advice& advice() const { return advice_; }

  struct State {
    Position applicable;  // Both committed and here.
    Position applied;
    bool has_gaps = false;
    bool is_far_behind = false;
  };
  // After each turn's applying. Returns what to tell the primary, if anything.
  std::optional<Report> on_turn(Instant now, const State& state);

 private:
  // A frame that is being timed, until what it made applicable is applied.
  struct Sample {
    Instant due;  // When it would have arrived, had it met no queue.
    Position applicable;
    bool has_work = false;
  };
  // While no frame has been on time, and at most since the last report.
  struct Lateness {
    Instant since;
    Position applied;
    std::uint64_t received = 0;
    bool ran_dry = false;  // Of work, so it is the network that holds it back.
    bool had_gaps = false;
  };

  void on_newest_frame(Instant now, const State& state);
  void time_sample(Instant now, const State& state);
  std::optional<Report> end_round(Instant now, const State& state);
  std::uint64_t measure_capacity(Instant now, const State& state);

  const Timing timing_;
  Advice advice_;
  freshness::Stamp newest_, timed_;
  // A frame that met no queue, whose pair of times relates the two clocks.
  freshness::Stamp base_stamp_;
  Instant base_arrival_;

  std::optional<Sample> sample_;
  Position sampled_;  // The last sample's `applicable`.
  std::optional<Lateness> lateness_;
  int rounds_only_delayed_ = 0;

  Instant round_ends_{};
  Duration waits_{};  // The sum over this round's samples with work,
  int samples_ = 0;   // and their number.
};

}  // namespace tidecast::flow
