#pragma once

#include <map>

#include "replication/messages.hpp"

namespace tidecast::replication {

// Starts no more snapshots at once than can finish.
//
// A snapshot carries the writes as well as the table. Too many that share a link or some cores get only as
// much as the writes need, so that none of them ever ends.
class SnapshotGate {
 public:
  // A node that has not reported for `report_life` no longer counts.
  explicit SnapshotGate(Duration report_life) : report_life_(report_life) {}

  void on_probe(Instant now, NodeId node, const Probe& probe);
  void on_granted(Instant now, NodeId node) { running_[node] = {now}; }
  // Whether one more may start, while the log grows at this rate.
  bool is_open(Instant now, double log_bytes_per_second) const;

 private:
  struct Transfer {
    Instant heard;
    std::uint64_t bytes = 0;
    double bytes_per_second = 0;
  };

  Duration report_life_;
  std::map<NodeId, Transfer> running_;
};

}  // namespace tidecast::replication
