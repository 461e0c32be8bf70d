// What an operator should conclude from a survey.
#pragma once

#include "status/survey.hpp"

namespace tidecast::status {

// The node that most of the primary's repairs were for, if there is one.
const NodeStatus* repair_culprit(const Survey& survey);

// Whole sentences, the gravest first.
std::vector<std::string> warnings(const Survey& survey);

struct Verdict {
  bool allowed = false;
  std::string reason;
};

// Whether the cluster keeps taking writes without `node`, and can take it back. Only voters heard within
// `recently` count.
Verdict judge_stop(const Survey& survey, NodeId node, Duration recently);

// The same for a running cluster. It waits for reports made after the call began, so that a voter that has
// only just stopped does not count.
Verdict can_stop(const std::string& server, const client::Access& access, NodeId node);

}  // namespace tidecast::status
