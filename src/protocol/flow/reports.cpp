#include "flow/reports.hpp"

#include <ranges>

namespace tidecast::flow {

void Reports::keep_newest_of_each_node(int rounds_held) {
  std::bitset<kMaxNodes> seen;
  for (Entry& entry : std::views::reverse(entries_)) {
    if (seen[entry.node]) entry.age = rounds_held;
    seen[entry.node] = true;
  }
  std::erase_if(entries_, [&](const Entry& entry) { return entry.age >= rounds_held; });
}

Summary& Reports::end_round(std::size_t plain_replicas, int rounds_in_cycle) {
  keep_newest_of_each_node(kRoundsHeld + rounds_in_cycle - 1);
  const std::size_t few = tolerated(plain_replicas);
  summary_.behind.reset();
  summary_.loads.clear();
  summary_.laggards.clear();
  gaps_.clear();
  std::size_t returning = 0, dropping = 0, unsupplied = 0;
  for (auto& [node, age, report] : entries_) {
    // A few standbys are better off with donors.
    summary_.behind[node] = report.is_far_behind != 0 && node >= kVoters;
    unsupplied += summary_.behind[node] && report.is_supplied == 0;
    returning += report.is_returning != 0 && node >= kVoters;
    dropping += report.drops_frames != 0 && summary_.behind[node];
    if (report.capacity > 0) {
      Load& load = summary_.loads.emplace_back(Load::of(node, report));
      if (age >= kRoundsHeld) load.wait = {};  // The pace has drained an older backlog.
    }
    if (report.backlog.sent > 0) summary_.laggards.push_back({node, report.backlog});
    if (age++ < rounds_in_cycle) gaps_.emplace_back(report.gap_ns);
  }
  summary_.many_are_behind = unsupplied > few || summary_.behind.count() > std::max(few, kMostSideBySide);
  summary_.many_fetch = !summary_.many_are_behind && summary_.behind.count() > few;
  summary_.many_are_returning = returning > few;
  summary_.many_drop_frames = dropping > few;
  // One that a crowd left behind could not gain once the others serve, if writers then take all that they
  // can.
  for (Load& load : summary_.loads) load.is_far_behind &= !summary_.many_are_behind;
  if (gaps_.size() > few)
    std::ranges::nth_element(gaps_, gaps_.begin() + static_cast<std::ptrdiff_t>(few), std::greater{});
  summary_.gap = gaps_.size() > few ? gaps_[few] : Duration{};
  return summary_;
}

}  // namespace tidecast::flow
