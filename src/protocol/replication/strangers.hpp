#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "frame/header.hpp"
#include "replication/timers.hpp"

namespace tidecast::replication {

// The nodes that hold this cluster's key and do not belong to it, for the log and for `status`.
class Strangers {
 public:
  explicit Strangers(const Timers& timers) : timers_(timers) {}

  void hear(Instant now, const frame::Affiliation& affiliation, NodeId node, bool is_primary);
  // Another voter that is a member of this node's own cluster.
  void hear_member(Instant now, NodeId voter) { members_.at(voter) = now; }
  // Whether describe() tells of another one, or has other advice, since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

  struct Listener {
    frame::Affiliation affiliation;
    bool is_voter;
    bool hears_primary;
    std::string_view cluster_prefix;
  };
  // One sentence for each group of them, with advice. A voter is told to give its folder up only for a
  // cluster that is known to hold all of its own acknowledged writes without it.
  std::vector<std::string> describe(Instant now, const Listener& listener) const;

 private:
  struct Heard {
    Instant first, last;
    bool is_primary = false;
    bool is_lasting = false;  // So not the late frames of an election that made it a member.
  };

  bool is_recent(Instant now, Instant heard) const;
  // With this node, which is then a member too.
  bool hears_majority(Instant now) const;

  const Timers& timers_;
  std::map<frame::Affiliation, std::map<NodeId, Heard>> groups_;
  std::array<std::optional<Instant>, kVoters> members_;
  bool has_news_ = false, had_majority_ = false;
};

}  // namespace tidecast::replication
