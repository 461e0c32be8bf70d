#pragma once

#include <optional>
#include <vector>

#include "flow/reports.hpp"

namespace tidecast::flow {

// Stands in for plain replicas that have stopped while links were full. Their silence says nothing of those
// links. If it freed the writers, the replicas would come back to far more log than their links can carry,
// and the few that ran on would be overrun meanwhile.
class Absence {
 public:
  explicit Absence(const Timing& timing) : timing_(timing) {}

  void on_heard(Instant now, NodeId node, Duration period);
  // Adds a load for each, unless the others can set the pace. `link` is the figure that full links have had.
  void end_round(Instant now, std::optional<double> link, std::size_t plain_replicas,
                 std::vector<Load>& loads);

 private:
  struct Replica {
    Instant heard{}, due{};
    double link = 0;  // When it was last heard. Zero unless links were full.
  };

  const Timing timing_;
  std::vector<Replica> replicas_;  // By node.
  double link_ = 0;                // As of the last round.
  Instant remembers_until_{};
};

}  // namespace tidecast::flow
