#include "replication/directory.hpp"

#include <algorithm>
#include <ranges>

namespace tidecast::replication {

Address Directory::pick_snapshot_donor(Instant now, NodeId asker, SnapshotWish wish, Duration lately) {
  const Instant since = now - lately;
  const auto is_fetching = [&](const Entry& each) {
    return each.heard >= since && each.report.catchup_bytes;
  };
  for (auto& [node, entry] : std::views::reverse(entries_)) {
    if (node == asker || entry.heard < since || !entry.report.can_donate) continue;
    if (wish == SnapshotWish::in_turn && node < kVoters) {
      if (last_turn_ >= since || std::ranges::any_of(std::views::values(entries_), is_fetching)) return {};
      last_turn_ = now;
    }
    // Taken until its next report says otherwise, so that askers spread over all donors.
    entry.report.can_donate = 0;
    return entry.report.catchup;
  }
  return {};
}

}  // namespace tidecast::replication
