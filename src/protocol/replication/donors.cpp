#include "replication/donors.hpp"

#include <algorithm>

namespace tidecast::replication {
namespace {

bool is_at(const Report& donor, const Address& address) {
  return address && (donor.catchup == address || donor.catchup_b == address);
}

}  // namespace

Address Donors::for_log(NodeId asker, const Address& failed, std::bitset<kVoters> standbys, bool may_give) {
  for (NodeId tries = 0; tries < kVoters; tries++) {
    const NodeId node = last_log_donor_ = (last_log_donor_ + 1) % kVoters;
    if (node == asker || !standbys[node]) continue;
    if (const Report& donor = context_.directory[node].report; !is_at(donor, failed))
      return address_of(donor, asker, failed);
  }
  return may_give ? own_address(asker, failed) : Address{};
}

Address Donors::for_snapshot(Instant now, NodeId asker, const Address& failed) {
  NodeId below = kMaxNodes;
  // While a crowd waits no donor is free, and each of its probes must cost little.
  if (failed && !context_.directory.donors().empty()) {
    for (const Directory::Entry& entry : context_.directory.entries()) {
      if (is_at(entry.report, failed) && entry.node != context_.settings.node) below = entry.node;
    }
  }
  if (asker < kVoters) below = std::min(below, kVoters);  // It trusts no plain replica.
  if (const Report* donor = take_free(now, asker, below)) return address_of(*donor, asker, failed);
  // Commits may be waiting for a voter. It waits for nobody, and gets the primary's table if need be.
  if (asker < kVoters) return own_address(asker, failed);
  const Report* donor = take_free(now, asker, kMaxNodes);
  return donor ? address_of(*donor, asker, failed) : Address{};
}

const Report* Donors::take_free(Instant now, NodeId asker, NodeId below) {
  const Instant lately = now - context_.timers().report_life();
  const std::set<NodeId>& donors = context_.directory.donors();
  while (!donors.empty() && *donors.begin() < below) {
    below = *std::prev(donors.lower_bound(below));
    if (below == asker) continue;
    if (const Directory::Entry& entry = context_.directory.strike_donor(below); entry.heard >= lately)
      return &entry.report;
  }
  return nullptr;
}

Address Donors::address_of(const Report& donor, NodeId asker, const Address& failed) {
  const Report& own = context_.directory[asker].report;
  const unsigned dead = donor.dead_networks | own.dead_networks;
  if (!donor.catchup_b || !own.catchup_b || (dead & 2) != 0) return donor.catchup;
  const auto has_failed_on_b = [&](const auto& known) { return known.report.catchup_b == failed; };
  const bool failed_on_a = failed && donor.catchup_b != failed &&
                           std::ranges::none_of(context_.directory.entries(), has_failed_on_b);
  return dead != 0 || failed_on_a ? donor.catchup_b : donor.catchup;
}

Address Donors::own_address(NodeId asker, const Address& failed) {
  Report own{.catchup = context_.settings.catchup};
  context_.host.complete(own);
  return address_of(own, asker, failed);
}

}  // namespace tidecast::replication
