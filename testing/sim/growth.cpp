#include "sim/growth.hpp"

namespace tidecast::sim {
namespace {

// That the operator goes on without the nodes which have not restarted yet.
constexpr double kOverrideChance = 0.2;

// True once it is acknowledged.
bool ask_for(Cluster& cluster, Process& primary, std::uint64_t capacity) try {
  replication::Rise rise{capacity};
  if (cluster.world.dice.chance(kOverrideChance)) {
    for (const Machine& machine : cluster.machines) {
      if (!machine.process || machine.process->table().capacity() < capacity)
        rise.without.insert(machine.node);
    }
  }
  return primary.raise_capacity(rise);
} catch (const Error&) {
  return false;
}

void attend(Cluster& cluster) {
  const Scenario& scenario = cluster.scenario;
  if (cluster.world.now() >= Instant(scenario.faults_end)) return;
  if (Process* primary = cluster.primary()) {
    if (!cluster.doubled.all() && ask_for(cluster, *primary, scenario.capacity)) cluster.doubled.set();
    if (cluster.doubled.all() && ask_for(cluster, *primary, 2 * scenario.capacity))
      return cluster.world.count(Event::capacity_raised);
  }
  cluster.world.after(scenario.timers.election, [&cluster] { attend(cluster); });
}

}  // namespace

void plan_growth(Cluster& cluster) {
  if (cluster.scenario.faults.empty()) return;
  cluster.world.at(Instant(cluster.scenario.faults_end / 2), [&cluster] { attend(cluster); });
}

}  // namespace tidecast::sim
