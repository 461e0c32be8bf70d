#pragma once

#include <map>

#include "sim/world.hpp"

namespace tidecast::sim {

class Cluster;
class Process;

// Makes clocks misbehave, and knows the window in which docs/design/freshness.md then allows a stale read.
class ClockFaults {
 public:
  explicit ClockFaults(Cluster& cluster) : cluster_(cluster) {}

  // Stops the process and its clock, as a hypervisor does. A hold that shows excuses nothing.
  bool hold(Process& process, Duration length, bool shows = false);
  void jump(Process& process, Duration by);
  void drift(Process& process, std::int64_t millionths, Duration length);
  // Strikes with held_clock, clock_jump or clock_drift. False if it does not apply now.
  bool strike(Event fault, Process& process, Duration length);
  void heal();

  // Whether the node is still within the window of a fault that it has not noticed.
  bool excuses(NodeId node) const;
  // The node has counted a fault.
  void on_noticed(NodeId node);

 private:
  struct Window {
    Instant fault_ends = Instant::min(), ends = Instant::min();
  };

  void open_window(const Process& process, bool misleads_others, Duration length);

  Cluster& cluster_;
  std::map<NodeId, Window> windows_;
  std::vector<Process*> drifting_;
};

}  // namespace tidecast::sim
