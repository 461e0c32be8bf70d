#include "sim/clock_faults.hpp"

#include "sim/cluster.hpp"

namespace tidecast::sim {

bool ClockFaults::hold(Process& process, Duration length, bool shows) {
  if (process.is_paused()) return false;
  World& world = cluster_.world;
  const Instant held = process.clock().now();
  if (shows) {
    windows_.try_emplace(process.node);
  } else {
    open_window(process, false, length);
  }
  // The clock is put back just before the process runs again.
  world.after(length, [&process, held, shows] {
    if (!process.is_alive() || process.last_turn() > held) return;
    process.clock().step(held - process.clock().now());
    process.clock().hold_marker += shows;
  });
  process.pause_until(world.now() + length + 1ns);
  return true;
}

void ClockFaults::jump(Process& process, Duration by) {
  open_window(process, by > 0s && process.peer().is_primary(), std::max(-by, Duration{}));
  process.clock().step(by);
  process.wake(cluster_.world.now());
}

void ClockFaults::drift(Process& process, std::int64_t millionths, Duration length) {
  // A voter may become primary meanwhile.
  open_window(process, millionths > 0 && process.node < kVoters, length);
  process.clock().drift(millionths);
  drifting_.push_back(&process);
  cluster_.world.after(length, [&process] { process.clock().drift(0); });
}

bool ClockFaults::strike(Event fault, Process& process, Duration length) {
  Dice& dice = cluster_.world.dice;
  if (fault == Event::held_clock) {
    if (!hold(process, length, cluster_.scenario.shows_every_hold || length.count() % 2 != 0)) return false;
    // Frames that are as late as the clock hide the hold, which leaves only the bounds' expiry.
    if (dice.chance(0.3)) {
      cluster_.network.impose(fault::Rule{.to = fault::NodeSet().set(process.node), .delay = length},
                              length + 2 * cluster_.scenario.timers.bound_life());
    }
    return true;
  }
  const int sign = dice.chance(0.5) ? 1 : -1;
  if (fault == Event::clock_jump) {
    jump(process, sign * dice.spread(10us, length + 10us));
  } else {
    drift(process, sign * static_cast<std::int64_t>(dice.spread(1000, MachineClock::kMillion / 2)), length);
  }
  return true;
}

void ClockFaults::heal() {
  for (Process* process : std::exchange(drifting_, {})) process->clock().drift(0);
}

// A node is misled by its own clock, and by a primary's that gains on it.
void ClockFaults::open_window(const Process& process, bool misleads_others, Duration length) {
  const replication::Timers& timers = cluster_.scenario.timers;
  const Instant fault_ends = cluster_.world.now() + length;
  const Duration left = timers.bound_reach(cluster_.scenario.nodes - kVoters) + timers.staleness;
  for (NodeId node = 0; node < cluster_.scenario.nodes; node++) {
    Window& window = windows_[node];
    if (node != process.node && !misleads_others) continue;
    window.fault_ends = std::max(window.fault_ends, fault_ends);
    window.ends = window.fault_ends + left + left / freshness::kDriftDivisor;
  }
}

bool ClockFaults::excuses(NodeId node) const {
  const auto window = windows_.find(node);
  return window != windows_.end() && cluster_.world.now() <= window->second.ends;
}

void ClockFaults::on_noticed(NodeId node) {
  if (windows_.empty()) violate(kFreshness, "node {} found fault with sound clocks", node);
  cluster_.world.count(Event::clock_fault_noticed);
  const auto is_this_node = [&](const Machine& each) { return each.node == node; };
  // A twin shares the window, and may have noticed nothing.
  if (std::ranges::count_if(cluster_.machines, is_this_node) > 1) return;
  if (Window& window = windows_[node]; cluster_.world.now() > window.fault_ends) window.ends = Instant::min();
}

}  // namespace tidecast::sim
