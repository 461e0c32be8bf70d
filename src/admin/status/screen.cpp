#include "status/screen.hpp"

#include <algorithm>
#include <map>

#include "status/advice.hpp"
#include "status/group.hpp"

namespace tidecast::status {
namespace {

using State = NodeStatus::State;

constexpr std::size_t kMostNodesInFull = 14;
constexpr std::size_t kMostReplicasSingledOut = 5;
constexpr std::size_t kColumns = 80;
constexpr std::size_t kLongestList = 20;
constexpr std::uint64_t kLeastGapsOfABadLink = 5;
constexpr const char* kRow = "{:>4} {:<7} {:<22} {:>5} {:>5} {:>5} {:>6} {}\n";

std::string size_of(std::uint64_t bytes) {
  constexpr std::uint64_t kGiB = 1 << 30;
  const auto size = static_cast<double>(bytes);
  return bytes >= kGiB ? fmt::format("{:.1f} GiB", size / kGiB) : fmt::format("{:.1f} MiB", size / (1 << 20));
}

// Rounded down.
std::string length_of(std::uint64_t ms) {
  constexpr std::array<std::pair<std::uint64_t, const char*>, 4> kUnits{
      {{86'400'000, "days"}, {3'600'000, "h"}, {60'000, "min"}, {1000, "s"}}};
  for (const auto& [unit_ms, name] : kUnits) {
    if (ms >= 2 * unit_ms) return fmt::format("{} {}", ms / unit_ms, name);
  }
  return fmt::format("{} ms", ms);
}

// At most five characters, up to ten million million.
std::string brief(std::uint64_t count) {
  constexpr std::uint64_t kLargestInFull = 99'999;
  if (count <= kLargestInFull) return std::to_string(count);
  const char* unit = "kMGTP";
  for (count /= 1000; count > kLargestInFull / 10; count /= 1000) ++unit;
  return fmt::format("{}{}", count, *unit);
}

std::string state_of(const NodeStatus& node) {
  if (node.state == State::serving && !node.reason.empty()) return "ready, site " + node.reason;
  return node.state == State::serving    ? "serving"
         : node.state == State::refusing ? "REFUSING " + node.reason
                                         : "NOT HEARD";
}

std::string row_of(const Survey& survey, const Group& group) {
  const NodeStatus& first = *group.front();
  const bool is_single = group.size() == 1;
  std::string state = state_of(first);
  // Other nodes get no reports while there is a primary, so their ages would mislead.
  if (survey.primary && is_single && first.state == State::unheard && first.heard_ms_ago)
    state += fmt::format(" for {} s", (*first.heard_ms_ago + 999) / 1000);

  NodeStatus total;
  for (const NodeStatus* node : group) {
    total.lag_writes = std::max(total.lag_writes, node->lag_writes);
    total.gaps += node->gaps;
    total.ring_drops += node->ring_drops;
    total.frames_retransmitted += node->frames_retransmitted;
    total.catchup_bytes += node->catchup_bytes;
  }
  const bool is_heard = first.state != State::unheard;
  const bool is_fetching = is_single && is_heard && total.catchup_bytes > 0;
  return fmt::format(kRow, is_single ? std::to_string(first.node) : fmt::format("{}x", group.size()),
                     survey.role(first.node), state,
                     is_heard && survey.primary ? brief(total.lag_writes) : "-", brief(total.gaps),
                     brief(total.ring_drops), brief(total.frames_retransmitted),
                     is_fetching ? size_of(total.catchup_bytes) + " fetched"
                     : is_single ? first.address
                                 : list_of(group, kLongestList));
}

std::vector<Group> rows_of(const Survey& survey) {
  const NodeStatus* culprit = repair_culprit(survey);
  std::map<std::string, std::size_t> counts;
  for (const NodeStatus& node : survey.nodes) counts[state_of(node)] += node.node >= kVoters;

  std::vector<Group> rows;
  std::map<std::string, Group> shared;
  std::size_t singled_out = 0;
  for (const NodeStatus& node : survey.nodes) {
    const bool is_notable = node.state != State::serving &&
                            (counts[state_of(node)] <= kMostReplicasSingledOut || node.catchup_bytes > 0);
    if (survey.nodes.size() <= kMostNodesInFull || node.node < kVoters || &node == culprit ||
        (is_notable && singled_out++ < kMostReplicasSingledOut)) {
      rows.push_back({&node});
    } else {
      shared[state_of(node)].push_back(&node);
    }
  }
  for (auto& [state, group] : shared) rows.push_back(std::move(group));
  return rows;
}

std::string primary_line(const Survey& survey) {
  if (survey.primary_address.empty())
    return fmt::format("Primary  NONE that node {} hears, epoch {}\n", survey.asked, survey.epoch);
  return fmt::format("Primary  {}at {}, epoch {}, write {}\n",
                     survey.primary ? fmt::format("node {} ", *survey.primary) : "", survey.primary_address,
                     survey.epoch, survey.applied_seq);
}

std::string room_line(const Survey& survey) {
  return fmt::format("Room     {} left of {}, with {} keys\n",
                     size_of(survey.memory_capacity - std::min(survey.memory_used, survey.memory_capacity)),
                     size_of(survey.memory_capacity), survey.keys);
}

// Without a primary, the table of the node that was asked may be empty though nothing is lost.
std::string last_write_lines(const Survey& survey) {
  std::string lines;
  for (const NodeStatus& node : survey.nodes) {
    if (node.node >= kVoters || node.state == State::unheard) continue;
    lines += fmt::format("Voter {}  {}\n", node.node,
                         node.held != Held{}    ? fmt::format("holds up to write {}, in epoch {}",
                                                              node.held.sequence.value, node.held.epoch.value)
                         : node.applied_seq > 0 ? "holds a restore or a recovery"
                                                : "holds no write");
  }
  return lines;
}

std::string nodes_line(const Survey& survey) {
  const auto count = [&](State state) { return std::ranges::count(survey.nodes, state, &NodeStatus::state); };
  const auto joined = std::ranges::count_if(survey.nodes, [](const NodeStatus& node) {
    return node.node < kVoters && node.joined && node.state != State::unheard;
  });
  return fmt::format("Nodes    {} {}, {} refusing, {} not heard; {} of {} voters joined\n",
                     count(State::serving),
                     survey.sites && !survey.sites->closed.empty() ? "ready" : "serving",
                     count(State::refusing), count(State::unheard), joined, kVoters);
}

std::string log_line(const Survey& survey) {
  return fmt::format("Log      {} on disk; {}\n", size_of(survey.log_bytes),
                     survey.log_lasts_ms == 0
                         ? "nothing was written in the last minute"
                         : fmt::format("lasts {} at the last minute's rate", length_of(survey.log_lasts_ms)));
}

std::string repairs_line(const Survey& survey) {
  std::string blame;
  if (const NodeStatus* culprit = repair_culprit(survey)) {
    blame = fmt::format(", {}% for node {}, {}",
                        100 * culprit->frames_retransmitted / survey.frames_retransmitted, culprit->node,
                        culprit->ring_drops > 0                 ? "whose ring overflowed"
                        : culprit->gaps >= kLeastGapsOfABadLink ? "whose link lost them"
                                                                : "which restarted or was cut off");
  }
  return fmt::format("Repairs  {} frames resent{}\n", brief(survey.frames_retransmitted), blame);
}

std::string versions_line(const Survey& survey) {
  std::map<std::string, Group> versions;
  for (const NodeStatus& node : survey.nodes) {
    if (node.state != State::unheard) versions[node.version].push_back(&node);
  }
  std::string line = survey.cluster.empty() ? "Cluster  not known yet" : "Cluster  " + survey.cluster;
  for (const auto& [version, group] : versions)
    line += fmt::format(", version {}{}", version,
                        versions.size() == 1 ? "" : " on " + list_of(group, kLongestList));
  if (survey.format != 0) line += fmt::format(", format {}", survey.format);
  const auto is_later = [&](const NodeStatus& node) { return node.newest_format > survey.format; };
  if (const auto later = std::ranges::count_if(survey.nodes, is_later); later > 0) {
    line +=
        fmt::format("\nUpgrade  {} of {} nodes run the next format. Any can go back until `upgrade finish`.",
                    later, survey.nodes.size());
  }
  return line + "\n";
}

std::string warning_lines(std::string_view warning) {
  constexpr std::size_t kRoom = kColumns - 2;
  std::string lines;
  while (!warning.empty()) {
    const std::string_view line =
        warning.size() <= kRoom ? warning : warning.substr(0, warning.rfind(' ', kRoom));
    lines += fmt::format("{} {}\n", lines.empty() ? '!' : ' ', line);
    warning.remove_prefix(std::min(line.size() + 1, warning.size()));
  }
  return lines;
}

}  // namespace

std::string to_screen(const Sites& sites) {
  std::string screen = to_lines(sites);
  for (const std::string& warning : warnings(sites)) screen += warning_lines(warning);
  return screen;
}

std::string to_screen(const Survey& survey) {
  std::string screen = primary_line(survey);
  if (!survey.is_partial) screen += nodes_line(survey);
  screen += survey.primary_address.empty() ? last_write_lines(survey) : room_line(survey);
  if (survey.primary) screen += log_line(survey) + repairs_line(survey);
  screen += versions_line(survey);
  if (survey.sites) screen += to_lines(*survey.sites);
  for (const std::string& warning : warnings(survey)) screen += warning_lines(warning);
  screen += "\n" + fmt::format(kRow, "node", "role", "state", "lag", "gaps", "drops", "resent", "where");
  for (const Group& group : rows_of(survey)) screen += row_of(survey, group);
  return screen;
}

}  // namespace tidecast::status
