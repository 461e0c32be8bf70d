#include "replication/strangers.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/cluster_id.hpp"

namespace tidecast::replication {
namespace {

using frame::Affiliation;
using frame::Stage;
using Listener = Strangers::Listener;

// A node with no primary probes every 10 times `probe`, so this outlasts one lost probe.
constexpr int kProbesRemembered = 25;

constexpr std::string_view kHowToEmpty =
    "stop it, move its folder away and start it with none, without `init`. Keep the old folder: its writes "
    "are not carried over";

constexpr std::string_view kSaveFirst =
    "That empties a replica's table, so save any newer writes first, with `tidecast backup --last-known`";

std::string origin(const Affiliation& affiliation) {
  if (affiliation.stage == Stage::member) return "belongs to cluster " + to_string(affiliation.cluster);
  return "has a folder from `init`, `restore` or `recover`";
}

// The others are a cluster that runs or can, and the listener has no primary.
std::string as_outsider(const Listener& listener, const Affiliation& theirs) {
  const auto [own, stage, tenure] = listener.affiliation;
  const std::string others = theirs.stage == Stage::member ? "cluster " + to_string(theirs.cluster)
                                                           : "voters whose logs are of another history";
  if (!own && stage == Stage::empty && to_string(theirs.cluster).starts_with(listener.cluster_prefix)) {
    return fmt::format(
        "this node is empty, and hears {}, but joins none by half an id. Give `tidecast configure --cluster` "
        "the "
        "id that `status` shows at your own voters, install this node's settings, and restart it",
        others);
  }
  if (!own && stage == Stage::empty) {
    return fmt::format(
        "this node waits for a cluster whose id begins with {}, and hears only {}. If that is a restore "
        "which it "
        "should follow, and not a drill, give its id to `tidecast configure --cluster`, and deploy this node "
        "again",
        listener.cluster_prefix, others);
  }
  if (!listener.is_voter && theirs.stage == Stage::member) {
    return fmt::format(
        "this replica is bound to cluster {}, and hears only {}. If that is a restore which it should "
        "follow, and "
        "not a drill, restart it with `cluster = \"{}\"`. {}",
        to_string(own), others, to_string(theirs.cluster), kSaveFirst);
  }
  if (stage == Stage::empty || !listener.is_voter)
    return fmt::format("this node waits for cluster {}, and hears only {}. Check its `cluster` setting",
                       to_string(own), others);
  return fmt::format("this node {}, and hears {}. Only if it is meant to be one of those, {}",
                     origin(listener.affiliation), others, kHowToEmpty);
}

std::string about_node(NodeId node, const Affiliation& theirs, bool is_dispensable) {
  if (theirs.stage == Stage::empty) return fmt::format("node {} follows no cluster: see its log", node);
  if (!is_dispensable) {
    return fmt::format(
        "node {} {}, unlike this node, and the two ignore each other. Either folder may hold writes that no "
        "other has: compare all five with `tidecast inspect`, and keep them",
        node, origin(theirs));
  }
  return fmt::format("node {} {}, and is ignored. If it should be one of this cluster, {}", node,
                     origin(theirs), kHowToEmpty);
}

std::string about_replicas(const std::vector<NodeId>& nodes, const Affiliation& theirs) {
  if (theirs.stage == Stage::empty)
    return fmt::format("these replicas follow no cluster, so see their logs: {}", fmt::join(nodes, ", "));
  return fmt::format(
      "these replicas belong to cluster {}, and follow this one only once restarted with `cluster` set to "
      "it: {}. {}",
      to_string(theirs.cluster), fmt::join(nodes, ", "), kSaveFirst);
}

}  // namespace

bool Strangers::is_recent(Instant now, Instant heard) const {
  return now - heard < kProbesRemembered * timers_.probe;
}

bool Strangers::hears_majority(Instant now) const {
  const auto is_up = [&](const std::optional<Instant>& heard) { return heard && is_recent(now, *heard); };
  return std::cmp_greater_equal(1 + std::ranges::count_if(members_, is_up), kMajority);
}

void Strangers::hear(Instant now, const Affiliation& affiliation, NodeId node, bool is_primary) {
  Heard& heard = groups_[affiliation].try_emplace(node, Heard{now, now}).first->second;
  if (!is_recent(now, heard.last)) heard = {now, now};
  heard.last = now;
  heard.is_primary |= is_primary;
  if (now - heard.first > timers_.lasting_stranger() && !std::exchange(heard.is_lasting, true))
    has_news_ = true;
  const bool has_majority = hears_majority(now);
  has_news_ |= heard.is_lasting && std::exchange(had_majority_, has_majority) != has_majority;
}

std::vector<std::string> Strangers::describe(Instant now, const Listener& listener) const {
  std::vector<std::string> found;
  for (const auto& [theirs, nodes] : groups_) {
    // A node that is bound to a cluster becomes a member only when that has a primary.
    if (theirs.cluster && theirs.cluster == listener.affiliation.cluster) continue;
    std::vector<NodeId> voters, replicas;
    bool has_primary = false;
    for (const auto& [node, heard] : nodes) {
      if (!heard.is_lasting || !is_recent(now, heard.last)) continue;
      (node < kVoters ? voters : replicas).push_back(node);
      has_primary |= heard.is_primary;
    }
    // Three blank folders must not talk the last two that hold the data out of it.
    const bool is_peer_or_more = theirs.stage >= std::max(listener.affiliation.stage, Stage::founding);
    const bool is_cluster = has_primary || (voters.size() >= kMajority && is_peer_or_more);
    // An empty voter has yet to learn which cluster is its own.
    const bool is_either_empty = theirs.stage == Stage::empty || listener.affiliation.stage == Stage::empty;
    if (is_cluster && !listener.hears_primary) {
      if (listener.affiliation.cluster || listener.affiliation.stage != Stage::empty ||
          !listener.cluster_prefix.empty())
        found.push_back(as_outsider(listener, theirs));
    } else if (has_primary) {
      found.push_back(
          fmt::format("cluster {} shares this segment and key, and is ignored. A node that starts "
                      "empty needs the `cluster` or `cluster_prefix` setting to choose",
                      to_string(theirs.cluster)));
    } else if (listener.is_voter && (listener.hears_primary || !is_either_empty)) {
      const bool is_dispensable = listener.hears_primary || hears_majority(now);
      for (const NodeId voter : voters) found.push_back(about_node(voter, theirs, is_dispensable));
      if (!replicas.empty()) found.push_back(about_replicas(replicas, theirs));
    }
  }
  return found;
}

}  // namespace tidecast::replication
