#include "status/advice.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <thread>

namespace tidecast::status {
namespace {

using State = NodeStatus::State;

constexpr std::uint64_t kLeastRepairsToBlame = 20;
constexpr std::uint64_t kNearlyFullPercent = 90;

bool is_sound_voter(const NodeStatus& node) {
  // These two come and go within milliseconds on a healthy node.
  const bool keeps_up = node.state == State::serving || node.reason == "silent" || node.reason == "gap";
  return node.node < kVoters && node.joined && keeps_up;
}

// Voters that are heard and joined, and are not busy catching up.
std::vector<NodeId> sound_voters(const Survey& survey) {
  std::vector<NodeId> voters;
  for (const NodeStatus& node : survey.nodes) {
    if (is_sound_voter(node)) voters.push_back(node.node);
  }
  return voters;
}

std::string unreachable_primary(const Survey& survey) {
  return fmt::format("Only the primary hears every node, and it cannot be reached at {} from here.{}",
                     survey.primary_address,
                     Address::parse(survey.primary_address).is_loopback()
                         ? " Run this on its host, or set clients.listen on the voters."
                         : "");
}

std::string no_primary(const Survey& survey) {
  std::size_t joined = 0;
  std::vector<NodeId> missing;
  for (const NodeStatus& node : survey.nodes) {
    if (node.node >= kVoters) continue;
    if (node.state == State::unheard) missing.push_back(node.node);
    joined += node.state != State::unheard && node.joined;
  }
  if (joined >= kMajority) return "Enough joined voters were heard for an election: see their logs.";
  if (missing.empty()) return "All five voters are heard, and they elect a primary unless three are empty.";
  return fmt::format("An election needs 3 joined voters or all 5. Start or reconnect: {}.",
                     fmt::join(missing, ", "));
}

}  // namespace

const NodeStatus* repair_culprit(const Survey& survey) {
  const auto worst = std::ranges::max_element(survey.nodes, {}, &NodeStatus::frames_retransmitted);
  const bool stands_out = worst != survey.nodes.end() &&
                          worst->frames_retransmitted >= kLeastRepairsToBlame &&
                          2 * worst->frames_retransmitted > survey.frames_retransmitted;
  return stands_out ? &*worst : nullptr;
}

std::vector<std::string> warnings(const Survey& survey) {
  std::vector<std::string> found;
  if (survey.is_partial) {
    found.push_back(unreachable_primary(survey));
  } else if (!survey.primary) {
    found.push_back(no_primary(survey));
  } else if (sound_voters(survey).size() < kMajority) {
    found.emplace_back("Fewer than 3 voters are joined and keeping up, and writes and reads need 3.");
  } else if (sound_voters(survey).size() == kMajority) {
    found.emplace_back("If one more voter stops, so do all writes and reads.");
  }
  if (!survey.membership.empty())
    found.push_back(fmt::format("Node {} says: {}.", survey.asked, survey.membership));
  if (survey.memory_used * 100 >= survey.memory_capacity * kNearlyFullPercent)
    found.emplace_back("The table is nearly full: writes that grow it will get FULL.");
  if (survey.other_version_frames > 0)
    found.push_back(fmt::format("Node {} has ignored {} frames from an incompatible version.", survey.asked,
                                survey.other_version_frames));
  if (survey.unauthentic_frames > 0)
    found.push_back(fmt::format("Node {} has ignored {} frames that were damaged or had another key.",
                                survey.asked, survey.unauthentic_frames));
  return found;
}

Verdict judge_stop(const Survey& survey, NodeId node, Duration recently) {
  if (node >= kVoters) {
    if (!survey.is_partial && !survey.find(node))
      return {false, fmt::format("Node {} has not heard of a node {}.", survey.asked, node)};
    return {true, fmt::format("Node {} does not vote. Only its own readers will be refused.", node)};
  }
  if (survey.is_partial) return {false, unreachable_primary(survey)};
  if (!survey.primary) return {false, "There is no primary, and the election may need all five voters."};

  std::vector<NodeId> others = sound_voters(survey);
  std::erase_if(others, [&](NodeId other) {
    return other == node || std::chrono::milliseconds(*survey.find(other)->heard_ms_ago) > recently;
  });
  if (others.size() < kMajority)
    return {false, fmt::format("Writes, elections and node {}'s return each need 3 other joined voters. "
                               "There are {}.",
                               node, others.size())};
  return {true, fmt::format("Voters {} remain{}.{}", fmt::join(others, ", "),
                            others.size() == kMajority ? ", with none to spare" : "",
                            node == survey.primary ? " On SIGTERM it hands over first." : "")};
}

Verdict can_stop(const std::string& server, const client::Access& access, NodeId node) {
  const Survey first = take_survey(server, access);
  if (node >= kVoters || !first.primary) return judge_stop(first, node, {});
  const Duration wait = 2 * first.report_interval;
  std::this_thread::sleep_for(wait);
  return judge_stop(take_survey(server, access), node, wait);
}

}  // namespace tidecast::status
