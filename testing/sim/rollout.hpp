#pragma once

#include <map>

#include "sim/cluster.hpp"

namespace tidecast::sim {

// Plays an operator who moves machines between this release and a next one, and keeps trying to finish the
// upgrade. It also checks the gate. The two releases differ only in the newest format that they run.
class Rollout {
 public:
  static Format next() { return kNewestFormat + 1; }

  explicit Rollout(Cluster& cluster);
  // Until the faults end.
  void play();
  // True once the primary says that it is done.
  bool try_finish(const std::set<NodeId>& without = {});

  void after_turn(Process& process);
  // Its process has met a log or a folder that its release cannot read. It gets the next one.
  void on_refusal(Machine& machine);
  // The same a while after a frame.
  void on_deaf(Process& process);
  // From now on the operator does not look at `status`, so a node stays deaf to later frames.
  void look_away() { is_looking_ = false; }

 private:
  void move_one();

  Cluster& cluster_;
  World& world_;
  std::map<std::uint64_t, Format> releases_;  // By incarnation.
  bool is_logged_ = false;                    // Some primary has logged that the next format is needed.
  std::optional<Epoch> used_in_;              // The newest epoch that had begun when a node first used it.
  bool is_looking_ = true;
};

}  // namespace tidecast::sim
