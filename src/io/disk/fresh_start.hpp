// The opening record of a restore or a recovery.
//
// Its number only passes those in its input. What became of the old cluster after that is unknown, so the
// election that founds the new one skips on to the voters' date. One machine's date never sets a number.
#pragma once

#include "log/calendar.hpp"
#include "log/point.hpp"

namespace tidecast::disk {

using log::WallTime;

// The highest that the old cluster is known to have used, and the latest date that its files show.
struct Seen {
  Epoch epoch;
  Sequence sequence;
  WallTime time;
  log::Calendar calendar{};
};

struct FreshStart {
  Epoch epoch;
  Sequence sequence;
  WallTime time;  // Known to have passed. Voters whose date is far behind it found no cluster.
};

// With `ignores_dates`, `now` is right and the old cluster's dates were not.
FreshStart plan_fresh_start(const Seen& seen, WallTime now, bool ignores_dates);

// What makes a copy of that backup warm. Throws if it can copy no site.
log::Site site_of_seed(const log::Point& point, ClusterId backed_up);

}  // namespace tidecast::disk
