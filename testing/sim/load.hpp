// What a cluster of a given size costs its primary, in frames. The simulator does not model CPU time.
#pragma once

#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "base/types.hpp"

namespace tidecast::sim {

struct Load {
  std::string_view phase;
  // Each second.
  double data_frames = 0, requests = 0, repair_frames = 0, probes = 0;
  std::uint64_t transfers = 0;
  double refused_share = 0;  // Of reads.
};

// Runs steady writes with the default timers through calm, private loss, shared loss and a fail-over. Throws
// if a promise breaks.
std::vector<Load> measure_load(std::uint64_t seed, NodeId replicas);

}  // namespace tidecast::sim
