#pragma once

#include "base/doorbell.hpp"
#include "base/duty.hpp"
#include "lab/state.hpp"

namespace tidecast::lab {

// Times the turns of one of the lab's or the benchmark's loops. A spinning loop with nothing to do is a bare
// one, so a long turn of that kind is time that the machine took away.
class LoopMeter {
 public:
  explicit LoopMeter(Idle idle) : spins_(idle == Idle::spin) {}

  // The loop's thread. Only a loop that gives up its core has time between its turns.
  void begin_turn() {
    if (!spins_ || last_ == Instant{}) last_ = Clock::now();
  }
  void end_turn(bool worked) {
    const Instant began = std::exchange(last_, Clock::now());
    if (worked) return busy_.add(last_ - began);
    if (spins_) (last_ - began > kStall ? stalled_ : idle_).add(last_ - began);
  }

  // Any thread.
  LoopTimes times() const {
    return {busy_.microseconds(), busy_.turns(), idle_.microseconds(), stalled_.microseconds()};
  }

 private:
  static constexpr Duration kStall = 700us;  // Enough to make a replica refuse, under the default bound.

  Duty busy_, idle_, stalled_;
  Instant last_{};
  bool spins_;
};

}  // namespace tidecast::lab
