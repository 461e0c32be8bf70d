#include "sim/scenario.hpp"

#include <algorithm>

namespace tidecast::sim {
namespace {

// The slow timers are far closer to the heartbeat than the defaults, so that a short run meets them all.
replication::Timers draw_timers(Dice& dice) {
  replication::Timers timers;
  timers.heartbeat = dice.between(150us, 300us);
  timers.staleness = dice.between(4 * timers.heartbeat, 1500us);
  timers.frame_gap = dice.spread(10us, 100us);
  timers.batch_wait = timers.frame_gap + dice.spread(20us, 100us);
  timers.repair_holdoff = dice.between(300us, 600us);
  timers.repair_retry = dice.between(300us, 600us);
  timers.election = dice.between(6 * timers.heartbeat, 10 * timers.heartbeat);
  timers.failover = dice.chance(0.5) ? timers.election : dice.between(5 * timers.heartbeat, timers.election);
  timers.confirm_reads = timers.staleness.count() % 8 == 0;
  timers.probe = dice.spread(timers.election, 8 * timers.election);
  timers.sync_overdue = dice.between(2 * timers.election, 8 * timers.election);
  timers.transfer_idle = dice.between(4 * timers.election, 12 * timers.election);
  return timers;
}

// Faults that together reach states which an even mix seldom does.
std::vector<Event> draw_theme(Dice& dice) {
  using enum Event;
  const std::vector<std::vector<Event>> themes{
      {tangle, tangle, pause, handover},
      {slow_disk, narrow_path, lossy_sender, unheard_by_replicas, handover, kill},
      {slow_nodes, slow_nodes, loss, burst, pause},
      {held_clock, clock_jump, clock_drift, delay, delay, pause, partition},
      {tangle, tangle, partition, old_disk, empty_disk, kill},
      {upgrade, voters_power_cut, fresh_disk, restored_disk, foreign_disk, old_disk, tangle, kill},
      {clean_stop, clean_stop, voters_power_cut, old_disk, empty_disk, partition, stalled_transfer, bit_flip},
      {tangle, twin, twin, pause, hung_disk, partition},
      {voters_power_cut, kill_several, hung_disk, hung_disk, old_disk, empty_disk, partition},
      {lost_files, lost_files, hung_disk, partition, handover, voters_power_cut, bit_flip},
      {bit_flip, stray_write, partition, hung_disk, kill, stalled_transfer, broken_transfer}};
  return dice.pick(themes);
}

void draw_faults(Dice& dice, Scenario& scenario) {
  const Duration election = scenario.timers.election;
  scenario.faults_start = dice.chance(0.1) ? Duration{} : 4 * election;
  scenario.faults_end = scenario.faults_start + dice.spread(20 * election, 80 * election);
  scenario.fault_gap = dice.spread(election / 2, 8 * election);
  scenario.longest_fault = dice.spread(election, 32 * election);

  if (dice.chance(0.4)) {
    scenario.faults = draw_theme(dice);
    scenario.fault_gap = dice.spread(election / 2, 3 * election);
    scenario.longest_fault = dice.spread(4 * election, 32 * election);
  }
  const double share = 0.1 + 0.5 * dice.fraction();
  while (scenario.faults.empty()) {
    for (std::size_t fault = 0; fault < kFaults; fault++) {
      if (dice.chance(share))
        scenario.faults.insert(scenario.faults.end(), dice.spread(1, 8), static_cast<Event>(fault));
    }
  }
  // Enough epochs to overflow a history.
  if (dice.chance(0.03)) {
    scenario.faults.insert(scenario.faults.end(), 8 * scenario.faults.size(), Event::handover);
    scenario.fault_gap = election / 4;
    scenario.longest_fault = 64 * election;
  }
  for (double& chance : scenario.aim_chance) chance = dice.chance(0.3) ? 0.7 * dice.fraction() : 0;
}

}  // namespace

Scenario Scenario::draw(Dice& dice, std::optional<NodeId> replicas) {
  Scenario scenario;
  // Large clusters take long to run, so few are drawn.
  scenario.nodes = 1 + replicas.value_or(dice.chance(0.08) ? dice.between(8, 64) : dice.between(4, 7));
  scenario.frame_cost = dice.spread(100ns, 2us);
  scenario.apply_cost = dice.spread(500ns, 10us);
  scenario.timers = draw_timers(dice);
  scenario.mtu = dice.chance(0.8) ? 1400 : 9000;
  scenario.ring_bytes = 16384 << dice.below(3);
  scenario.receive_frames = dice.spread(16, 1024);
  scenario.latency = dice.spread(1us, 50us);
  scenario.sync = dice.spread(20us, scenario.timers.election / 4);
  scenario.transfer_step = dice.spread(20us, scenario.timers.election / 2);
  scenario.checkpoint_after = dice.spread(8192, 512 * 1024);
  scenario.retain_log = dice.spread(1024, 128 * 1024);
  scenario.history_bytes = scenario.retain_log;
  scenario.send_gap = dice.spread(200us, 2ms);
  scenario.largest_value = dice.spread(64, 3000);
  scenario.doomed_share = dice.chance(0.2) ? 0.9 : 0;
  scenario.lull_chance = dice.chance(0.3) ? 0.05 : 0;
  draw_faults(dice, scenario);
  scenario.sequencers.threads = dice.chance(0.5) ? 1 : 0;
  // Sealing makes a run slower, and a large one most.
  if (scenario.nodes <= 16 && dice.chance(0.2)) scenario.latency_b = dice.spread(1us, 50us);
  if (scenario.faults_start == Duration{} && dice.chance(0.5)) {
    for (NodeId node = 0; node < scenario.nodes; node++) scenario.doubled[node] = dice.chance(0.5);
  }
  if (scenario.sequencers.threads > 0)
    scenario.sequencers = {.threads = std::array{1U, 2U, 3U, 6U}[dice.below(4)],
                           .least_slots = dice.below(2)};
  if (dice.chance(0.5)) scenario.most_appliers = 4;
  if (scenario.sequencers.threads > 1) scenario.shard_steps = dice.between(1, 3);
  scenario.appliers_come_and_go = scenario.most_appliers > 0 && dice.chance(0.5);
  return scenario;
}

void Scenario::shorten_history(Dice& dice, std::size_t length) {
  history_length = length;
  if (dice.chance(0.5)) return;
  stifle_chance = 0.5 + 0.5 * dice.fraction();
  faults_end *= 4;
  longest_fault = dice.spread(16 * timers.election, 128 * timers.election);
  fault_gap = dice.spread(longest_fault / 16, longest_fault / 2);
  if (dice.chance(0.5)) faults = {Event::partition, Event::partition, Event::tangle, Event::pause};
}

std::string Scenario::describe() const {
  std::vector<std::string_view> names(faults.size());
  std::ranges::transform(faults, names.begin(), name);
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return fmt::format(
      "{} nodes{}, buffer {} bytes; in microseconds: heartbeat {}, staleness {}, election {}, probe {}, "
      "latency {}, sync {}; faults: {}",
      nodes, latency_b ? " on two networks" : "", ring_bytes, timers.heartbeat / 1us, timers.staleness / 1us,
      timers.election / 1us, timers.probe / 1us, latency / 1us, sync / 1us, fmt::join(names, " "));
}

}  // namespace tidecast::sim
