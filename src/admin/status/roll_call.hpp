#pragma once

#include <map>
#include <set>

#include "status/survey.hpp"

namespace tidecast::status {

// Decides whether a cluster may start again from one voter's folder. Every other node must be heard, be read
// from its folder or be declared lost, and none may hold more. So a needless loss takes a false declaration.
class RollCall {
 public:
  struct Folder {
    ClusterId cluster;  // Zero is not known, and passes for any.
    Held held;
    Tenure tenure = 0;
    bool is_voters_own = true;  // Otherwise it is compared, but is no account of its voter.
  };

  RollCall(NodeId survivor, const Folder& folder);

  // The voters are expected from the start.
  void expect(const std::vector<NodeId>& replicas) { expected_.insert(replicas.begin(), replicas.end()); }
  // A voter's earlier folders are no account of it.
  void expect(const Tenures& newest);
  // These three throw if it is of another cluster, and the last if it shows a primary.
  void add_folder(NodeId voter, const Folder& folder);
  void add_archive_or_backup(const std::string& path, ClusterId cluster, Held held);
  void add_running(const Survey& survey);
  // It still counts if it is heard.
  void add_lost(NodeId node) { add(node, {}, kNewcomer); }

  // Throws, and says what to do instead.
  void expect_none_with_more() const;

 private:
  void add(NodeId node, Held held, Tenure tenure);
  void expect_ours(const std::string& name, ClusterId cluster);
  void expect_all_accounted_for() const;
  void add_seen(NodeId node, Held held, Tenure tenure, bool is_own);

  ClusterId cluster_;
  Held held_;
  std::set<NodeId> expected_;
  std::set<NodeId> blank_;  // Voters that were seen with nothing. Their real folders may be elsewhere.
  std::set<NodeId> accounted_;
  std::map<NodeId, Held> found_;
  std::map<Held, std::string> files_;
  Tenures expected_tenures_{}, found_tenures_{};
};

}  // namespace tidecast::status
