#include "sim/surge.hpp"

#include "sim/trial.hpp"

namespace tidecast::sim {
namespace {

constexpr int kTimerScale = 40;
constexpr Duration kTick = 1ms;
constexpr std::size_t kWritesInFlight = 600;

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

// Owes writes at a steady rate, whether or not it may send them.
class Writer {
 public:
  Writer(Cluster& cluster, const Surge& surge)
      : cluster_(cluster), size_(surge.mtu / 2), rate_(surge.writes), start_(cluster.world.now()) {}

  double written() const { return static_cast<double>(answered_ * size_); }
  double owed() const { return rate_ * to_seconds(cluster_.world.now() - start_) - written(); }

  void send() {
    for (; !sent_.empty() && sent_.front()->state != Batch::State::sent; sent_.pop_front())
      answered_ += sent_.front()->state == Batch::State::answered;
    Process* primary = cluster_.primary();
    while (primary && sent_.size() < kWritesInFlight && static_cast<double>(sent_.size() * size_) < owed()) {
      // Each differs wholly from the last, so that none becomes a patch.
      const Value value{.size = size_, .fill = static_cast<char>('a' + (answered_ + sent_.size()) % 2)};
      const Write write{.steps = {{writes::Verb::put, 0, value}}};
      primary->submit(sent_.emplace_back(Batch::alone(write, cluster_.oracle.newest(), connection_)));
    }
  }

 private:
  Cluster& cluster_;
  const std::uint32_t size_;
  const double rate_;
  const Instant start_;
  std::deque<std::shared_ptr<Batch>> sent_;
  const Batch::Connection connection_ = std::make_shared<writes::Origin>();
  std::uint64_t answered_ = 0;
};

// Returns the share of nodes that refused reads meanwhile.
double write_for(Trial& trial, Writer& writer, Duration length) {
  double refusing = 0, samples = 0;
  for (Duration done{}; done < length; done += kTick) {
    writer.send();
    trial.run_for(kTick);
    for (const Machine& machine : trial.cluster.machines) {
      refusing += !machine.process->is_serving();
      samples++;
    }
  }
  return refusing / samples;
}

SurgeSecond measure_second(Trial& trial, Writer& writer) {
  const Coverage& coverage = trial.cluster.world.coverage;
  const auto requests = [&] {
    return trial.cluster.sum_over_voters(&replication::Counters::repair_requests_received);
  };
  const Coverage before = coverage;
  const std::uint64_t requests_before = requests();
  const double written_before = writer.written();
  const double refusing = write_for(trial, writer, 1s);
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

  Writer writer(trial.cluster, surge);
  write_for(trial, writer, surge.calm);
  if (surge.cut_off > 0) {
    trial.cluster.network.impose(fault::Partition{fault::everyone() << (surge.nodes - surge.cut_off)},
                                 surge.stall);
    write_for(trial, writer, surge.stall);
  } else {
    trial.run_for(surge.stall);
  }
  std::vector<SurgeSecond> seconds(surge.after / 1s);
  for (SurgeSecond& second : seconds) second = measure_second(trial, writer);
  return seconds;
}

}  // namespace tidecast::sim
