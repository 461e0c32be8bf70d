#pragma once

#include <map>
#include <set>

#include "status/survey.hpp"

namespace tidecast::status {

// Decides whether a cluster may start again from one voter's folder. Every other node must be heard, be read
// from its folder or be declared lost, and none may hold more. So a needless loss takes a false declaration.
class RollCall {
 public:
  // A cluster of zero is not known, and passes for any.
  RollCall(NodeId survivor, ClusterId cluster, Held held, Tenure tenure);

  // The voters are expected from the start.
  void expect(const std::vector<NodeId>& replicas) { expected_.insert(replicas.begin(), replicas.end()); }
  // A voter's earlier folders are no account of it.
  void expect(const Tenures& newest);
  // These two throw if it is of another cluster, and the second if it shows a primary.
  void add_folder(NodeId voter, ClusterId cluster, Held held, Tenure tenure);
  void add_running(const Survey& survey);
  // It still counts if it is heard.
  void add_lost(NodeId node) { add(node, {}, kNewcomer); }

  // Throws, and says what to do instead.
  void expect_none_with_more() const;

 private:
  void add(NodeId node, Held held, Tenure tenure);
  void expect_ours(NodeId node, ClusterId cluster) const;
  void add_seen(NodeId node, Held held, Tenure tenure);

  ClusterId cluster_;
  Held held_;
  std::set<NodeId> expected_;
  std::set<NodeId> blank_;  // Voters that were seen with nothing. Their real folders may be elsewhere.
  std::map<NodeId, Held> found_;
  Tenures expected_tenures_{}, found_tenures_{};
};

}  // namespace tidecast::status
