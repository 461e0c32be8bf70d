#include "status/roll_call.hpp"

#include <algorithm>

#include "base/cluster_id.hpp"
#include "status/group.hpp"

namespace tidecast::status {

RollCall::RollCall(NodeId survivor, ClusterId cluster, Held held, Tenure tenure)
    : cluster_(cluster), held_(held) {
  for (NodeId voter = 0; voter < kVoters; ++voter) expected_.insert(voter);
  add(survivor, held, tenure);
}

void RollCall::expect(const Tenures& newest) {
  for (NodeId voter = 0; voter < kVoters; ++voter)
    expected_tenures_[voter] = std::max(expected_tenures_[voter], newest[voter]);
}

void RollCall::add(NodeId node, Held held, Tenure tenure) {
  found_[node] = std::max(found_[node], held);
  if (node < kVoters) found_tenures_[node] = std::max(found_tenures_[node], tenure);
}

void RollCall::expect_ours(NodeId node, ClusterId cluster) const {
  if (cluster && cluster_ && cluster != cluster_)
    fail("node {} is of cluster {}, and this folder of {}", node, to_string(cluster), to_string(cluster_));
}

void RollCall::add_seen(NodeId node, Held held, Tenure tenure) {
  if (node < kVoters && held == Held{}) {
    blank_.insert(node);
  } else {
    add(node, held, tenure);
  }
}

void RollCall::add_folder(NodeId voter, ClusterId cluster, Held held, Tenure tenure) {
  expect_ours(voter, cluster);
  add_seen(voter, held, tenure);
}

void RollCall::add_running(const Survey& survey) {
  expect_ours(survey.asked, parse_cluster_id(survey.cluster).value_or(ClusterId{}));
  if (!survey.primary_address.empty())
    fail("the cluster has a primary, at {}, so it needs no recovery", survey.primary_address);
  for (const NodeStatus& node : survey.nodes) {
    expected_.insert(node.node);
    // A stuck node answers with an old report.
    const bool is_stuck = std::ranges::count(node.troubles, "its thread is stuck") > 0;
    if (node.state != NodeStatus::State::unheard && !is_stuck) add_seen(node.node, node.held, node.tenure);
  }
}

void RollCall::expect_none_with_more() const {
  const auto not_found = [&](const std::set<NodeId>& nodes) {
    std::vector<NodeId> left;
    std::ranges::copy_if(nodes, std::back_inserter(left),
                         [&](NodeId node) { return !found_.contains(node); });
    return left;
  };
  if (const std::vector<NodeId> blank = not_found(blank_); !blank.empty()) {
    fail(
        "these voters do not show what they held, as after a start with their disk not mounted, or after a "
        "recovery: {}. Stop each, and name its real folder with --survivor NODE=DIR. List it with --lost "
        "only "
        "if its data is gone for good",
        list_of(blank, SIZE_MAX));
  }
  if (const std::vector<NodeId> missing = not_found(expected_); !missing.empty()) {
    fail(
        "these nodes may hold writes that this folder lacks: {}. Start each as it is, and name a running "
        "node that hears it with --server, or name a voter's folder with --survivor NODE=DIR. List with "
        "--lost only those whose data is gone for good",
        list_of(missing, SIZE_MAX));
  }
  std::vector<NodeId> replaced;
  for (NodeId voter = 0; voter < kVoters; ++voter) {
    if (found_tenures_[voter] < expected_tenures_[voter]) replaced.push_back(voter);
  }
  if (!replaced.empty()) {
    fail(
        "the folders or machines that were given for these voters have been replaced: {}. Name each "
        "replacement with --server, or its folder with --survivor NODE=DIR. List a voter with --lost only "
        "if its replacement's data is gone for good",
        list_of(replaced, SIZE_MAX));
  }
  // Of equals this is the first, and so a voter if one will do.
  const auto& [node, most] =
      *std::ranges::max_element(found_, {}, [](const auto& each) { return each.second; });
  if (most == held_) return;
  fail("node {} holds up to write {} in epoch {}, and this folder only up to write {} in epoch {}. {}", node,
       most.sequence.value, most.epoch.value, held_.sequence.value, held_.epoch.value,
       node < kVoters ? "Recover that voter instead. If it runs, save its table with `tidecast backup "
                        "--last-known` before you stop it"
                      : "Leave that replica running, save its table with `tidecast backup --last-known`, and "
                        "restore that file instead");
}

}  // namespace tidecast::status
