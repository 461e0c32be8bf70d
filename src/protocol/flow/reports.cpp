#include "flow/reports.hpp"

#include <bitset>
#include <ranges>

namespace tidecast::flow {

void Reports::keep_newest_of_each_node() {
  std::bitset<kMaxNodes> seen;
  for (Entry& entry : std::views::reverse(entries_)) {
    if (seen[entry.node]) entry.age = kRoundsHeld;
    seen[entry.node] = true;
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.age >= kRoundsHeld; });
}

const Summary& Reports::end_round(std::size_t plain_replicas) {
  keep_newest_of_each_node();
  const std::size_t few = summary_.tolerated = tolerated(plain_replicas);
  const auto are_many = [&](std::uint16_t Report::* flag) {
    const auto has_it = [&](const Entry& entry) { return entry.report.*flag != 0; };
    return static_cast<std::size_t>(std::ranges::count_if(entries_, has_it)) > few;
  };
  summary_.many_are_overrun = are_many(&Report::is_overrun);
  summary_.many_are_behind = are_many(&Report::is_far_behind);

  summary_.late.clear();
  gaps_.clear();
  for (Entry& entry : entries_) {
    if (entry.report.is_late) summary_.late.push_back(entry.report);
    if (entry.age++ == 0) gaps_.emplace_back(entry.report.gap_ns);
  }
  std::ranges::sort(summary_.late, {}, &Report::capacity);
  std::ranges::sort(gaps_, std::greater{});
  summary_.gap = gaps_.size() > few ? gaps_[few] : Duration{};
  return summary_;
}

}  // namespace tidecast::flow
