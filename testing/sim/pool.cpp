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
      connection = std::make_shared<writes::Origin>();
    } else if (machine.process->peer().takes_writes() && connection->waiting == 0) {
      const auto batch = Batch::alone(draw_write(), cluster_.oracle.newest(), connection);
      for (auto more = world.dice.below(3); more > 0; --more)
        batch->writes.emplace_back(draw_write()).encode(batch->requests);
      machine.process->submit(batch);
    }
  }
}

// Every request has the same clauses, since the model does not compare those of a repeat.
Write Pool::draw_write() {
  Dice& dice = cluster_.world.dice;
  const std::uint64_t held = cluster_.oracle.newest().reused_claim;
  if (held != 0 && (claims_.empty() || claims_.back() != held)) claims_.push_back(held);
  if (claims_.empty() || (held == 0 && dice.chance(0.5))) return {.client = kReused, .is_claim = true};
  if (dice.chance(0.15)) return {.client = kReused, .is_forget = true};
  const std::uint64_t claim = dice.chance(0.2) ? claims_[dice.below(claims_.size())] : claims_.back();
  const std::uint64_t last = dice.chance(0.2) ? 0 : cluster_.oracle.newest().last_requests[kReused];
  return {kReused, last + 1 + dice.below(2), {{writes::Verb::add, 0, {.number = 1}}}, claim};
}

}  // namespace tidecast::sim
