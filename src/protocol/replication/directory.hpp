#pragma once

#include <set>
#include <span>
#include <vector>

#include "base/clock.hpp"
#include "replication/messages.hpp"

namespace tidecast::replication {

// The last report heard from each other node. Walking it takes a few nanoseconds for each, so that may be
// done once for a beacon, but not for a frame.
class Directory {
 public:
  struct Entry {
    Report report;
    Instant heard;
    Incarnation incarnation;  // That sent it.
    NodeId node = 0;
    bool is_ours = false;  // Without a primary, nodes that may yet choose another cluster are listed too.
    std::uint64_t lag_writes = 0;  // Behind this node, when the report arrived.
    // Kept by a primary: what this node has cost it.
    std::uint64_t repair_requests = 0;
    std::uint64_t frames_retransmitted = 0;
  };

  Directory() { entries_.reserve(kMaxNodes); }

  // Adds an empty one if need be. No entry ever moves.
  Entry& operator[](NodeId node) {
    if (places_.at(node) == 0) {
      entries_.push_back({.node = node});
      places_[node] = static_cast<std::uint16_t>(entries_.size());
    }
    return entries_[places_[node] - 1];
  }
  const Entry* find(NodeId node) const { return places_.at(node) ? &entries_[places_[node] - 1] : nullptr; }
  // In no order.
  std::span<const Entry> entries() const { return entries_; }

  Entry& on_report(Instant now, NodeId node, const Report& report) {
    Entry& entry = (*this)[node];
    if (report.can_donate && !entry.report.can_donate) donors_.insert(node);
    if (!report.can_donate && entry.report.can_donate) donors_.erase(node);
    entry.report = report;
    entry.heard = now;
    return entry;
  }

  // Those whose reports say `can_donate`.
  const std::set<NodeId>& donors() const { return donors_; }
  // Until its next report.
  const Entry& strike_donor(NodeId node) {
    donors_.erase(node);
    (*this)[node].report.can_donate = 0;
    return (*this)[node];
  }

 private:
  std::vector<Entry> entries_;
  std::array<std::uint16_t, kMaxNodes> places_{};  // One more than the node's index, or zero.
  std::set<NodeId> donors_;
};

}  // namespace tidecast::replication
