#include "status/advice.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "status/group.hpp"
#include "status/retire.hpp"

namespace tidecast::status {
namespace {

using State = NodeStatus::State;

constexpr std::uint64_t kLeastRepairsToBlame = 20;
constexpr std::uint64_t kNearlyFullPercent = 90;
// Of what the most limited user may fill. With no keep_free, that is no sooner than the above.
constexpr std::uint64_t kNearLimitPercent = 96;
// Well under the second for which a hang may go unreported, and well over any healthy sync.
constexpr std::uint64_t kStalledMs = 500;
// A busy host alone costs a healthy node up to 1%.
constexpr std::uint64_t kOftenRefusingPermille = 20;
constexpr std::uint64_t kMostlyRefusingPermille = 500;
// Well over what a busy host costs.
constexpr std::uint64_t kOftenLatePermille = 250;
constexpr std::size_t kLongestList = 40;

std::string how_to_save(const Survey& survey) {
  const std::vector<const NodeStatus*> holders = survey.holders();
  if (holders.empty() || has_majority_with_data(survey)) return "";
  const NodeStatus* most = *std::ranges::max_element(holders, {}, &NodeStatus::held);
  if (most->held == Held{}) return "";
  return fmt::format(
      " If three voters have lost their data, stop no node yet. Of those heard, node {} holds the most, up "
      "to write {} in epoch {}: save its table with `tidecast backup --last-known`, and then see `tidecast "
      "recover`.",
      most->node, most->held.sequence.value, most->held.epoch.value);
}

std::string how_to_retire(const Survey& survey, const std::set<NodeId>& missing) {
  // Such a node objects to any election by the rest, and a missing voter may have what they lack.
  if (obstacle_to_retiring(survey, missing) ||
      std::ranges::any_of(survey.nodes, &NodeStatus::holds_what_voters_lack))
    return "";
  return fmt::format(
      " If that cannot be done, and no other voter's folder is an old copy, go on with `tidecast retire {} "
      "--server {}`.",
      fmt::join(missing, " "), survey.find(survey.asked)->address);
}

std::string no_primary(const Survey& survey) {
  if (survey.is_from_replaced_voter())
    return "This machine is no longer a voter, and does not hear the cluster: ask another voter.";
  std::size_t joined = 0;
  std::set<NodeId> missing;
  for (const NodeStatus& node : survey.nodes) {
    if (node.node >= kVoters) continue;
    if (node.state == State::unheard) missing.insert(node.node);
    joined += node.state != State::unheard && node.joined;
  }
  if (joined >= kMajority) return "Enough joined voters were heard for an election: see their logs.";
  if (missing.empty() && !survey.outsiders.empty())
    return "An election needs 3 joined voters or all 5, and not all have joined this cluster." +
           how_to_save(survey);
  if (missing.empty())
    return "All five voters are heard, and they elect a primary unless three are empty, or one is and none "
           "has a log." +
           how_to_save(survey);
  if (missing.size() == kVoters)
    return "This node hears no voter, so it may be cut off: ask a voter, or start them." +
           how_to_save(survey);
  return fmt::format("An election needs 3 joined voters or all 5. Start or reconnect: {}.{}{}",
                     fmt::join(missing, ", "), how_to_retire(survey, missing), how_to_save(survey));
}

std::string stalled_writes(const Survey& survey) {
  const bool are_admitted = survey.writes_wait_for == "none";
  return fmt::format("Writes have waited {} ms {}.", survey.writes_stalled_ms,
                     are_admitted ? "to be decided, and synced by three voters"
                                  : fmt::format("to be admitted, for the reason {}", survey.writes_wait_for));
}

// A node that is not heard may be cut off, and then refuses reads.
std::vector<std::string> complaints_of(const Survey& survey, const NodeStatus& node) {
  const bool has_primary = survey.primary || survey.is_partial;
  // Such a node hears no primary, so it reports too seldom to count as heard.
  if (node.newest_format != 0 && node.newest_format < survey.format)
    return {fmt::format("last ran a release that lacks the cluster's format {}: install a later one",
                        survey.format)};
  if (node.state == State::unheard)
    return has_primary ? std::vector<std::string>{"not heard, so stopped or cut off"}
                       : std::vector<std::string>{};
  std::vector<std::string> found = node.troubles;
  if (node.raw_reader_format != 0 && node.raw_reader_format < survey.format) {
    found.push_back(fmt::format("gives no log to the archiver or warm copy at {}, which takes only format {}",
                                node.raw_reader, node.raw_reader_format));
  }
  if (node.sync_ms >= kStalledMs)
    found.push_back(
        fmt::format("its disk takes {} ms over a sync, or has no room for its log", node.sync_ms));
  if (has_primary && node.missed_permille >= kOftenLatePermille)
    found.emplace_back("late in reaching the other voters, so short of CPU or on a slow or lossy link");
  const NodeStatus* primary = survey.primary ? survey.find(*survey.primary) : nullptr;
  if (primary && node.path_mtu > 0 && node.path_mtu < primary->mtu) {
    found.push_back(fmt::format("reached only by frames of {} bytes, though the primary's MTU is {}",
                                node.path_mtu, primary->mtu));
  }
  if (has_primary && node.state == State::refusing) {
    found.push_back(fmt::format("refusing reads, for the reason {}", node.reason));
  } else if (has_primary && node.refused_permille >= kOftenRefusingPermille) {
    found.emplace_back("refused reads for part of the last second");
  }
  return found;
}

void add_nodes_warnings(const Survey& survey, std::vector<std::string>& found) {
  std::map<std::string, Group> groups;
  for (const NodeStatus& node : survey.nodes) {
    for (const std::string& complaint : complaints_of(survey, node)) groups[complaint].push_back(&node);
  }
  for (const auto& [complaint, group] : groups)
    found.push_back(
        fmt::format("Node{} {}: {}.", group.size() == 1 ? "" : "s", list_of(group, kLongestList), complaint));
}

void warn_of_dead_networks(const Survey& survey, std::vector<std::string>& found) {
  for (const char network : {'A', 'B'}) {
    std::vector<NodeId> deaf;
    for (const NodeStatus& node : survey.nodes) {
      if (node.state != State::unheard && (node.dead_networks >> (network - 'A') & 1) != 0)
        deaf.push_back(node.node);
    }
    if (deaf.empty()) continue;
    found.push_back(fmt::format("Network {} is dead at node {}{}: check its switch and cables.", network,
                                deaf.front(),
                                deaf.size() > 1 ? fmt::format(" and {} more", deaf.size() - 1) : ""));
  }
}

void warn_of_lossy_networks(const Survey& survey, std::vector<std::string>& found) {
  for (const char network : {'A', 'B'}) {
    std::map<std::string, Group> receivers;
    for (const NodeStatus& node : survey.nodes) {
      const std::string& sender = node.lossy_from.at(network - 'A');
      if (node.state != State::unheard && !sender.empty()) receivers[sender].push_back(&node);
    }
    for (const auto& [sender, group] : receivers) {
      found.push_back(
          fmt::format("Network {} could not carry the cluster alone: it loses frames from node {} to {}.",
                      network, sender, list_of(group, kLongestList)));
    }
  }
}

}  // namespace

bool are_writes_stalled(const Survey& survey) { return survey.writes_stalled_ms >= kStalledMs; }

bool has_majority_with_data(const Survey& survey) {
  std::set<NodeId> voters;
  for (const NodeStatus* node : survey.holders()) {
    if (node->node < kVoters && node->held != Held{} && node->tenure != kNewcomer) voters.insert(node->node);
  }
  return voters.size() >= kMajority;
}

bool is_sound_voter(const NodeStatus& node) {
  // These two come and go within milliseconds on a healthy node.
  const bool keeps_up = node.state == State::serving || node.reason == "silent" || node.reason == "gap";
  return node.node < kVoters && node.joined && keeps_up && node.refused_permille < kMostlyRefusingPermille &&
         !node.has_lost_folder && !node.has_paused_log && !node.has_failed_disk && node.sync_ms < kStalledMs;
}

std::string unreachable_primary(const Survey& survey) {
  return fmt::format("Only the primary hears every node, and it cannot be reached at {} from here.{}",
                     survey.primary_address,
                     Address::parse(survey.primary_address).is_loopback()
                         ? " Run this on its host, or set clients.listen on the voters."
                         : "");
}

const NodeStatus* repair_culprit(const Survey& survey) {
  const auto worst = std::ranges::max_element(survey.nodes, {}, &NodeStatus::frames_retransmitted);
  const bool stands_out = worst != survey.nodes.end() &&
                          worst->frames_retransmitted >= kLeastRepairsToBlame &&
                          2 * worst->frames_retransmitted > survey.frames_retransmitted;
  return stands_out ? &*worst : nullptr;
}

std::vector<std::string> warnings(const Survey& survey) {
  std::vector<std::string> found;
  const std::size_t sound = std::ranges::count_if(survey.nodes, is_sound_voter);
  if (are_writes_stalled(survey)) found.push_back(stalled_writes(survey));
  if (survey.is_making_room)
    found.emplace_back(
        "Writers are slowed until a node has caught up, which it could not at their full rate.");
  if (survey.is_partial) {
    found.push_back(unreachable_primary(survey));
  } else if (!survey.primary) {
    found.push_back(no_primary(survey));
  } else if (sound < kMajority) {
    found.emplace_back("Fewer than 3 voters are joined and keeping up, and writes and reads need 3.");
  } else if (sound == kMajority) {
    found.emplace_back("If one more voter stops, so do all writes and reads.");
  }
  if (survey.sites) std::ranges::copy(warnings(*survey.sites), std::back_inserter(found));
  if (!survey.membership.empty())
    found.push_back(fmt::format("Node {} says: {}.", survey.asked, survey.membership));
  for (const auto& [node, reason] : survey.outsiders)
    found.push_back(fmt::format("Node {} says: {}.", node, reason));
  if (survey.is_importing) {
    found.emplace_back(
        "An import is unfinished, so missing keys are refused. If it has stopped, run it again to resume. "
        "`tidecast write REMOVE tidecast:import` abandons it, and the keys that it has not loaded then pass "
        "for absent.");
  }
  add_nodes_warnings(survey, found);
  warn_of_dead_networks(survey, found);
  warn_of_lossy_networks(survey, found);
  if (survey.memory_used * 100 >= survey.memory_capacity * kNearlyFullPercent) {
    found.emplace_back("The table is nearly full: writes that grow it will get FULL.");
  } else if (survey.memory_limit > 0 && survey.memory_used * 100 >= survey.memory_limit * kNearLimitPercent) {
    found.push_back(
        fmt::format("The table is nearly full for a user with keep_free: its writes that grow it get FULL at "
                    "{}% of the capacity.",
                    survey.memory_limit * 100 / survey.memory_capacity));
  }
  if (survey.other_version_frames > 0)
    found.push_back(fmt::format("Node {} has ignored {} frames from an incompatible version.", survey.asked,
                                survey.other_version_frames));
  if (survey.unauthentic_frames > 0)
    found.push_back(fmt::format("Node {} has ignored {} frames that were damaged or had another key.",
                                survey.asked, survey.unauthentic_frames));
  return found;
}

}  // namespace tidecast::status
