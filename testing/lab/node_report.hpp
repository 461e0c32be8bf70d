#pragma once

#include <span>

#include "lab/state.hpp"

namespace tidecast::lab {

// Fills in `role`, `epoch` and `serving` of each node that is up and answers promptly. Asks them all at once.
void ask_nodes(std::span<NodeState> nodes);

}  // namespace tidecast::lab
