#include "status/roll_call.hpp"

#include <algorithm>

#include "base/cluster_id.hpp"
#include "status/group.hpp"

namespace tidecast::status {

RollCall::RollCall(NodeId survivor, const Folder& folder) : held_(folder.held) {
  for (NodeId voter = 0; voter < kVoters; ++voter) expected_.insert(voter);
  add_folder(survivor, folder);
}

void RollCall::expect(const Tenures& newest) {
  for (NodeId voter = 0; voter < kVoters; ++voter)
    expected_tenures_[voter] = std::max(expected_tenures_[voter], newest[voter]);
}

void RollCall::add(NodeId node, Held held, Tenure tenure) {
  accounted_.insert(node);
  found_[node] = std::max(found_[node], held);
  if (node < kVoters) found_tenures_[node] = std::max(found_tenures_[node], tenure);
}

void RollCall::expect_ours(const std::string& name, ClusterId cluster) {
  if (!cluster_) cluster_ = cluster;
  if (cluster && cluster != cluster_)
    fail("{} is of cluster {}, and this recovery of {}", name, to_string(cluster), to_string(cluster_));
}

void RollCall::add_seen(NodeId node, Held held, Tenure tenure, bool is_own) {
  found_[node] = std::max(found_[node], held);
  if (node < kVoters && (held == Held{} || !is_own)) {
    blank_.insert(node);
  } else {
    add(node, held, tenure);
  }
}

void RollCall::add_folder(NodeId voter, const Folder& folder) {
  expect_ours(fmt::format("node {}", voter), folder.cluster);
  add_seen(voter, folder.held, folder.tenure, folder.is_voters_own);
}

void RollCall::add_archive_or_backup(const std::string& path, ClusterId cluster, Held held) {
  expect_ours(path, cluster);
  files_.emplace(held, path);
}

void RollCall::add_running(const Survey& survey) {
  expect_ours(fmt::format("node {}", survey.asked), parse_cluster_id(survey.cluster).value_or(ClusterId{}));
  if (!survey.primary_address.empty())
    fail("the cluster has a primary, at {}, so it needs no recovery", survey.primary_address);
  for (const NodeStatus& node : survey.nodes) {
    expected_.insert(node.node);
    if (node.tells_what_it_holds()) add_seen(node.node, node.held, node.tenure, !node.has_others_folder);
  }
}

void RollCall::expect_all_accounted_for() const {
  const auto not_found = [&](const std::set<NodeId>& nodes) {
    std::vector<NodeId> left;
    std::ranges::copy_if(nodes, std::back_inserter(left),
                         [&](NodeId node) { return !accounted_.contains(node); });
    return left;
  };
  if (const std::vector<NodeId> blank = not_found(blank_); !blank.empty()) {
    fail(
        "these voters do not show what they held, as with a disk that is not mounted or a copy of another's "
        "folder, or after a restore or a recovery: {}. Stop each, and name its real folder with --survivor "
        "NODE=DIR. List it with --lost only if its data is gone for good",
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
}

void RollCall::expect_none_with_more() const {
  expect_all_accounted_for();
  // Of equals this is the first, and so a voter if one will do.
  const auto& [node, most] =
      *std::ranges::max_element(found_, {}, [](const auto& each) { return each.second; });
  if (!files_.empty() && files_.rbegin()->first > most) {
    const auto& [held, path] = *files_.rbegin();
    fail(
        "{} holds up to write {} in epoch {}, which is more than any node, and this folder only up to write "
        "{} in epoch {}. Use `tidecast restore` with it instead",
        path, held.sequence.value, held.epoch.value, held_.sequence.value, held_.epoch.value);
  }
  if (most == held_) return;
  fail("node {} holds up to write {} in epoch {}, and this folder only up to write {} in epoch {}. {}", node,
       most.sequence.value, most.epoch.value, held_.sequence.value, held_.epoch.value,
       node < kVoters ? "Recover that voter instead. If it runs, save its table with `tidecast backup "
                        "--last-known` before you stop it"
                      : "Leave that replica running, save its table with `tidecast backup --last-known`, and "
                        "restore that file instead");
}

}  // namespace tidecast::status
