#include "status/can_stop.hpp"

#include <fmt/ranges.h>

#include <thread>

#include "base/random.hpp"
#include "status/advice.hpp"

namespace tidecast::status {
namespace {

using State = NodeStatus::State;

constexpr Duration kTimeout = 2s;

bool has_progressed(const Survey& first, const NodeStatus& voter, Duration between) {
  const NodeStatus* before = first.find(voter.node);
  const bool has_served = voter.state == State::serving || (before && before->state == State::serving);
  return has_served && std::chrono::milliseconds(voter.heard_ms_ago.value_or(0)) <= between &&
         voter.applied_seq >= first.applied_seq;
}

// A lock has done its work once its voter is seen to have stopped, or to have started again.
bool still_holds(const client::Fields& lock, const Survey& survey) {
  const NodeStatus* voter = survey.find(static_cast<NodeId>(lock.number("node")));
  return voter && voter->state != State::unheard &&
         voter->uptime_ms + voter->heard_ms_ago.value_or(0) > lock.number("age_ms");
}

// A yes stands only if a majority of the voters have noted it, and know of no other.
Verdict take_lock(const Survey& survey, const client::Access& access, NodeId node, Verdict verdict) {
  const std::string caller = std::to_string(unpredictable<std::uint32_t>());
  std::vector<client::Connection> told;
  std::string refusal;
  for (const NodeStatus& voter : survey.nodes) {
    if (!is_sound_voter(voter)) continue;
    try {
      client::Connection connection(voter.address, access, kTimeout);
      // A loopback address, as another host's voter may advertise, leads to some other node.
      if (connection.info().number("node") != voter.node) continue;
      for (const auto& lines : connection.call({"STOPLOCK", caller, std::to_string(node)}).items) {
        const client::Fields lock(lines.value_or(""));
        if (lock.number("node") == node || !still_holds(lock, survey)) continue;
        verdict = {
            false,
            fmt::format(
                "Another caller asked to stop node {}, {} s ago. That holds until it stops, or for 30 s.",
                lock.number("node"), lock.number("age_ms") / 1000)};
      }
      told.push_back(std::move(connection));
    } catch (const client::ConnectionLost&) {
      continue;
    } catch (const Error& error) {
      refusal = fmt::format("voter {}: {}", voter.node, error.what());  // Its files may be out of date.
    }
  }
  if (told.empty() && !refusal.empty()) fail("{}", refusal);
  if (told.size() < kMajority)
    verdict = {false, fmt::format("Only {} voters can be reached from here, and 3 must note the stop.",
                                  told.size())};
  for (client::Connection& connection : told) {
    try {
      if (!verdict.allowed) connection.call({"STOPLOCK", caller});
    } catch (const client::ConnectionLost&) {
      continue;  // It lapses by itself.
    }
  }
  return verdict;
}

// A replica's table is only in memory. Other replicas do not count, since they may be stopping too.
bool may_have_last_copy(const Survey& survey, NodeId replica) {
  if (!survey.primary_address.empty()) return false;
  std::optional<Held> own;
  Held voters;
  for (const NodeStatus* node : survey.holders()) {
    if (node->node == replica) own = std::max(own.value_or(Held{}), node->held);
    if (node->node < kVoters) voters = std::max(voters, node->held);
  }
  return own ? *own > voters : !has_majority_with_data(survey);
}

}  // namespace

Verdict judge_stop(const Survey& first, const Survey& second, NodeId node, Duration between) {
  if (const NodeStatus* own = second.find(node); own && own->holds_what_voters_lack())
    return {false,
            fmt::format("Node {} may hold acknowledged writes that the voters lack: see `tidecast status`.",
                        node)};
  if (node >= kVoters) {
    if (!second.is_partial && !second.find(node) &&
        std::ranges::count(second.apart, node, &NodeStatus::node) == 0)
      return {false, fmt::format("Node {} has not heard of a node {}.", second.asked, node)};
    if (may_have_last_copy(second, node))
      return {false, fmt::format("There is no primary, and node {} may hold acknowledged writes that none of "
                                 "the voters heard has: see `tidecast status`.",
                                 node)};
    return {true, fmt::format("Node {} does not vote. Only its own readers will be refused.", node)};
  }
  if (second.is_partial) return {false, unreachable_primary(second)};
  if (!second.primary) return {false, "There is no primary, and the election may need all five voters."};
  if (are_writes_stalled(second)) return {false, "Writes are stalled already."};

  std::vector<NodeId> others;
  for (const NodeStatus& voter : second.nodes) {
    if (voter.node != node && is_sound_voter(voter) && has_progressed(first, voter, between))
      others.push_back(voter.node);
  }
  if (others.size() < kMajority)
    return {false, fmt::format("Writes, elections and node {}'s return each need 3 other voters that are "
                               "joined and keeping up. There are {}.",
                               node, others.size())};
  return {true, fmt::format("Voters {} remain{}.{}", fmt::join(others, ", "),
                            others.size() == kMajority ? ", with none to spare" : "",
                            node == second.primary ? " On SIGTERM it hands over first." : "")};
}

Verdict can_stop(const Servers& servers, NodeId node) {
  Survey first = view_cluster(servers);
  // A report from before the primary was lost may show less than its node holds.
  if (node >= kVoters && first.primary_address.empty()) first = view_cluster(servers, take_fresh_survey);
  if (node >= kVoters || !first.primary) return judge_stop(first, first, node, {});
  const Duration wait = 2 * first.report_interval;
  std::this_thread::sleep_for(wait);
  const Survey second = view_cluster(servers);
  Verdict verdict = judge_stop(first, second, node, wait);
  return verdict.allowed ? take_lock(second, servers.access, node, std::move(verdict)) : verdict;
}

}  // namespace tidecast::status
