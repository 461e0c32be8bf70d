#pragma once

#include <bitset>
#include <map>

#include "replication/context.hpp"

namespace tidecast::replication {

// A primary's choice of the node that each asker copies from.
//
// The only limit is the donor's own cap on its transfers, which shows in its reports. An asker names the
// donor that last failed it and is given another, so a donor that cannot be reached costs it one try.
class Donors {
 public:
  explicit Donors(Context& context) : context_(context) {}

  // The next in turn of the `standbys` that have synced this epoch's log. With none, the primary, if it
  // `may_give`.
  Address for_log(NodeId asker, const Address& failed, std::bitset<kVoters> standbys, bool may_give);
  // The highest node below the one that failed, so a plain replica if there is one. One that gives nothing
  // comes before one that has a place left. Empty if the asker must wait. An `is_idle` primary has no writes.
  Address for_snapshot(Instant now, NodeId asker, const Address& failed, bool is_idle);

  // Compares the snapshots under way with each other, and with earlier ones.
  void on_probe(Instant now, NodeId node, const Probe& probe);
  // A donor that gives nothing, if the asker's own is so slow that it should start again. Otherwise empty.
  Address to_move_to(Instant now, NodeId asker);

 private:
  // A node's latest snapshot.
  struct Load {
    std::optional<NodeId> donor;  // As last named.
    std::uint32_t rate_kb = 0;
    bool is_slow = false;
    int moves = 0;  // Since the node last served.
  };

  bool is_slow(NodeId node, const Probe& probe) const;
  // Marks it busy until its next report says otherwise, which spreads askers over all donors.
  const Report* take_free(Instant now, NodeId asker, NodeId below, bool only_idle);
  // On a network that works for both. If both do, on the other one than the asker's last try.
  Address address_of(const Report& donor, NodeId asker, const Address& failed);
  Address own_address(NodeId asker, const Address& failed);

  Context& context_;
  NodeId last_log_donor_ = 0;
  std::map<NodeId, Load> loads_;
  std::map<NodeId, Instant> shunned_until_;  // Donors that were left. They do not count as idle.
};

}  // namespace tidecast::replication
