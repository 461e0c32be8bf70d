#pragma once

#include <array>
#include <cstdint>

#include "base/types.hpp"

namespace tidecast::flow {

// The followers that come nearest to setting the pace. They report without waiting for their turns.
using Slowest = std::array<NodeId, 4>;

// From the primary, in every frame of its log.
struct Advice {
  std::uint32_t gap_ns = 0;  // Between frames that are not full. A replica that needs no more stays silent.
  std::uint16_t plain_replicas = 0;
  std::uint8_t many_are_behind : 2 = 0;  // One broadcast serves them better than a transfer for each.
  std::uint8_t many_fetch : 2 = 0;       // They are, but may fetch the log while their links have room.
  std::uint8_t is_paced : 4 = 0;         // The pace has lately held writers back.
  std::uint8_t closed = 0;  // The table::Condition for which no node of this site may serve, or zero.
  Slowest slowest{};
};

// Of a follower that is catching up, in bytes.
struct Backlog {
  // Part of the basis while it loads a snapshot, and its link has not been full.
  static constexpr std::uint64_t kLoading = std::uint64_t{1} << 63;

  std::uint64_t sent = 0;  // The end of the log, as far as it has heard. Zero if it reports no backlog.
  std::int64_t owed = 0;   // Less what it has loaded of a snapshot, whose size is not known.
  // Behind a full link: how many more of the live frames it can keep, and a running count of those it could
  // not.
  std::uint64_t keeps = UINT64_MAX, dropped = 0;
  std::uint64_t speed = UINT64_MAX;  // What it applies in a second of work, if it knows.
  std::uint64_t basis = 0;           // Two figures for what it owes can be compared only if this is the same.
};

// From a replica or a standby, in a round in which it has something to say.
struct Report {
  std::uint64_t capacity = 0;  // The bytes of log a second that it can take. Zero if it has plenty to spare.
  std::uint32_t gap_ns = 0;    // The gap that it needs.
  std::uint32_t wait_us = 0;   // From when the newest frame was due until it will be applied.
  std::uint8_t is_far_behind = 0;  // It misses more than repairs usually bring.
  std::uint8_t drops_frames = 0;   // And more than its ring reaches, so it needs each new frame again.
  std::uint8_t is_supplied = 0;    // A standby's log reaches it as fast as it needs, or as repairs could.
  std::uint8_t is_returning = 0;   // It has been that, or paused, and has yet to serve without being late.
  std::uint32_t link_kb = 0;       // What its link carries, in thousands of those, if it has been full.
  Backlog backlog{};
};

}  // namespace tidecast::flow
