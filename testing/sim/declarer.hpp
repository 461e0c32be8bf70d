#pragma once

#include "sim/cluster.hpp"

namespace tidecast::sim {

// A client that changes the layouts and asks about them, in the midst of bursts of sums. Its batches grow and
// shrink, so that a crew keeps sharing the table out and gathering it.
class Declarer {
 public:
  explicit Declarer(Cluster& cluster);
  Declarer(const Declarer&) = delete;

  static void adapt(Dice& dice, Scenario& scenario);

 private:
  void tick();
  void send_burst(Process& primary);
  Write draw_sums(std::size_t keys);

  Cluster& cluster_;
  const Instant end_;
};

}  // namespace tidecast::sim
