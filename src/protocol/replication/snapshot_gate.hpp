#pragma once

#include <map>

#include "replication/directory.hpp"
#include "replication/timers.hpp"

namespace tidecast::replication {

// Starts no more snapshots at once than can finish.
//
// A snapshot carries the writes as well as the table. Too many that share a link or some cores get only as
// much as the writes need, so that none of them ever ends.
class SnapshotGate {
 public:
  explicit SnapshotGate(const Timers& timers) : timers_(timers) {}

  void on_probe(Instant now, NodeId node, const Probe& probe);
  void on_granted(Instant now, NodeId node);
  // Whether `asker` may start one, while the log grows at this rate. It does not wait for nodes that have
  // failed more often, whose own links may be at fault.
  bool admits(Instant now, NodeId asker, double log_bytes_per_second) const;
  // Whether a node that wishes to wait its turn may start one from a voter: only while no other transfer in
  // `directory` is under way.
  bool take_turn(Instant now, const Directory& directory);

 private:
  struct Transfer {
    Instant began, heard;
    std::uint64_t bytes = 0;
    double bytes_per_second = 0;
  };

  int failures(NodeId node) const;

  const Timers& timers_;
  std::map<NodeId, Transfer> running_;
  std::map<NodeId, int> failures_;  // Since each node last had a table.
  Instant last_turn_ = Instant::min();
  // The first and the last of the present run of refusals.
  Instant waiting_since_{}, last_refused_ = Instant::min();
};

}  // namespace tidecast::replication
