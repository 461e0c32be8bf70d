// Risk checks: open-loop reads of one to four keys, with no patience.
#pragma once

#include <stop_token>

#include "base/histogram.hpp"
#include "bench/crew.hpp"
#include "bench/read_check.hpp"
#include "bench/schedule.hpp"
#include "bench/target.hpp"

namespace tidecast::bench {

// One thread's share.
struct ReadJob {
  const Options& options;
  const Target& target;
  const Plan& plan;
  const Schedule& schedule;
  std::vector<std::size_t> nodes;  // It takes them in turn.
  Dealer& dealer;                  // Of all local reads.
  double rate;                     // An equal share, which a thread that reads by RESP keeps to.
  std::uint64_t seed;
  Seat seat;
  ReadCheck check;

  // Both are sampled, at the full rate only.
  Histogram from_schedule;  // To the answer, so with the wait behind earlier reads.
  Histogram alone;          // One call of the local reader with nothing prefetched, and one clock reading.
};

// Both return when the schedule ends, leaving undone what they could not keep up with.
void read_locally(ReadJob& job, const std::stop_token& stop);
void read_by_resp(ReadJob& job, const std::stop_token& stop);

}  // namespace tidecast::bench
