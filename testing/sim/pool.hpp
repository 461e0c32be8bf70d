#pragma once

#include "sim/cluster.hpp"

namespace tidecast::sim {

// Keeps connections open to every voter, and uses and forgets one bare name through any of them, until the
// faults end. So many of its requests could be late copies. The desk checks which are turned away.
class Pool {
 public:
  explicit Pool(Cluster& cluster);
  Pool(const Pool&) = delete;

 private:
  void tick();
  Write draw_write(const writes::Caller& caller);

  Cluster& cluster_;
  const Instant end_;
  std::map<const Process*, std::array<Batch::Connection, 3>> connections_;
};

}  // namespace tidecast::sim
