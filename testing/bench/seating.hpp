#pragma once

#include "bench/crew.hpp"
#include "bench/target.hpp"

namespace tidecast::bench {

// Where each thread runs. Writers, then observers, then readers get a core each while the cores last, since
// a writer or observer that waits for its core adds that wait to the lags.
struct Seating {
  std::vector<Seat> writers;
  std::vector<Seat> observers;
  std::vector<Seat> readers;
  Seat auditor;

  Seating(const Options& options, const Target& target, bool observed);
};

}  // namespace tidecast::bench
