#pragma once

#include "sim/cluster.hpp"

namespace tidecast::sim {

// Stalls the nodes' applier and sequencer threads at random, until the faults end.
void plan_stalls(Cluster& cluster);

}  // namespace tidecast::sim
