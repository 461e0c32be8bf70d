#pragma once

#include <optional>
#include <vector>

#include "base/types.hpp"
#include "flow/constants.hpp"
#include "flow/messages.hpp"

namespace tidecast::flow {

struct Late {
  double capacity;
  Duration wait;
  bool is_new;  // It was reported in the last round.
};

// What the replicas say, with each counted once. "Many" are more than the tolerated few.
struct Summary {
  std::vector<Late> late;  // In rising order of capacity.
  // The most that the tolerated few and one more can take: of those that are late, and of all that are busy.
  std::optional<double> late_capacity, busy_capacity;
  bool many_are_behind = false;
  Duration gap{};  // That many asked for in the last round.
};

// The reports of the last few rounds. Their cost is in proportion to their number, not to that of the nodes.
class Reports {
 public:
  void add(NodeId node, const Report& report) { entries_.push_back({node, 0, report}); }
  // Valid until the next call.
  const Summary& end_round(std::size_t plain_replicas);

 private:
  struct Entry {
    NodeId node;
    int age;  // In rounds.
    Report report;
  };

  void keep_newest_of_each_node();

  std::vector<Entry> entries_;  // In order of arrival.
  std::vector<Duration> gaps_;
  std::vector<double> capacities_;
  Summary summary_;
};

}  // namespace tidecast::flow
