#pragma once

#include <algorithm>

#include "base/clock.hpp"
#include "flow/constants.hpp"
#include "repair/constants.hpp"

namespace tidecast::replication {

// The defaults suit a segment with round trips of tens of microseconds. Only `staleness` bears on answers.
struct Timers {
  Duration staleness = 1ms;         // A read reflects every write applied longer ago than this.
  Duration heartbeat = 100us;       // The primary's usual longest silence. Flow control may add half.
  Duration frame_gap = 10us;        // The least time between frames that are not full.
  Duration batch_wait = 50us;       // How long a batch waits for the last one to be confirmed.
  Duration repair_holdoff = 400us;  // The longest that a replica waits before asking for a repair.
  Duration repair_retry = 600us;    // How long it waits for that repair.
  Duration repair_slot = 10us;      // The least time between repair frames of up to 4,000 bytes.
  Duration probe = 100ms;           // How often a node bounds the primary's clock.
  Duration election = 25ms;         // How long one try at an election may take.
  Duration failover = election;     // The primary's silence before the first standby stands. Not a setting.
  Duration sync_overdue = 2s;       // A sync slower than this takes a voter out.
  Duration transfer_idle = 1s;      // A catch-up that moves nothing for this long is given up.

  // A primary that stalls has stopped all reads already, and an election takes only two syncs. So a node that
  // polls on a core of its own waits little longer than that. Any other may be kept from running for longer.
  void set_failover(bool has_own_core) {
    failover = has_own_core ? std::min(std::max(election * 4 / 25, 40 * heartbeat), election) : election;
  }

  // How far the log may run ahead of the standbys' disks. An opening waits behind that, so it is what a disk
  // writes during the silence, at a byte a nanosecond. It leaves room for all that may be uncommitted.
  std::uint64_t most_unsynced() const {
    return std::max<std::uint64_t>(failover / 1ns, flow::kMostUncommitted);
  }

  // A repair slot carries no more than a frame's bytes.
  flow::Timing flow(std::size_t frame_bytes = repair::kSlotBytes) const {
    const auto slot_bytes = static_cast<double>(std::min(frame_bytes, repair::kSlotBytes));
    return {staleness, heartbeat, frame_gap, batch_wait, slot_bytes / to_seconds(std::max(repair_slot, 1ns))};
  }
  // Between a voter's beacons. A verdict takes 20 or more, so a stall that causes no election causes none.
  Duration beacon() const { return std::max(probe / 10, election / 3); }
  // A second network is waited for this long, which leaves time for a repair within the default bound.
  Duration most_skew() const { return 2 * heartbeat; }
  // For how long an ailing primary calls its successor, and one that is stopping stays to vote for it.
  Duration longest_handover() const { return 8 * election; }
  // How long a deposed primary waits to learn what became of its writes: the silence, and two tries.
  Duration longest_doubt() const { return 3 * election; }
  // For how long a bound on the primary's clock is used. A clock fault that nothing reveals misleads for this
  // long, and probes that are lost for two thirds of it stop reads.
  Duration bound_life() const { return 3 * probe + staleness; }
  // The longest time between the reports of a node that has no primary. They go to everyone.
  Duration lonely_probe() const { return 10 * probe; }
  // For how long a node's report is taken to hold.
  Duration report_life() const { return 2 * probe; }
  // How long a replica that is far behind waits to hear whether many others are.
  Duration behind_notice() const { return 4 * flow().round(0); }
};

}  // namespace tidecast::replication
