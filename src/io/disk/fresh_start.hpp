// Where the epochs and numbers of a restored or recovered cluster begin.
//
// What became of the old cluster is unknown, so the wall clock bounds it: for each second since 2025 it can
// have used 2^20 epochs and 2^24 numbers. A start never runs ahead of the clock, or the next could not count
// on that.
#pragma once

#include "log/calendar.hpp"

namespace tidecast::disk {

using log::WallTime;

// The highest that the old cluster is known to have used, and the latest date that its files show.
struct Seen {
  Epoch epoch;
  Sequence sequence;
  WallTime time;
};

struct FreshStart {
  Epoch epoch;
  Sequence sequence;
  WallTime time;  // It may not be used before this.
};

// Throws if the clock is minutes behind what was seen. With `ignores_dates` it runs ahead of the clock
// instead, and never waits.
FreshStart plan_fresh_start(const Seen& seen, WallTime now, bool ignores_dates);

}  // namespace tidecast::disk
