#include "replication/directory.hpp"

#include <algorithm>
#include <ranges>

#include "table/table.hpp"

namespace tidecast::replication {

Address Directory::pick_snapshot_donor(Instant now, NodeId asker, SnapshotWish wish, const Timers& timers) {
  for (auto& [node, entry] : std::views::reverse(entries_)) {
    if (node == asker || entry.heard < now - timers.report_life() || !entry.report.can_donate) continue;
    if (wish == SnapshotWish::in_turn && node < kVoters && !take_turn(now, timers)) return {};
    // Taken until its next report says otherwise, so that askers spread over all donors.
    entry.report.can_donate = 0;
    return entry.report.catchup;
  }
  return {};
}

bool Directory::take_turn(Instant now, const Timers& timers) {
  const Instant lately = now - timers.report_life();
  if (!waiting_since_) waiting_since_ = now;
  // A snapshot ends or fails. A replica that keeps losing frames follows a log for good.
  const bool waits_for_logs = now < *waiting_since_ + 10 * timers.transfer_idle;
  const auto is_in_the_way = [&](const Entry& each) {
    const bool is_loading = each.report.condition == static_cast<std::uint8_t>(table::Condition::loading);
    return each.heard >= lately && each.report.catchup_bytes > 0 && (is_loading || waits_for_logs);
  };
  if (last_turn_ >= lately || std::ranges::any_of(std::views::values(entries_), is_in_the_way)) return false;
  last_turn_ = now;
  waiting_since_.reset();
  return true;
}

}  // namespace tidecast::replication
