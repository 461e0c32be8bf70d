// Whether the cluster keeps taking writes without a node, and can take it back.
#pragma once

#include "status/view.hpp"

namespace tidecast::status {

struct Verdict {
  bool allowed = false;
  std::string reason;
};

// From two surveys, `between` apart. A voter counts only if it reported in that time, served reads in one of
// them, and has applied by the second all that the primary had in the first.
Verdict judge_stop(const Survey& first, const Survey& second, NodeId node, Duration between);

// The same for a running cluster. After a yes for one voter, every other gets a no until that one has
// stopped, or half a minute has passed.
Verdict can_stop(const Servers& servers, NodeId node);

}  // namespace tidecast::status
