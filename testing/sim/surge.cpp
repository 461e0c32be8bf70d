#include "sim/surge.hpp"

#include "sim/steady_writer.hpp"

namespace tidecast::sim {
namespace {

constexpr int kTimerScale = 40;

Scenario make_scenario(Dice& dice, const Surge& surge) {
  const replication::Timers usual;
  Tree::Shape tree{std::vector(kVoters, surge.voters_link), 1ms, surge.queue, surge.table_bytes};
  while (tree.bytes_per_second.size() < surge.nodes)
    tree.bytes_per_second.push_back(std::lerp(surge.slowest_link, surge.fastest_link, dice.fraction()));
  return {.nodes = surge.nodes,
          .timers = {.staleness = 100ms,
                     .heartbeat = kTimerScale * usual.heartbeat,
                     .frame_gap = kTimerScale * usual.frame_gap,
                     .batch_wait = kTimerScale * usual.batch_wait,
                     .repair_holdoff = kTimerScale * usual.repair_holdoff,
                     .repair_retry = kTimerScale * usual.repair_retry,
                     .repair_slot = surge.repair_slot,
                     .probe = 500ms,
                     .election = kTimerScale * usual.election,
                     .transfer_idle = 3s},
          .mtu = surge.mtu,
          .ring_bytes = surge.ring_bytes,
          .tree = tree,
          .sync = 1ms,
          .transfer_step = 2ms,
          .checkpoint_after = SIZE_MAX,
          .send_gap = 100ms};
}

SurgeSecond measure_second(Trial& trial, SteadyWriter& writer) {
  const Coverage& coverage = trial.cluster.world.coverage;
  const auto requests = [&] {
    return trial.cluster.sum_over_voters(&replication::Counters::repair_requests_received);
  };
  const Coverage before = coverage;
  const std::uint64_t requests_before = requests();
  const double written_before = writer.written();
  const double refusing = writer.write_for(1s);
  const auto count = [&](Event event) { return coverage[index_of(event)] - before[index_of(event)]; };
  return {writer.written() - written_before,
          writer.owed(),
          refusing,
          requests() - requests_before,
          count(Event::repair_frame),
          count(Event::log_fetch) + count(Event::snapshot_fetch)};
}

}  // namespace

std::vector<SurgeSecond> measure_surge(std::uint64_t seed, const Surge& surge) {
  World world(seed);
  const Scenario scenario = make_scenario(world.dice, surge);
  Trial trial(world, scenario);
  trial.await_answers();
  trial.stop_writing();
  trial.run_for(scenario.timers.probe);

  SteadyWriter writer(trial.cluster, {surge.writes, static_cast<std::uint32_t>(surge.mtu / 2), 1ms});
  writer.write_for(surge.calm);
  if (surge.cut_off > 0) {
    trial.cluster.network.impose(fault::Partition{fault::everyone() << (surge.nodes - surge.cut_off)},
                                 surge.stall);
    writer.write_for(surge.stall);
  } else {
    trial.run_for(surge.stall);
  }
  std::vector<SurgeSecond> seconds(surge.after / 1s);
  for (SurgeSecond& second : seconds) second = measure_second(trial, writer);
  return seconds;
}

}  // namespace tidecast::sim
