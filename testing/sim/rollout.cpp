#include "sim/rollout.hpp"

namespace tidecast::sim {
namespace {

constexpr std::string_view kGate = "the format gate";

}  // namespace

Rollout::Rollout(Cluster& cluster) : cluster_(cluster), world_(cluster.world) { cluster.rollout = this; }

void Rollout::play() {
  const Duration election = cluster_.scenario.timers.election;
  if (world_.now() + 4 * cluster_.scenario.timers.probe >= Instant(cluster_.scenario.faults_end)) return;
  world_.after(world_.dice.spread(election / 8, 2 * election), [this] {
    move_one();
    play();
  });
}

void Rollout::move_one() {
  Dice& dice = world_.dice;
  Machine& machine = dice.pick(cluster_.machines);
  const Format release = dice.chance(0.1) ? kNewestFormat : next();
  // Otherwise the package waits for the next fault. Whole clusters then change at once, even as they are
  // founded.
  if (dice.chance(0.03)) {
    for (Machine& each : cluster_.machines) each.release = next();
  }
  machine.release = release;
  if (machine.process && machine.process->release != release && !machine.is_corrupt && !machine.is_stranger) {
    world_.count(release == next() ? Event::rolled_forward : Event::rolled_back);
    cluster_.stop(machine, dice.spread(10us, cluster_.scenario.timers.election));
  }

  std::set<NodeId> without;
  for (NodeId node = kVoters; node < cluster_.scenario.nodes && dice.chance(0.8); node++)
    without.insert(node);
  try_finish(without);
}

bool Rollout::try_finish(const std::set<NodeId>& without) try {
  Process* const primary = cluster_.primary();
  if (!primary || primary->is_paused()) return false;
  primary->wake(world_.now());
  const Instant now = primary->clock().now();
  return primary->peer().finish_upgrade(now, {next(), without, now - cluster_.scenario.timers.report_life()});
} catch (const Error&) {
  return false;
}

void Rollout::after_turn(Process& process) {
  const replication::Peer& peer = process.peer();
  const log::Point& end = peer.log().end();
  releases_[process.incarnation.low] = process.release;
  if (std::max(end.gate.needed, peer.format()) > process.release)
    violate(kGate, "node {} has taken a format that its release lacks", process.node);
  if (end.gate.needed == next() && !std::exchange(is_logged_, true)) {
    world_.count(Event::format_needed);
    const bool has_had_no_write = end.latest_unix_ns == 0;
    for (const Incarnation& voter : end.roster) {
      if (!has_had_no_write && releases_[voter.low] != next())
        violate(kGate, "node {} has raised the format beside a voter of the earlier release", process.node);
    }
  }
  if (peer.format() == next() && !used_in_) {
    world_.count(Event::format_raised);
    used_in_ = cluster_.oracle.newest_epoch();
  }
  if (used_in_ && peer.is_primary() && peer.epoch() > *used_in_ && end.gate.needed < next())
    violate(kGate, "node {} leads a log that needs no format which is in use", process.node);
}

void Rollout::on_refusal(Machine& machine) {
  if (Process* const primary = cluster_.primary()) after_turn(*primary);
  if (!is_logged_) violate(kGate, "node {} met the next format before any upgrade", machine.node);
  world_.note("node {}: needs the next release", machine.node);
  world_.count(Event::release_refused);
  machine.release = next();
}

void Rollout::on_deaf(Process& process) {
  if (!is_looking_) return;
  on_refusal(process.machine());
  const Duration election = cluster_.scenario.timers.election;
  world_.after(world_.dice.spread(election, 20 * election), [this, &process] {
    if (process.is_alive()) cluster_.kill(process.machine(), 100us);
  });
}

}  // namespace tidecast::sim
