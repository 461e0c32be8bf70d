#pragma once

#include "repair/headcount.hpp"
#include "replication/messages.hpp"
#include "replication/timers.hpp"

namespace tidecast::replication {

// The least time between frames that are not full: `frame_gap`, and up to `frame_slack` more while three
// replicas take them in clumps. It widens at once, and narrows slowly.
class FrameSpacing {
 public:
  explicit FrameSpacing(const Timers& timers);

  // True if the gap grew.
  bool on_clumping(Instant now, NodeId node, Clumping clumping);
  Duration gap(Instant now) const;

 private:
  const Timers& timers_;
  repair::Headcount clumping_;
  Duration widened_to_{};
  Instant widened_at_{};
};

}  // namespace tidecast::replication
