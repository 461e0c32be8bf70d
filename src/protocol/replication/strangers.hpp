#pragma once

#include <map>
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
  // Whether one has been added to what describe() tells since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

  struct Listener {
    frame::Affiliation affiliation;
    bool is_voter;
    bool hears_primary;
  };
  // One sentence for each group of them, with advice.
  std::vector<std::string> describe(Instant now, const Listener& listener) const;

 private:
  struct Heard {
    Instant first, last;
    bool is_primary = false;
    bool is_lasting = false;  // So not the late frames of an election that made it a member.
  };

  bool is_recent(Instant now, const Heard& heard) const;

  const Timers& timers_;
  std::map<frame::Affiliation, std::map<NodeId, Heard>> groups_;
  bool has_news_ = false;
};

}  // namespace tidecast::replication
