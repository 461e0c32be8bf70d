#pragma once

#include <bitset>
#include <vector>

#include "base/types.hpp"
#include "flow/constants.hpp"
#include "flow/messages.hpp"

namespace tidecast::flow {

// Of a follower that uses much of its capacity.
struct Load {
  NodeId node;
  double capacity;  // In bytes of log a second.
  Duration wait;
  bool is_far_behind;
  double link;  // Likewise. Zero unless it has been full.
  bool is_returning;

  static Load of(NodeId node, const Report& report) {
    return {node,
            static_cast<double>(report.capacity),
            report.wait_us * 1us,
            report.is_far_behind != 0,
            1e3 * report.link_kb,
            report.is_returning != 0};
  }
};

struct Laggard {
  NodeId node;
  Backlog backlog;
};

// What the followers say, with each counted once. "Many" are more than the tolerated few.
struct Summary {
  std::vector<Load> loads;
  std::vector<Laggard> laggards;
  std::bitset<kMaxNodes> behind;  // The plain replicas that are far behind.
  bool many_are_behind = false, many_fetch = false, many_are_returning = false, many_drop_frames = false;
  Duration gap{};  // That many asked for in the last cycle.
};

// The reports of the last cycle and a few rounds more. Their cost is in proportion to their number, not to
// that of the nodes.
class Reports {
 public:
  void add(NodeId node, const Report& report) { entries_.push_back({node, 0, report}); }
  // Valid until the next call.
  Summary& end_round(std::size_t plain_replicas, int rounds_in_cycle);

 private:
  struct Entry {
    NodeId node;
    int age;  // In rounds.
    Report report;
  };

  void keep_newest_of_each_node(int rounds_held);

  std::vector<Entry> entries_;  // In order of arrival.
  std::vector<Duration> gaps_;
  Summary summary_;
};

}  // namespace tidecast::flow
