// The clients that read.
#pragma once

#include <stop_token>

#include "torture/run.hpp"

namespace tidecast::torture {

enum class Haunt {
  any_node,
  watched_node,  // While the run has one.
  primary,       // There it favours the hottest keys, which nearly always have an uncommitted write.
};

// Each reads with and without a number and patience, until it is stopped. A local one takes each haunt in
// turn.
void read_over_resp(Run& run, std::uint64_t seed, Haunt haunt, const std::stop_token& stop);
void read_locally(Run& run, std::uint64_t seed, const std::stop_token& stop);

// Reads every key of the run from one node, in state no older than `after`.
void read_final_state(Run& run, std::uint16_t node, std::uint64_t after);

}  // namespace tidecast::torture
