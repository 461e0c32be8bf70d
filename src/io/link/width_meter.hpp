#pragma once

#include <array>

#include "frame/header.hpp"
#include "link/link.hpp"

namespace tidecast::link {

// Finds a side that works but carries only smaller frames than the other, which hides that until it fails.
// Every voter's beacons fit any link, and the primary's trials come in each size. So it needs no clock.
class WidthMeter {
 public:
  // For each beacon or trial that arrives. `is_copy`: the other side has brought it already.
  void count(std::size_t side, std::size_t mtu, bool is_copy) {
    if (!is_copy && tally_.messages == kWindow) judge();
    tally_.messages += !is_copy;
    if (mtu <= kLeastMtu) {
      tally_.small += !is_copy;
      tally_.small_arrived[side]++;
    } else if (mtu >= tally_.widest[side].mtu) {
      Widest& widest = tally_.widest[side];
      widest = {mtu, mtu == widest.mtu ? widest.count + 1 : 1};
    }
  }

  // Whether every side that works has lately carried frames of that size, or none has.
  bool fits(std::size_t mtu) const { return mtu <= most_; }
  // Whether it is that side which keeps some from fitting.
  bool is_narrow(std::size_t side) const { return most_ != SIZE_MAX && side == narrow_; }

 private:
  static constexpr int kWindow = 128;     // About five trials of each size.
  static constexpr int kLeastTrials = 4;  // That one side must have missed.
  // A side that loses more of the small frames may have missed those by chance. LossMeter reports it.
  static constexpr int kMostLostPercent = 5;

  struct Widest {
    std::size_t mtu = kLeastMtu;
    int count = 0;
  };
  struct Tally {
    int messages = 0, small = 0;
    std::array<int, frame::kSides> small_arrived{};
    std::array<Widest, frame::kSides> widest{};
  };

  void judge() {
    const std::size_t narrow = tally_.widest[1].mtu < tally_.widest[0].mtu ? 1 : 0;
    const Widest &least = tally_.widest[narrow], &other = tally_.widest[1 - narrow];
    const bool works = 100 * (tally_.small - tally_.small_arrived[narrow]) <= kMostLostPercent * tally_.small;
    if (!works || least.mtu == other.mtu) {
      most_ = SIZE_MAX;
    } else if (other.count >= kLeastTrials) {
      most_ = least.mtu;
      narrow_ = narrow;
    }
    tally_ = {};
  }

  Tally tally_;
  std::size_t most_ = SIZE_MAX, narrow_ = 0;
};

}  // namespace tidecast::link
