#pragma once

#include <bitset>
#include <map>

#include "frame/message.hpp"
#include "replication/context.hpp"
#include "replication/strangers.hpp"

namespace tidecast::replication {

// Throws unless a voter whose folder is of the cluster `own`, or of none, may start with that `cluster`
// setting.
void expect_named_cluster(ClusterId named, ClusterId own, bool is_empty);

// Which cluster this node belongs to, and whose messages it therefore takes (docs/design/identity.md).
//
// A cluster's id is drawn by the candidate of a founding election, which takes all five voters. Each keeps
// the id with its vote, and may trade it for another founder's until it learns that an epoch has opened. From
// then on it is a member, and only an operator changes its cluster.
class Membership {
 public:
  Membership(Context& context, const log::Promise& promise, Instant now);

  ClusterId cluster() const { return cluster_; }
  frame::Stage stage() const;
  // `promise` with this node's cluster in it. Save it before anything of that cluster reaches the log.
  log::Promise stamp(log::Promise promise) const;

  // False for a stranger's message, which must change nothing. An empty node becomes a member here.
  bool admits(Instant now, const frame::Message& message);
  // Whether a stranger's report may be listed while there is no primary: it may yet be of this cluster.
  bool may_list(const frame::Message& message) const;

  // What voters that have no cluster yet judge this one by. Empty for a member.
  log::History lineage() const;
  bool may_stand(Instant now) const;
  void on_standing();
  void on_granted(const frame::Message& request);
  void on_joined();
  // For a voter that started empty, on every turn until its tenure is witnessed.
  void seek_tenure();
  // For any voter, before it saves its promise.
  void seek_pardon();

  // What is wrong, and what an operator can do about it.
  std::vector<std::string> warnings(Instant now, bool hears_primary) const;
  // Logs those that are new. Call it for each message that is ignored.
  void report(Instant now, bool hears_primary);

 private:
  // A cluster whose voters it heard while it was empty.
  struct Offer {
    std::bitset<kVoters> voters;
    bool has_primary = false;
    Instant heard;
  };

  void note_founder(Instant now, const frame::Message& message);
  // The voters that keep a new cluster from being founded, since they have no folder from `init`.
  std::vector<NodeId> uninitialised(Instant now) const;
  void note_offer(Instant now, const frame::Message& message);
  // The clusters that it must choose among.
  std::vector<ClusterId> offers(Instant now) const;
  // By a primary or a candidate that is not known to be of its cluster.
  void on_called(Instant now);
  bool fits_prefix(ClusterId cluster) const;
  // Empty unless it is a member of a cluster that an empty node with its settings would not join.
  std::optional<std::string> prefix_warning() const;
  bool is_free_to_choose(Instant now, ClusterId cluster) const;
  // It has voted for a restore whose record its log lacks. That log may be any part of the old cluster's, or
  // all of it, since a snapshot ends before that record, and a follower drops its own for the winner's.
  bool awaits_restore() const;
  bool may_vote_for(Instant now, const frame::Message& message) const;
  bool adopts(Instant now, ClusterId cluster);
  // For a primary of another cluster.
  void note_rival(Instant now, ClusterId cluster);
  void announce();
  void settle(ClusterId cluster, bool is_member);

  Context& context_;
  ClusterId cluster_;
  bool is_member_;
  const bool was_founded_;
  Position restore_at_;  // As in log::Promise.
  // It became a member with no log on its disk, so until it joins its folder is as good as an empty one,
  // whatever made it.
  bool is_newcomer_ = false;
  Instant listens_until_;
  Instant called_ = Instant::min();
  std::map<ClusterId, Offer> offers_;
  // Until it is a member: when each voter was last heard, and in what stage, and when any showed a log.
  std::map<NodeId, std::pair<Instant, frame::Stage>> founders_;
  Instant heard_log_ = Instant::min();
  Strangers strangers_;
  std::vector<std::string> reported_;
  Instant next_report_{};
};

}  // namespace tidecast::replication
