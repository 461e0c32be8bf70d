#pragma once

#include "bench/crew.hpp"
#include "bench/target.hpp"

namespace tidecast::bench {

// Where each thread runs. Writers, then observers, then readers get a core each while the cores last, since
// a writer or observer that waits for its core adds that wait to the lags. Local reads that need more
// cores than that leaves go to the replicas' own, if those are crowded.
struct Seating {
  std::vector<Seat> writers;
  std::vector<Seat> observers;
  std::vector<Seat> readers;
  Seat auditor;

  Seating(const Options& options, const Target& target, bool observed);

  // Which of `nodes` each reader reads: those on its own core, whose tables are in that core's cache, and a
  // share of those that have no reader there. None is left without a node.
  std::vector<std::vector<std::size_t>> share_out(std::span<const std::size_t> nodes,
                                                  const Target& target) const;
};

}  // namespace tidecast::bench
