#include "replication/donors.hpp"

#include <algorithm>

namespace tidecast::replication {
namespace {

// If the fault lies with the asker's own link, each move only costs it what it has loaded.
constexpr int kMostMoves = 2;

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

Address Donors::for_snapshot(Instant now, NodeId asker, const Address& failed, bool is_idle) {
  NodeId below = kMaxNodes;
  // While a crowd waits no donor is free, and each of its probes must cost little.
  if (failed && !context_.directory.donors().empty()) {
    for (const Directory::Entry& entry : context_.directory.entries()) {
      if (is_at(entry.report, failed) && entry.node != context_.settings.node) below = entry.node;
    }
  }
  const bool is_voter = asker < kVoters;
  if (is_voter) below = std::min(below, kVoters);  // It trusts no plain replica.
  const Report* donor = take_free(now, asker, below, true);
  // An epoch may be waiting for this voter, so it shares no donor while the primary has nothing else to do.
  if (!donor && !(is_voter && is_idle && !failed)) donor = take_free(now, asker, below, false);
  if (!donor && !is_voter) donor = take_free(now, asker, kMaxNodes, true);
  if (!donor && !is_voter) donor = take_free(now, asker, kMaxNodes, false);
  if (donor) return address_of(*donor, asker, failed);
  // Commits may be waiting for a voter. It waits for nobody, and gets the primary's table if need be.
  return is_voter ? own_address(asker, failed) : Address{};
}

void Donors::on_probe(Instant now, NodeId node, const Probe& probe) {
  const auto found = probe.loading_kb != 0 ? loads_.try_emplace(node).first : loads_.find(node);
  if (found == loads_.end()) return;
  Load& load = found->second;
  if (probe.report.serving != 0) load.moves = 0;
  if (probe.loading_kb != 0) load.rate_kb = probe.loading_kb;
  load.is_slow = load.moves < kMostMoves && is_slow(node, probe);
  if (load.is_slow && load.donor) shunned_until_[*load.donor] = now + context_.timers().slow_donor();
}

// The rest would take twice as long as all of it does at the others' median rate.
bool Donors::is_slow(NodeId node, const Probe& probe) const {
  if (probe.loading_kb == 0 || probe.waits_for_donor == 0 || context_.directory.donors().empty())
    return false;
  std::vector<std::uint32_t> rates;
  for (const auto& [other, load] : loads_) {
    if (other != node && load.rate_kb != 0) rates.push_back(load.rate_kb);
  }
  if (rates.empty()) return false;
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  const auto all = static_cast<double>(context_.table.used());
  return (all - static_cast<double>(probe.loaded)) / probe.loading_kb > 2 * all / *median;
}

Address Donors::to_move_to(Instant now, NodeId asker) {
  const auto found = loads_.find(asker);
  if (found == loads_.end() || !std::exchange(found->second.is_slow, false)) return {};
  const Report* donor = take_free(now, asker, asker < kVoters ? kVoters : kMaxNodes, true);
  if (!donor) return {};
  found->second.moves++;
  return address_of(*donor, asker, {});
}

const Report* Donors::take_free(Instant now, NodeId asker, NodeId below, bool only_idle) {
  const Instant lately = now - context_.timers().report_life();
  const std::set<NodeId>& donors = context_.directory.donors();
  while (!donors.empty() && *donors.begin() < below) {
    below = *std::prev(donors.lower_bound(below));
    const auto shunned = shunned_until_.find(below);
    const bool is_idle = context_.directory[below].report.can_donate >= kSnapshotPlaces &&
                         (shunned == shunned_until_.end() || now >= shunned->second);
    if (below == asker || (only_idle && !is_idle)) continue;
    if (const Directory::Entry& entry = context_.directory.strike_donor(below); entry.heard >= lately) {
      loads_[asker].donor = below;
      return &entry.report;
    }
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
