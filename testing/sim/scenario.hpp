#pragma once

#include <optional>

#include "fault/change.hpp"
#include "log/point.hpp"
#include "replication/timers.hpp"
#include "sim/tree.hpp"
#include "writes/crew.hpp"

namespace tidecast::sim {

// One run's settings. Each run leaves out many kinds of fault, so that those it keeps pile up.
struct Scenario {
  NodeId nodes = kVoters;
  replication::Timers timers;
  bool shows_every_hold = false;  // Otherwise half of them show.
  std::size_t mtu = 1500;
  std::uint64_t capacity = 640 * 1024;  // Holds every key and full ONCE windows: the model knows no FULL.
  std::size_t ring_bytes = 0;
  fault::NodeSet doubled;         // These start with twice the `memory` and `retransmit_buffer`.
  std::size_t history_bytes = 0;  // Of each node's ring.
  std::size_t history_length = log::History::kMost;  // In epochs.
  std::size_t receive_frames = 4096;                 // What a node's receive ring holds.
  int frames_per_turn = 32;

  // Each process draws its number of applier threads from none to this.
  std::size_t most_appliers = 0;
  bool appliers_come_and_go = false;  // As on spare cores.

  // What a node's thread spends on receiving a frame, and on applying 1,000 bytes of log.
  Duration frame_cost{}, apply_cost{};
  // On sending a frame, and on deriving the key of a sender that is new to it.
  Duration send_cost{}, key_cost{};
  // On a report to flow control while it is held, and on each node of its directory for a beacon.
  Duration report_cost{}, listing_cost{};
  writes::Crew::Settings sequencers;
  std::size_t shard_steps = 3;  // That a shard takes before another thread may run. Three make a batch.

  std::optional<Tree::Shape> tree;    // Otherwise one switch, with no limit on rates.
  Duration latency = 10us;            // Of a frame, one way.
  std::optional<Duration> latency_b;  // The same on a second network, if there is one.
  Duration sync = 200us;              // Of a disk.
  Duration transfer_step = 50us;      // Between the pieces of a catch-up.
  std::size_t checkpoint_after = 0;
  std::size_t retain_log = 0;

  Duration send_gap = 100us;  // Between each client's batches, on average.
  std::size_t largest_value = 64;
  double doomed_share = 0;  // Of writes, that a guard is sure to stop. Without ONCE they take no number.
  double lull_chance = 0;   // That a client falls silent for a few election timeouts.

  Duration faults_start{}, faults_end{};
  Duration fault_gap{}, longest_fault{};
  std::vector<Event> faults;                  // A fault that is listed twice is drawn twice as often.
  std::array<double, kMoments> aim_chance{};  // That each kind of moment draws a fault.
  double stifle_chance = 0;                   // That a candidate can open no epoch for a while.
  bool has_true_dates = false;                // Otherwise the calendar runs fast, and voters tell no dates.
  bool has_crashes = false;                   // Half of the kills spare the sentry, which tells the others.

  // `replicas` counts every node but the primary.
  static Scenario draw(Dice& dice, std::optional<NodeId> replicas);
  // Adds the faults that outgrow so short a history.
  void shorten_history(Dice& dice, std::size_t length);
  std::string describe() const;
};

}  // namespace tidecast::sim
