#pragma once

#include <map>
#include <optional>

#include "replication/messages.hpp"
#include "replication/timers.hpp"

namespace tidecast::replication {

// The last report heard from each other node.
class Directory {
 public:
  struct Entry {
    Report report;
    Instant heard;
    std::uint64_t lag_writes = 0;  // Behind this node, when the report arrived.
    // Kept by a primary: what this node has cost it.
    std::uint64_t repair_requests = 0;
    std::uint64_t frames_retransmitted = 0;
  };

  Entry& operator[](NodeId node) { return entries_[node]; }
  const std::map<NodeId, Entry>& entries() const { return entries_; }

  // The highest node that has lately offered a snapshot, so a plain replica if there is one.
  // An asker that waits its turn gets a voter only while no other transfer is under way.
  Address pick_snapshot_donor(Instant now, NodeId asker, SnapshotWish wish, const Timers& timers);

 private:
  bool take_turn(Instant now, const Timers& timers);

  std::map<NodeId, Entry> entries_;
  Instant last_turn_ = Instant::min();    // Given to an asker that waited for it.
  std::optional<Instant> waiting_since_;  // When a turn was first refused after that.
};

}  // namespace tidecast::replication
