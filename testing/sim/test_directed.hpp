// A cluster that a test drives step by step, while the oracle watches.
#pragma once

#include <gtest/gtest.h>

#include "sim/test_seed.hpp"
#include "sim/trial.hpp"

namespace tidecast::sim {

constexpr Duration kTimeout = 2ms;
constexpr Duration kForEver = 1h;

inline fault::NodeSet nodes(std::initializer_list<NodeId> numbers) {
  fault::NodeSet set;
  for (const NodeId number : numbers) set[number] = true;
  return set;
}

// Node 0 is the first primary.
class Directed : public testing::Test {
 protected:
  void start() {
    trial.emplace(world, scenario);
    trial->await_answers();
    run(5);
  }
  void run(double timeouts) { trial->run_for(std::chrono::duration_cast<Duration>(timeouts * kTimeout)); }
  void run_until(const std::function<bool()>& holds) {
    trial->await([&] { return holds() ? "" : "the scenario is stuck"; });
  }
  // Runs `action` just after the next such moment.
  void at_next(Event moment, const std::function<void()>& action) {
    bool is_done = false;
    world.on_moment = [&, is_due = true](Event event, NodeId) mutable {
      if (event != moment || !std::exchange(is_due, false)) return;
      world.after(2 * scenario.latency, [&] {
        action();
        is_done = true;
      });
    };
    run_until([&] { return is_done; });
    world.on_moment = nullptr;
  }
  // As Trial::settle(), once the clients have stopped writing.
  void settle_idle() {
    trial->nemesis.heal();
    for (Machine& each : cluster().machines) cluster().start(each);
    run_until([&] {
      return std::ranges::all_of(cluster().machines, [&](const Machine& each) {
        return each.process->is_serving() && &each.process->version() == &cluster().oracle.newest();
      });
    });
  }

  Cluster& cluster() { return trial->cluster; }
  Machine& machine(NodeId node) { return cluster().machines[node]; }
  Process& process(NodeId node) { return *machine(node).process; }
  const replication::Log& log(NodeId node) { return process(node).peer().log(); }
  // Writes that node 0 has numbered and not applied.
  std::uint64_t waiting() { return log(0).end().sequence - log(0).applied().sequence; }
  std::uint64_t count(Event event) { return world.coverage[index_of(event)]; }

  void impose(const fault::Change& change) { cluster().network.impose(change, kForEver); }
  void kill(NodeId node) { cluster().kill(machine(node), kForEver); }
  void restart_voters() {
    for (NodeId voter = 0; voter < kVoters; voter++) cluster().kill(machine(voter), kTimeout);
  }
  void damage(NodeId node) {
    while (!process(node).has_flipped_bit()) process(node).damage_value();
  }
  // The same, and the node finds it at once.
  void lose_table(NodeId node) {
    damage(node);
    while (process(node).peer().table_is_whole()) {
      process(node).table().scrubber().run_for(kTimeout);
      trial->run_for(scenario.latency);
    }
  }
  // Returns as soon as the node has seen that its hash differs.
  void stray(NodeId node) {
    process(node).make_stray_write();
    while (process(node).peer().counters().hash_mismatches == 0) trial->run_for(scenario.latency);
  }
  std::shared_ptr<Batch> submit(const Write& write) {
    auto batch = Batch::alone(write, cluster().oracle.newest());
    process(0).submit(batch);
    return batch;
  }
  void hang_disk(NodeId node) { process(node).drive()->hang_until(world.now() + kForEver); }

  void TearDown() override {
    if (!HasFailure()) return;
    for (const auto& [time, text] : world.diary)
      fmt::print("{:>8} us  {}\n", time.time_since_epoch() / 1us, text);
  }

  World world{test_seed()};
  Scenario scenario{.timers = {.heartbeat = 200us,
                               .probe = 2 * kTimeout,
                               .election = kTimeout,
                               .sync_overdue = 40 * kTimeout,
                               .transfer_idle = 8 * kTimeout},
                    .ring_bytes = 1 << 20,
                    .checkpoint_after = 1 << 20,
                    .send_gap = 500us};
  std::optional<Trial> trial;
};

}  // namespace tidecast::sim
