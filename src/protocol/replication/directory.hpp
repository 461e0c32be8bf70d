#pragma once

#include <algorithm>
#include <map>

#include "base/clock.hpp"
#include "replication/messages.hpp"

namespace tidecast::replication {

// The last report heard from each other node.
class Directory {
 public:
  struct Entry {
    Report report;
    Instant heard;
    bool is_ours = false;  // Without a primary, nodes that may yet choose another cluster are listed too.
    std::uint64_t lag_writes = 0;  // Behind this node, when the report arrived.
    // Kept by a primary: what this node has cost it.
    std::uint64_t repair_requests = 0;
    std::uint64_t frames_retransmitted = 0;
  };

  Entry& operator[](NodeId node) { return entries_[node]; }
  const std::map<NodeId, Entry>& entries() const { return entries_; }
  std::size_t plain_replicas(Instant heard_since) const {
    return std::count_if(entries_.lower_bound(kVoters), entries_.end(),
                         [&](const auto& each) { return each.second.heard >= heard_since; });
  }

 private:
  std::map<NodeId, Entry> entries_;
};

}  // namespace tidecast::replication
