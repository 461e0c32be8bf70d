#include "sim/declarer.hpp"

namespace tidecast::sim {

Declarer::Declarer(Cluster& cluster)
    : cluster_(cluster), end_(cluster.world.now() + cluster.scenario.faults_end) {
  tick();
}

// The model has few keys, so its batches need a lower threshold than a real node's.
void Declarer::adapt(Dice& dice, Scenario& scenario) {
  scenario.sequencers = {.threads = std::array{2U, 3U, 6U}[dice.below(3)], .least_slots = 4};
  scenario.shard_steps = dice.between(1, 3);
}

void Declarer::tick() {
  World& world = cluster_.world;
  if (world.now() >= end_) return;
  world.after(world.dice.between(1us, 2 * cluster_.scenario.timers.election), [this] { tick(); });
  for (const Machine& machine : cluster_.machines) {
    if (machine.process && machine.process->peer().takes_writes()) send_burst(*machine.process);
  }
}

void Declarer::send_burst(Process& primary) {
  Dice& dice = cluster_.world.dice;
  const Version& newest = cluster_.oracle.newest();
  const std::size_t wide = dice.between(8, 16);
  for (std::size_t batch = 0; batch < wide + 16; ++batch) {
    Write write;
    if (dice.chance(batch < wide ? 0.1 : 0.4)) {
      write.purpose = dice.chance(0.5) ? writes::Purpose::question : writes::Purpose::declaration;
      write.layouts = dice.chance(0.5) ? newest.layouts : dice.below(kLayoutLists);
    } else {
      write = draw_sums(batch < wide ? kKeys.size() : 1);
    }
    primary.submit(Batch::alone(write, newest));
  }
}

Write Declarer::draw_sums(std::size_t keys) {
  Dice& dice = cluster_.world.dice;
  const Version& newest = cluster_.oracle.newest();
  Write write;
  for (std::size_t key = dice.below(kKeys.size()); write.steps.size() < keys;
       key = (key + 1) % kKeys.size()) {
    const writes::Verb verb = newest.values[key].size == 0 ? writes::Verb::put : writes::Verb::add;
    write.steps.push_back(
        {verb,
         static_cast<std::uint8_t>(key),
         {.number = static_cast<std::int64_t>(dice.between(1, 9)), .size = 16, .fill = 'a'}});
  }
  return write;
}

}  // namespace tidecast::sim
