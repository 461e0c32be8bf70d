#pragma once

#include "sim/cluster.hpp"

namespace tidecast::sim {

// Plays an operator during the second half of the faults. Once the cluster has a capacity, the operator
// doubles `memory` and `retransmit_buffer` for each node's next start, and keeps asking for twice the
// capacity.
void plan_growth(Cluster& cluster);

}  // namespace tidecast::sim
