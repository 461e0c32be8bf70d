// Puts load on a cluster, and records what its clients see.
#pragma once

#include "torture/run.hpp"

namespace tidecast::torture {

// Runs the clients while `meanwhile` runs, lets them finish, reads the final state from every node, and
// removes the run's keys. `sink` is called by one thread at a time. Setting run.failed ends it all early.
void record(Run& run, const OperationSink& sink, const std::function<void()>& meanwhile);

// Sleeps, unless the run has failed or `until` becomes true. Returns whether it did.
bool wait_for(const Run& run, Duration most, const std::function<bool()>& until = [] { return false; });

}  // namespace tidecast::torture
