// What the lab itself costs: bare frames through the same links, switch and placement, with no store.
#pragma once

#include "base/histogram.hpp"
#include "lab/options.hpp"

namespace tidecast::lab {

struct FloorOptions {
  std::vector<NodeId> nodes;  // Node 0 broadcasts, and the rest receive.
  NetworkOptions network;
  CoreOptions cores;
  double frames_per_second = 0;
  std::size_t frame_bytes = 0;
  Duration length = 2s;  // A warm-up of a tenth of this comes first.
  bool confirm = false;  // Standbys answer each frame.
};

// Every time runs from just before the frame was sent.
struct Floor {
  double frames_per_second = 0;
  std::uint64_t lost = 0;  // (Frame, receiver) pairs.
  Histogram each;
  Histogram slowest;    // The last receiver of each frame that none lost.
  Histogram confirmed;  // Until the sender has two standbys' answers.
  Idle idle = Idle::sleep;
};

// It forks, so the caller must have no other thread.
Floor measure_floor(const FloorOptions& options);

}  // namespace tidecast::lab
