#include "replication/donors.hpp"

#include <ranges>

namespace tidecast::replication {

Address Donors::for_log(NodeId asker, const Address& failed, std::bitset<kVoters> standbys, bool may_give) {
  for (NodeId tries = 0; tries < kVoters; tries++) {
    const NodeId node = last_log_donor_ = (last_log_donor_ + 1) % kVoters;
    if (node == asker || !standbys[node]) continue;
    if (const Address& donor = context_.directory[node].report.catchup; donor != failed) return donor;
  }
  return may_give ? context_.settings.catchup : Address{};
}

Address Donors::for_snapshot(Instant now, NodeId asker, const Address& failed) {
  NodeId below = kMaxNodes;
  for (const auto& [node, entry] : context_.directory.entries()) {
    if (failed && entry.report.catchup == failed && node != context_.settings.node) below = node;
  }
  if (const Address donor = take_free(now, asker, below)) return donor;
  // Commits may be waiting for a voter. It waits for nobody, and gets the primary's table if need be.
  return asker < kVoters ? context_.settings.catchup : take_free(now, asker, kMaxNodes);
}

Address Donors::take_free(Instant now, NodeId asker, NodeId below) {
  const Instant lately = now - context_.timers().report_life();
  for (const auto& [node, entry] : std::views::reverse(context_.directory.entries())) {
    if (node == asker || node >= below || entry.heard < lately || !entry.report.can_donate) continue;
    context_.directory[node].report.can_donate = 0;
    return entry.report.catchup;
  }
  return {};
}

}  // namespace tidecast::replication
