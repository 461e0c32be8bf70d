#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace tidecast::sim {

// `SEED=7 sim_test` runs the scenarios with other latencies, losses and writes.
inline std::uint64_t test_seed() {
  const char* text = std::getenv("SEED");  // NOLINT(concurrency-mt-unsafe): nothing sets a variable.
  return text ? std::stoull(text) : 1;
}

}  // namespace tidecast::sim
