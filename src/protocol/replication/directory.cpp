#include "replication/directory.hpp"

#include <ranges>

namespace tidecast::replication {

std::optional<NodeId> Directory::free_donor(NodeId asker, Instant heard_since) const {
  for (const auto& [node, entry] : std::views::reverse(entries_)) {
    if (node != asker && entry.heard >= heard_since && entry.report.can_donate) return node;
  }
  return std::nullopt;
}

Address Directory::take_donor(NodeId donor) {
  Report& report = entries_.at(donor).report;
  report.can_donate = 0;
  return report.catchup;
}

}  // namespace tidecast::replication
