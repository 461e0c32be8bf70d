// The client that takes backups and exports, mostly from the primary, whose table runs ahead of its commits.
#pragma once

#include <stop_token>

#include "torture/run.hpp"

namespace tidecast::torture {

void take_copies(Run& run, std::uint64_t seed, const std::stop_token& stop);

}  // namespace tidecast::torture
