#include "node/twins.hpp"

#include <algorithm>

namespace tidecast::node {
namespace {

// The last frames of a node that has restarted may come late, but not so late.
constexpr Duration kLeastOverlap = 1s;
constexpr int kReportsMissedWhenGone = 3;
constexpr std::size_t kMostProcesses = 8;

}  // namespace

void Twins::on_report(Instant now, NodeId node, Incarnation incarnation, const Address& clients,
                      Duration period) {
  std::vector<Process>& processes = heard_[node];
  std::erase_if(processes, [&](const Process& each) { return each.gone_at < now; });
  auto known = std::ranges::find(processes, incarnation, &Process::incarnation);
  if (known == processes.end()) {
    if (processes.size() == kMostProcesses) return;
    known = processes.insert(known, {incarnation, clients, now});
  }
  known->last_heard = now;
  known->gone_at = now + kLeastOverlap + kReportsMissedWhenGone * period;
}

Twins::Found Twins::found(Instant now) const {
  Found twins;
  for (const auto& [node, processes] : heard_) {
    for (const Process& one : processes) {
      const auto runs_beside = [&](const Process& other) {
        return &other != &one && now <= std::min(one.gone_at, other.gone_at) &&
               std::min(one.last_heard, other.last_heard) >=
                   std::max(one.first_heard, other.first_heard) + kLeastOverlap;
      };
      if (std::ranges::any_of(processes, runs_beside)) twins[node].push_back(one.clients);
    }
  }
  return twins;
}

}  // namespace tidecast::node
