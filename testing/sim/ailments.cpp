#include "sim/ailments.hpp"

#include <cmath>

#include "health/constants.hpp"

namespace tidecast::sim {

std::optional<Affliction> afflict(Cluster& cluster, Event ailment, Process& process, Duration length) {
  const Scenario& scenario = cluster.scenario;
  Dice& dice = cluster.world.dice;
  const fault::NodeSet victim = fault::NodeSet().set(process.node);
  fault::Rule rule{.from = victim};
  if (ailment == Event::slow_disk) {
    // Well beyond the slowest sync of a sound disk.
    const Duration least = 8 * scenario.sync + 4 * scenario.timers.beacon();
    if (!process.drive()) return std::nullopt;
    process.drive()->slow_until(cluster.world.now() + length, dice.spread(least, 4 * least));
    return Affliction{};
  }
  if (ailment == Event::short_of_cpu) {
    Machine& machine = process.machine();
    machine.shares_core_until = cluster.world.now() + length;
    machine.slice = dice.between(2 * scenario.timers.staleness, 3 * scenario.timers.staleness);
    return Affliction{};
  }
  if (ailment == Event::narrow_path) {
    // What it sends, what it receives, or the whole switch.
    if (dice.chance(0.5)) std::swap(rule.from, rule.to);
    if (dice.chance(0.3)) rule.from = rule.to = fault::everyone();
    rule.mtu = dice.spread(health::kBaseMtu, 9000);
    if (rule.mtu >= scenario.mtu) return std::nullopt;
  } else if (ailment == Event::lossy_sender) {
    rule.drop = 0.15 + 0.4 * dice.fraction();
  } else if (ailment == Event::lossy_receiver) {
    std::swap(rule.from, rule.to);
    rule.drop = 0.65 + 0.3 * dice.fraction();
  } else {
    if (process.node >= kVoters || scenario.nodes == kVoters) return std::nullopt;
    rule.to = ~fault::voters();
    rule.drop = 1;
    if (ailment == Event::deaf_to_replicas) std::swap(rule.from, rule.to);
  }
  const Affliction affliction{.starves_node = ailment == Event::lossy_receiver && rule.drop > 0.9};
  // A frame is lost only if both its copies are.
  if (scenario.latency_b && rule.drop) rule.drop = std::sqrt(*rule.drop);
  cluster.network.impose(rule, length);
  return affliction;
}

fault::Rule stifling(NodeId voter) {
  constexpr std::size_t kOpeningFrame =
      sizeof(frame::Header) + sizeof(replication::Marks) + log::kOpeningBytes;
  return {.from = fault::NodeSet().set(voter), .mtu = kOpeningFrame - frame::kEthernetHeaderBytes - 1};
}

}  // namespace tidecast::sim
