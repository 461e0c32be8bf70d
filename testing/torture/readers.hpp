// The clients that read.
#pragma once

#include <stop_token>

#include "torture/run.hpp"

namespace tidecast::torture {

// Each goes from node to node, with and without a number and patience, until it is stopped. One that is
// `watchful` stays on the run's watched node while there is one.
void read_over_resp(Run& run, std::uint64_t seed, bool watchful, const std::stop_token& stop);
void read_locally(Run& run, std::uint64_t seed, const std::stop_token& stop);

// Reads every key of the run from one node, in state no older than `after`.
void read_final_state(Run& run, std::uint16_t node, std::uint64_t after);

}  // namespace tidecast::torture
