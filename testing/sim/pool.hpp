#pragma once

#include "sim/cluster.hpp"

namespace tidecast::sim {

// Keeps connections open to every voter, and claims, uses and forgets one name through any of them, until the
// faults end. Many of its requests are late copies, under a claim that has been forgotten.
class Pool {
 public:
  explicit Pool(Cluster& cluster);
  Pool(const Pool&) = delete;

 private:
  void tick();
  Write draw_write();

  Cluster& cluster_;
  const Instant end_;
  std::vector<std::uint64_t> claims_;  // That it has seen.
  std::map<const Process*, std::array<Batch::Connection, 3>> connections_;
};

}  // namespace tidecast::sim
