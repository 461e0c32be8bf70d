#pragma once

#include <algorithm>

#include "base/clock.hpp"
#include "flow/constants.hpp"
#include "repair/constants.hpp"

namespace tidecast::replication {

// A proof may be three heartbeats old before the next comes, and must still be within site::longest_proof().
constexpr Duration kSlowestHeartbeat = 50ms;

// The voters' word keeps reads going for no longer than this after the primary's last proof.
constexpr Duration kLongestSilence = 25ms;

// The defaults suit a segment with round trips of tens of microseconds. Only `staleness` bears on answers.
struct Timers {
  Duration staleness = 1ms;         // A read reflects every write applied longer ago than this.
  Duration heartbeat = 100us;       // The primary's usual longest silence. Flow control may add half.
  Duration frame_gap = 10us;        // The least time between frames that are not full.
  Duration batch_wait = 50us;       // How long a batch waits for the last one to be confirmed.
  Duration repair_holdoff = 400us;  // The longest that a replica waits before asking for a repair.
  Duration repair_retry = 600us;    // How long it waits for that repair.
  Duration repair_slot = 10us;      // The least time between repair frames of up to 4,000 bytes.
  Duration probe = 100ms;           // How often a node reports to the primary.
  Duration election = 25ms;         // How long one try at an election may take.
  Duration failover = election;     // The primary's silence before the first standby stands. Not a setting.
  Duration sync_overdue = 2s;       // A sync slower than this takes a voter out.
  Duration transfer_idle = 1s;      // A catch-up that moves nothing for this long is given up.
  Duration site_lease = 3s;  // What an answer gives a strict site. Both sites must agree, so not a setting.
  // Longer than the time between two voters' noticing a fault that they share, or its end. Not a setting.
  Duration lasting_handicap = 3s;

  // Each read waits for the answer to a question that was sent after it began, so no held clock misleads it.
  // It is off because a read then takes some 300 us, and the primary gets a ping each heartbeat. Turn it on
  // where a hypervisor may hold a node's clock. See journal/pings.md.
  bool confirm_reads = false;

  // A node that polls on a core of its own waits out nearly all stalls of a primary, and still leaves time
  // for an election within kLongestSilence. Any other may be kept from running for longer.
  void set_failover(bool has_own_core) {
    failover = has_own_core ? std::min(std::max(election * 12 / 25, 40 * heartbeat), election) : election;
  }

  // How far the log may run ahead of the standbys' disks. An opening waits behind that, so it is what a disk
  // writes during the silence, at a byte a nanosecond. It leaves room for all that may be uncommitted.
  std::uint64_t most_unsynced() const {
    return std::max<std::uint64_t>(failover / 1ns, flow::kMostUncommitted);
  }

  // A repair slot carries no more than a frame's bytes.
  flow::Timing flow(std::size_t frame_bytes = repair::kSlotBytes) const {
    const auto slot_bytes = static_cast<double>(std::min(frame_bytes, repair::kSlotBytes));
    return {staleness, std::min(heartbeat, kSlowestHeartbeat), frame_gap, batch_wait,
            slot_bytes / to_seconds(std::max(repair_slot, 1ns))};
  }

  // Freshness and reports.

  // Between a follower's pings. In a crowd it grows, so that the primary gets about one in two heartbeats.
  Duration ping(std::size_t plain_replicas) const {
    return std::min(std::max(staleness, 2 * heartbeat * static_cast<int>(plain_replicas)), probe);
  }
  // For how long after a ping or a probe its answer proves anything. A clock fault that nothing reveals
  // misleads for this long and `staleness`, and pings that are lost for as long stop reads.
  Duration bound_reach(std::size_t plain_replicas) const { return 2 * ping(plain_replicas) + staleness; }
  // For how long stamps are checked against a bound.
  Duration bound_life() const { return 3 * probe + staleness; }
  // A probe's round trip that is not worth improving on.
  Duration tight_bound() const { return staleness / 4; }
  // A node with less than this left of its deadline is close to refusing reads.
  Duration fresh_margin() const { return staleness / 2; }
  // Even a prompt confirmation is of the frame before, and so this old.
  Duration prompt_confirm() const { return 2 * heartbeat; }
  // A second network is waited for this long, which leaves time for a repair within the default bound.
  Duration most_skew() const { return 2 * heartbeat; }
  // Between a voter's beacons. A verdict takes 20 or more, so a stall that causes no election causes none.
  Duration beacon() const { return std::max(probe / 10, election / 3); }
  // For how long one is taken to hold.
  Duration beacon_life() const { return std::max(report_life(), 3 * beacon()); }
  // Replicas that need a welcome probe this far apart. A first probe costs a primary over half as long.
  Duration probe_slot() const { return heartbeat / 4; }
  // Each one's probes then back off to this.
  Duration urgent_probe() const { return probe / 4; }
  // After this much silence from the primary, a node's reports go to everyone,
  Duration lonely_after() const { return 2 * probe; }
  // with at most this long between them.
  Duration lonely_probe() const { return 10 * probe; }
  // For how long a node's report is taken to hold, and one that it sent to everyone.
  Duration report_life() const { return 2 * probe; }
  Duration lonely_report_life() const { return 3 * lonely_probe(); }

  // The voters' word.

