// The process behind a lab. It owns the network, runs the switch, and is the parent of every node.
#pragma once

#include "lab/options.hpp"

namespace tidecast::lab {

// Starts a supervisor, and returns once it has started the nodes. The lab ends with the calling process until
// Lab::set_owner() says otherwise. It forks, so the caller must have no other thread.
void launch(Options options);

}  // namespace tidecast::lab
