#pragma once

#include <bitset>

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
  // The highest free node below the one that failed, so a plain replica if there is one. Empty if the asker
  // must wait.
  Address for_snapshot(Instant now, NodeId asker, const Address& failed);

 private:
  // Marks it busy until its next report says otherwise, which spreads askers over all donors.
  const Report* take_free(Instant now, NodeId asker, NodeId below);
  // On a network that works for both. If both do, on the other one than the asker's last try.
  Address address_of(const Report& donor, NodeId asker, const Address& failed);
  Address own_address(NodeId asker, const Address& failed);

  Context& context_;
  NodeId last_log_donor_ = 0;
};

}  // namespace tidecast::replication
