// What must hold when the load is over.
#pragma once

#include <span>

#include "base/types.hpp"
#include "bench/findings.hpp"
#include "bench/options.hpp"
#include "bench/record.hpp"
#include "bench/server.hpp"

namespace tidecast::bench {

// Waits until all these nodes serve and are at one number, and compares their hashes. Throws if they never
// get there.
void await_agreement(const Options& options, std::span<const Server> servers, Findings& findings);

// Every key's stamp after this many writes of each lane.
std::vector<std::int64_t> replay(const Plan& plan, std::span<const std::uint64_t> writes);

// Reads `keys` from one node, and compares every byte with the replay of these `writes`.
void compare_state(const Options& options, const Server& server, const Plan& plan,
                   std::span<const KeyNumber> keys, std::span<const std::uint64_t> writes,
                   Findings& findings);

}  // namespace tidecast::bench
