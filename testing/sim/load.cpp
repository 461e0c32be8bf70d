#include "sim/load.hpp"

#include "sim/trial.hpp"

namespace tidecast::sim {
namespace {

constexpr Duration kPhase = 100ms;
constexpr Duration kBurstGap = 10ms;
constexpr std::uint64_t kBurstFrames = 20;

Load measure_phase(Trial& trial, std::string_view name) {
  using replication::Counters;
  const auto totals = [&] {
    return std::array{trial.cluster.sum_over_voters(&Counters::frames_sent),
                      trial.cluster.sum_over_voters(&Counters::repair_requests_received),
                      trial.cluster.sum_over_voters(&Counters::frames_retransmitted),
                      trial.cluster.sum_over_voters(&Counters::probes_answered)};
  };
  const Coverage& coverage = trial.cluster.world.coverage;
  const Coverage events_before = coverage;
  const auto before = totals();
  trial.run_for(kPhase);
  const auto after = totals();

  const auto rate = [&](std::size_t total) {
    return static_cast<double>(after[total] - before[total]) * (1s / kPhase);
  };
  const auto count = [&](Event event) { return coverage[index_of(event)] - events_before[index_of(event)]; };
  const auto refused = static_cast<double>(count(Event::stale_read));
  return {name,
          rate(0),
          rate(1),
          rate(2),
          rate(3),
          count(Event::log_fetch) + count(Event::snapshot_fetch),
          refused / (refused + static_cast<double>(count(Event::served_read)))};
}

}  // namespace

std::vector<Load> measure_load(std::uint64_t seed, NodeId replicas) {
  World world(seed);
  const Scenario scenario{.nodes = static_cast<NodeId>(replicas + 1),
                          .ring_bytes = 512 * 1024,
                          .checkpoint_after = 1 << 20,
                          .retain_log = 16 << 20,
                          .send_gap = 200us,
                          .largest_value = 400};
  Trial trial(world, scenario);
  Network& network = trial.cluster.network;
  fault::NodeSet plain_replicas = fault::everyone() << kVoters;
  std::vector<Load> loads;
  const auto lose = [&](double share) {
    network.impose(fault::Rule{.to = plain_replicas, .drop = share}, kPhase);
  };
  const auto lose_bursts = [&](const fault::NodeSet& to) {
    for (Duration start{}; start < kPhase; start += kBurstGap)
      world.after(start, [&network, to] { network.impose(fault::Burst{to, kBurstFrames}, kBurstGap / 2); });
  };

  trial.await_answers();
  trial.run_for(kPhase);
  loads.push_back(measure_phase(trial, "calm"));
  lose(0.001);
  loads.push_back(measure_phase(trial, "private loss, 0.1%"));
  lose(0.01);
  loads.push_back(measure_phase(trial, "private loss, 1%"));
  lose_bursts(fault::everyone());
  loads.push_back(measure_phase(trial, "bursts to all"));
  lose_bursts(plain_replicas);
  loads.push_back(measure_phase(trial, "bursts to plain replicas"));
  trial.cluster.kill(trial.cluster.machines[0], 1h);
  loads.push_back(measure_phase(trial, "fail-over"));
  trial.settle();
  return loads;
}

}  // namespace tidecast::sim
