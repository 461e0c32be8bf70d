#include "sim/pool.hpp"

namespace tidecast::sim {

Pool::Pool(Cluster& cluster) : cluster_(cluster), end_(cluster.world.now() + cluster.scenario.faults_end) {
  tick();
}

void Pool::tick() {
  World& world = cluster_.world;
  if (world.now() >= end_) return;
  world.after(world.dice.between(1us, cluster_.scenario.timers.election / 2), [this] { tick(); });
  for (const Machine& machine : cluster_.machines) {
    if (!machine.process || machine.node >= kVoters) continue;
    auto& open = connections_[machine.process];
    Batch::Connection& connection = open[world.dice.below(open.size())];
    if (!connection || connection->severed) {
      machine.process->accept(connection = std::make_shared<writes::Origin>());
    } else if (machine.process->peer().takes_writes() && connection->waiting == 0) {
      const auto batch = Batch::alone(draw_write(connection->caller), cluster_.oracle.newest(), connection);
      for (auto more = world.dice.below(3); more > 0; --more)
        batch->writes.emplace_back(draw_write(connection->caller)).encode(batch->requests);
      machine.process->submit(batch);
    }
  }
}

// Every request has the same clauses, since the model does not compare those of a repeat.
Write Pool::draw_write(const writes::Caller& caller) {
  Dice& dice = cluster_.world.dice;
  if (dice.chance(0.15)) return {.client = kReused, .forgetter = caller.id};
  const std::uint64_t last = dice.chance(0.2) ? 0 : cluster_.oracle.newest().last_requests[kReused];
  return {kReused, last + 1 + dice.below(2), {{writes::Verb::add, 0, {.number = 1}}}};
}

}  // namespace tidecast::sim
