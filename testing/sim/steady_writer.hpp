#pragma once

#include "sim/trial.hpp"

namespace tidecast::sim {

// One connection that owes writes at a steady rate, whether or not it may send them.
class SteadyWriter {
 public:
  struct Load {
    double bytes_per_second;
    std::uint32_t value_bytes;
    Duration tick;  // Between its looks at the connection, and at the nodes.
  };
  SteadyWriter(Cluster& cluster, const Load& load)
      : cluster_(cluster), load_(load), start_(cluster.world.now()) {}

  // Bytes of values that its schedule has reached, that were acknowledged, and that are overdue.
  double due() const { return load_.bytes_per_second * to_seconds(cluster_.world.now() - start_); }
  double written() const { return static_cast<double>(answered_ * load_.value_bytes); }
  double owed() const { return due() - written(); }

  // Runs the world. Returns the share of the nodes watched that refused reads meanwhile.
  double write_for(Duration length, const fault::NodeSet& watched = fault::everyone());

 private:
  void send();

  Cluster& cluster_;
  const Load load_;
  const Instant start_;
  const Batch::Connection connection_ = std::make_shared<writes::Origin>();
  std::deque<std::shared_ptr<Batch>> sent_;
  std::uint64_t answered_ = 0;
};

}  // namespace tidecast::sim
