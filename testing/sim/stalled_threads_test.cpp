#include "base/test_open_bug.hpp"
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

using enum Process::Helper;

class StalledThreads : public Directed {
 protected:
  // Each incarnation draws its number of applier threads.
  void stall_appliers(Process::Helper helper, std::initializer_list<NodeId> victims) {
    scenario.most_appliers = 3;
    start();
    for (const NodeId node : victims) {
      while (!process(node).stall(helper, 0s)) {
        cluster().kill(machine(node), kTimeout);
        run_until([&] { return machine(node).process && process(node).is_serving(); });
      }
    }
    run(1);
    for (const NodeId node : victims) ASSERT_TRUE(process(node).stall(helper, kForEver));
  }
  std::uint64_t snapshots(NodeId node) { return process(node).peer().counters().snapshot_catchups; }
  void write_past_the_ring(NodeId node) {
    const Position far = log(node).end().position + 2 * scenario.ring_bytes;
    while (log(node).synced() < far) trial->await_answers();
  }
};

TEST_F(StalledThreads, TwoVotersWithStalledAppliersElectAndConfirm) {
  stall_appliers(applier, {1, 2});
  const std::uint64_t before = snapshots(1) + snapshots(2);
  run(2);
  kill(0);
  trial->await_answers();
  for (const NodeId node : {1, 2}) {
    EXPECT_TRUE(log(node).is_table_held());
    EXPECT_FALSE(process(node).is_serving());
    process(node).end_stall();
  }
  trial->settle();
  EXPECT_EQ(snapshots(1) + snapshots(2), before);
}

TEST_F(StalledThreads, AnElectionGetsPastThoseThatHaveTheLongestLogs) {
  stall_appliers(applier, {1, 2});
  kill(0);
  run_until([&] { return log(1).is_table_held() && log(2).is_table_held(); });
  trial->await_answers();
  const NodeId primary = process(3).peer().is_primary() ? 3 : 4;
  const NodeId other = primary == 3 ? 4 : 3;
  impose(fault::Rule{.from = nodes({primary}), .to = nodes({other}), .drop = 1});
  const Position known = log(primary).end().position;
  run_until([&] { return std::min(log(1).end().position, log(2).end().position) > known; });
  kill(primary);
  run(100);
  expect_open_bug("K1241", [&] { EXPECT_TRUE(process(other).peer().is_primary()); });
  for (const NodeId node : {1, 2}) process(node).end_stall();
  trial->settle();
}

TEST_F(StalledThreads, WritesGoOnBeyondTheRingsOfThreeSuchVoters) {
  scenario.largest_value = 2000;
  stall_appliers(applier, {1, 2, 3});
  const std::uint64_t before = snapshots(1);
  write_past_the_ring(1);
  for (const NodeId node : {1, 2, 3}) process(node).end_stall();
  trial->settle();
  EXPECT_GT(snapshots(1), before);
}

TEST_F(StalledThreads, ANodeStandsInForAnApplierThatHoldsNothing) {
  stall_appliers(idle_applier, {1});
  run(3);
  ASSERT_FALSE(process(1).is_serving());
  run(12);
  for (int look = 0; look < 20; look++) {
    run(1);
    EXPECT_TRUE(process(1).is_serving());
  }
}

TEST_F(StalledThreads, APrimaryWhoseSequencerHasStalledVotesAndConfirms) {
  scenario.sequencers.threads = 1;
  start();
  kill(3);
  kill(4);
  trial->await_answers();
  ASSERT_TRUE(process(0).stall(sequencer, kForEver));
  const auto batch = submit({.steps = {{writes::Verb::put, 0, {.size = 16}}}});
  run_until([&] { return log(0).is_table_held(); });
  run_until([&] { return process(1).is_serving() && process(1).peer().epoch() == log(0).end().epoch; });
  EXPECT_FALSE(process(0).peer().is_primary());
  EXPECT_EQ(process(0).peer().fate({}), replication::Fate::pending);
  process(0).end_stall();
  run_until([&] { return process(0).is_serving(); });
  EXPECT_EQ(snapshots(0), 0U);
  trial->settle();
}

}  // namespace
}  // namespace tidecast::sim