  // A primary that has sent nothing for this long is silent.
  Duration silence() const { return heartbeat * 5 / 2; }
  // A node then asks with this much left of its deadline,
  Duration inquiry_lead() const { return staleness * 3 / 5; }
  // and no more often than this. In a crowd it grows, so that a voter gets at most 50 in a heartbeat.
  Duration inquiry_gap(std::size_t plain_replicas) const {
    return std::max(staleness * 3 / 10, heartbeat * static_cast<int>(plain_replicas) / 50);
  }
  // Short silences keep coming where cores are saturated, and inquiries add to their cause. So a node saves
  // up enough for two whole silences, and earns one more in this time.
  Duration inquiry_cost() const { return 10 * staleness; }
  Duration inquiry_savings() const { return 128 * inquiry_cost(); }
  // Between a voter's answers.
  Duration testimony_gap() const { return std::min(staleness / 16, heartbeat); }
  // Between one node's greeting and the next node's, and between one node's own.
  Duration greeting_slot() const { return heartbeat / 4; }
  Duration greeting() const { return 10 * probe; }

  // A node's own turns.

  Duration longest_sleep() const { return failover / 4; }
  // After a longer time between two turns, the primary's silence proves nothing.
  Duration late_turn() const { return failover / 2; }
  // A longer one is a stall, which is reported, and after which the standbys' silence proves nothing.
  Duration stall() const { return election / 2; }
  // What a node reads this soon after a stall may have waited all through it.
  Duration stall_backlog() const { return election / 8; }

  // A primary's watch.

  // Between its rounds, in which it calls each standby that has been silent for as long.
  Duration roll_call() const { return failover / 4; }
  // It takes back the writes that its table has held uncommitted for this long.
  Duration stuck_commit() const { return 3 * election; }
  // It steps down after the first without two standbys, or the second in which they hear only its calls.
  Duration lost_quorum() const { return 3 * election; }
  Duration lost_broadcasts() const { return 40 * election; }
  // Or whose sequencer decides nothing for this long. Reads go on meanwhile, which an election would stop.
  // No node waits longer for its appliers either, or for a thread to let go of the table.
  Duration lost_helper() const { return std::min(8 * election, sync_overdue); }
  // For how long a node then does its appliers' work, before it tries them again.
  Duration standing_in() const { return 10 * lost_helper(); }

  // Changing primary.

  // If one voter heard the primary this recently, no other has missed it for `timeout`.
  static Duration surely_within(Duration timeout) { return timeout * 3 / 4; }
  // By then the others have the notice of a death too, and the primary's last frames.
  Duration notice_spread() const { return heartbeat; }
  // For how long a vote that was sent may be about to elect a primary.
  Duration vote_pending() const { return election / 4; }
  // For how long any node may object to an election by all five. It spans four of the candidate's requests.
  Duration last_call() const { return std::max(election / 2, std::min<Duration>(probe, 100ms)); }
  // Between a voter's answers to the frames of an old epoch.
  Duration rebuke_gap() const { return election / 8; }
  // From a handover's start: for how long it waits for acknowledgements, and when its calls expire.
  Duration handover_drain() const { return election / 2; }
  Duration call_life() const { return election * 7 / 8; }
  // For how long an ailing primary calls its successor, and one that is stopping stays to vote for it.
  Duration longest_handover() const { return 8 * election; }
  // How long a deposed primary waits to learn what became of its writes: the silence, and two tries.
  Duration longest_doubt() const { return 3 * election; }
  // The operator is told if a filling ring delays an election by more.
  Duration slow_opening() const { return 40 * election; }
  // A stranger that is heard for longer is not the late frames of an election.
  Duration lasting_stranger() const { return 4 * election; }
  // An empty node that has heard nobody for this long starts to listen afresh.
  Duration deaf_after() const { return 2 * election; }

  // Catching up.

  // How long a replica that is far behind waits to hear whether many others are.
  Duration behind_notice() const { return 4 * flow().round(0); }
  // After a donor has failed, until the next is asked.
  Duration donor_retry() const { return probe / 10; }
  // A snapshot's rate is measured over this time, and a donor that was left for it is shunned for this long.
  Duration loading_span() const { return transfer_idle / 2; }
  Duration slow_donor() const { return 60 * transfer_idle; }
  // A donor of the log that sends nothing for this long is given up. Each failure adds as much again.
  Duration log_donor_idle() const { return transfer_idle / 4; }

  // Trust and Rescue.

  // A follower objects for this long. Were the primary's table the wrong one, it would be deposed by then.
  Duration objection() const { return 2 * election; }
  // For how long a suspect table may hold up an opening.
  Duration longest_suspicion() const { return 20 * election; }
  // How long a voter without a table waits for a primary before it helps itself,
  Duration rescue_patience() const { return 40 * election; }
  // and for how long enough voters must then have been up, and elected nobody, before it reloads.
  Duration fruitless_elections() const { return 4 * election; }
  // For how long it withholds its vote in order to borrow a table, the primary's silence that it needs for
  // that, and the time from one try to the next.
  Duration abstention() const { return 8 * election; }
  Duration silence_before_loan() const { return 2 * election; }
  Duration loan_gap() const { return 40 * election; }
  // Between one voter's reigns as a courier, each of which puts the others' rescues off.
  Duration courier_rest() const { return 3 * rescue_patience(); }
};

}  // namespace tidecast::replication
