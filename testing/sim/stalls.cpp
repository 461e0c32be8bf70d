#include "sim/stalls.hpp"

#include "sim/process.hpp"

namespace tidecast::sim {

void plan_stalls(Cluster& cluster) {
  using enum Process::Helper;
  World& world = cluster.world;
  const Duration election = cluster.scenario.timers.election;
  world.after(world.dice.between(Duration{}, 6 * election), [&cluster, &world, election] {
    const Duration left = Instant{cluster.scenario.faults_end} - world.now();
    if (left <= Duration{}) return;
    constexpr std::array kHelpers{applier, applier, idle_applier, sequencer};
    const Process::Helper helper = world.dice.pick(kHelpers);
    Process* const any = cluster.machines[world.dice.below(cluster.machines.size())].process;
    if (Process* const victim = helper == sequencer ? cluster.primary() : any)
      victim->stall(helper, std::min(world.dice.spread(election / 4, 60 * election), left));
    plan_stalls(cluster);
  });
}

}  // namespace tidecast::sim
