#include "sim/load.hpp"

namespace tidecast::sim {
namespace {

constexpr std::uint32_t kValueBytes = 500;
constexpr Duration kTick = 50us;
constexpr std::uint64_t kBurstFrames = 200;

// The costs are those of journal/many-replicas.md.
Scenario make_scenario(NodeId replicas) {
  Scenario scenario{.nodes = static_cast<NodeId>(replicas + 1),
                    .mtu = 9000,
                    .capacity = 64 << 10,
                    .ring_bytes = 1 << 20,
                    .receive_frames = 1024,
                    .frame_cost = 500ns,
                    .apply_cost = 5us,
                    .send_cost = 2us,
                    .key_cost = 13us,
                    .report_cost = 700ns,
                    .listing_cost = 25ns,
                    .checkpoint_after = SIZE_MAX,
                    .retain_log = 64 << 20,
                    .send_gap = 5ms};
  scenario.timers.set_failover(true);
  return scenario;
}

}  // namespace

LoadedCluster::LoadedCluster(std::uint64_t seed, NodeId replicas)
    : world_(seed), scenario_(make_scenario(replicas)) {
  trial_.stop_writing();
}

Load LoadedCluster::start() {
  write_at(0);
  const Load load = run(10s, 1ms);
  write_at(kUsualRate);
  return load;
}

Load LoadedCluster::lose_at_each_replica(double share, Duration length) {
  trial_.cluster.network.impose(fault::Rule{.to = ~fault::voters(), .drop = share}, length);
  return run(length);
}

Load LoadedCluster::lose_a_burst(const fault::NodeSet& to, Duration length) {
  trial_.cluster.network.impose(fault::Burst{to, kBurstFrames}, length);
  return run(length);
}

void LoadedCluster::set_capacity(const fault::NodeSet& nodes, double bytes_per_second) {
  for (NodeId node = kVoters; node < scenario_.nodes; node++) {
    if (nodes[node]) trial_.cluster.machines[node].process->set_slowdown(kCapacity / bytes_per_second);
  }
}

Load LoadedCluster::fail_over(void (Cluster::*end)(Machine&, Duration), Duration length) {
  (trial_.cluster.*end)(trial_.cluster.primary()->machine(), 1h);
  write_at(kUsualRate);
  return run(length);
}

Load LoadedCluster::stall_primary(Duration stall, Duration length) {
  trial_.cluster.primary()->pause_until(world_.now() + stall);
  return run(length);
}

Load LoadedCluster::restart_replicas() {
  for (NodeId node = kVoters; node < scenario_.nodes; node++)
    trial_.cluster.kill(trial_.cluster.machines[node], {});
  return run(10s, 1ms);
}

void LoadedCluster::settle() {
  trial_.resume_writing();
  trial_.settle();
}

void LoadedCluster::write_at(double bytes_per_second) {
  writer_.emplace(trial_.cluster, SteadyWriter::Load{bytes_per_second, kValueBytes, kTick});
}

Load LoadedCluster::run(Duration length, Duration enough) {
  using replication::Counters;
  Cluster& cluster = trial_.cluster;
  fault::NodeSet live = fault::everyone();
  std::vector<Process*> voters;
  for (NodeId node = 0; node < kVoters; node++) {
    live[node] = cluster.machines[node].process != nullptr;
    if (live[node]) voters.emplace_back(cluster.machines[node].process)->take_effort();
  }
  const auto totals = [&] {
    std::uint64_t reports = 0;
    for (const Process* voter : voters) reports += voter->peer().counters().flow.reports;
    const Coverage& events = world_.coverage;
    return std::array{static_cast<std::uint64_t>(writer_->written()),
                      cluster.sum_over_voters(&Counters::repair_requests_received),
                      cluster.sum_over_voters(&Counters::frames_retransmitted),
                      cluster.sum_over_voters(&Counters::probes_answered),
                      reports,
                      events[index_of(Event::log_fetch)] + events[index_of(Event::snapshot_fetch)]};
  };

  const auto before = totals();
  Load load;
  Duration done{};
  while (done < length && done - load.all_serve < enough) {
    const double refusing = writer_->write_for(kTick, live);
    done += kTick;
    load.refusing += refusing;
    if (refusing > 0) load.all_serve = done;
  }
  const auto after = totals();

  load.refusing /= static_cast<double>(done / kTick);
  std::size_t at = 0;
  for (double* rate :
       {&load.written, &load.requests, &load.repair_frames, &load.probes, &load.flow_reports}) {
    *rate = static_cast<double>(after[at] - before[at]) / to_seconds(done);
    at++;
  }
  load.transfers = after[at] - before[at];
  for (Process* voter : voters) {
    const Process::Effort effort = voter->take_effort();
    load.busy_share = std::max(load.busy_share, to_seconds(effort.busy) / to_seconds(done));
    load.longest_turn = std::max(load.longest_turn, effort.longest_turn);
  }
  return load;
}

}  // namespace tidecast::sim
