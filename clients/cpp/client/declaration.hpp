#pragma once

#include "client/cluster.hpp"

namespace tidecast::client {

// Sends LAYOUT with `words`, which have spaces between them, and returns a number at which that holds. The
// command is safe to repeat, so it follows the primary. Throws Unavailable at the timeout, and Rejected.
std::uint64_t change_layout(Cluster& cluster, std::string_view words, Duration timeout);

}  // namespace tidecast::client
