// Two clients that take one name from each other, and send the same clauses under the same request numbers.
#pragma once

#include <stop_token>

#include "torture/run.hpp"

namespace tidecast::torture {

// Their client numbers are `first_client` and the next, and their name is that of the first.
void play_rivals(Run& run, std::uint32_t first_client, std::uint64_t seed, const std::stop_token& stop);

}  // namespace tidecast::torture
