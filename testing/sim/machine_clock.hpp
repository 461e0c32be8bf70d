#pragma once

#include "freshness/clock_bound.hpp"
#include "sim/world.hpp"
#include "table/vmclock.hpp"

namespace tidecast::sim {

// One process's clock: it has an offset and a rate of its own, and can be made to misbehave.
class MachineClock {
 public:
  static constexpr std::int64_t kMillion = 1'000'000;

  explicit MachineClock(World& world)
      : world_(world),
        base_(world.dice.spread(Duration(1s), Duration(10'000h))),
        since_(world.now()),
        sound_rate_(draw_rate(world.dice)),
        rate_(sound_rate_) {}

  Instant now() const { return base_ + (world_.now() - since_) * rate_ / kMillion; }
  // When it reads `local`, if it keeps its rate. The past is given as the moment of its last change.
  Instant true_time(Instant local) const {
    return since_ + (std::max(local, base_) - base_) * kMillion / rate_;
  }
  // When it read `local`, if it has kept its rate since.
  Instant true_past(Instant local) const { return since_ + (local - base_) * kMillion / rate_; }

  void step(Duration by) {
    base_ = now() + by;
    since_ = world_.now();
  }
  // Adds this many millionths to its sound rate.
  void drift(std::int64_t by) {
    step({});
    rate_ = sound_rate_ + by;
  }

  table::HoldMarker hold_marker{0};

 private:
  static std::int64_t draw_rate(Dice& dice) {
    // So that any two clocks are within the allowance of each other.
    constexpr std::int64_t kMost = kMillion / freshness::kDriftDivisor / 2 - 1;
    const std::array<std::int64_t, 3> drifts{-kMost, kMost,
                                             static_cast<std::int64_t>(dice.below(2 * kMost)) - kMost};
    return kMillion + dice.pick(drifts);
  }

  World& world_;
  Instant base_;  // What it read at the true time `since_`.
  Instant since_;
  const std::int64_t sound_rate_;  // In millionths.
  std::int64_t rate_;
};

}  // namespace tidecast::sim
