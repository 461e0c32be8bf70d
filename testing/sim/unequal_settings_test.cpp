// Voters that differ in `memory` and `retransmit_buffer`.
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

using UnequalSettings = Directed;

TEST_F(UnequalSettings, AnEpochOpensThoughItsPrimarysBacklogExceedsAStandbysRing) {
  scenario.doubled = nodes({1, 2});
  scenario.history_bytes = 4 * scenario.ring_bytes;
  scenario.apply_cost = 5us;
  scenario.checkpoint_after = SIZE_MAX;
  scenario.timers.transfer_idle = 40 * kTimeout;
  start();
  trial->stop_writing();
  run(5);
  // Node 4 gets none of the writes. Node 1 gets all but the first, which it cannot ask for.
  impose(fault::Partition{nodes({4})});
  impose(fault::Rule{.from = nodes({1}), .drop = 1});
  impose(fault::Burst{nodes({1}), 1});
  const auto connection = std::make_shared<writes::Origin>();
  std::shared_ptr<Batch> last;
  for (int index = 0; index < 900; index++) {
    const Write write{.steps = {{writes::Verb::put, 0, {.size = index % 2 ? 2000U : 2100U, .fill = 'a'}}}};
    process(0).submit(last = Batch::alone(write, cluster().oracle.newest(), connection));
  }
  run_until([&] { return last->state == Batch::State::answered; });

  machine(1).slowdown = 3;
  impose(fault::Rule{.from = nodes({1}), .drop = 0});
  while (log(1).end().position < log(0).end().position) trial->run_for(scenario.latency);
  trial->run_for(scenario.timers.heartbeat);
  process(0).hand_over(1);
  at_next(Event::majority_election, [&] {
    ASSERT_GT(log(1).end().position - log(1).applied().position, scenario.ring_bytes);
    kill(0);
    kill(2);
    cluster().network.heal();
  });
  run_until([&] { return process(4).is_serving(); });
}

TEST_F(UnequalSettings, TheCapacityRisesOnlyOnceTwoStandbysWithRoomHaveJoined) {
  scenario.doubled = nodes({0, 1});
  start();
  cluster().doubled.set(3);
  kill(3);
  cluster().start(machine(3));
  hang_disk(3);
  run(5);
  const replication::Rise rise{2 * scenario.capacity, {2, 4}};
  ASSERT_FALSE(log(3).joined());
  EXPECT_THROW(process(0).raise_capacity(rise), Error);

  process(3).drive()->hang_until({});
  run_until([&] { return log(3).joined(); });
  run(1);
  run_until([&] { return process(0).raise_capacity(rise); });
  trial->await_answers();
}

}  // namespace
}  // namespace tidecast::sim
