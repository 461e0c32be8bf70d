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
  EXPECT_TRUE(process(other).peer().is_primary());
  EXPECT_TRUE(log(other).is_epoch_open());
  for (const NodeId node : {1, 2}) process(node).end_stall();
  trial->settle();
}

// Voter 1 alone has the last frames of a primary that is then lost, and voter 2 is down.
class LongestLogIsHeld : public StalledThreads {
 protected:
  void SetUp() override {
    stall_appliers(applier, {1});
    run_until([&] { return log(1).is_table_held(); });
    kill(2);
    impose(fault::Rule{.from = nodes({0}), .to = nodes({3, 4}), .drop = 1});
    while (log(1).end().position <= std::max(log(3).end().position, log(4).end().position)) {
      submit({.steps = {{writes::Verb::put, 0, {.size = 16}}}});
      run(0.2);
    }
    kill(0);
    cluster().network.heal();
  }
  void await_courier() {
    for (const Instant limit = world.now() + 200 * kTimeout; !process(1).peer().is_primary();
         trial->run_for(1us))
      ASSERT_LT(world.now(), limit);
  }
};

TEST_F(LongestLogIsHeld, TheOthersGetItWithNoSnapshotAndNoDoubtOfTheirTables) {
  const Position end = log(1).end().position;
  const std::uint64_t before = snapshots(3) + snapshots(4);
  trial->await_answers();
  EXPECT_TRUE(log(1).is_table_held());
  EXPECT_GT(cluster().primary()->peer().log().acknowledged(), end);
  EXPECT_EQ(snapshots(3) + snapshots(4), before);
  EXPECT_EQ(count(Event::hash_mismatch), 0U);
}

TEST_F(LongestLogIsHeld, ItsVoterTriesAgainIfNobodyTookIt) {
  await_courier();
  impose(fault::Partition{nodes({1})});
  run(10);
  EXPECT_FALSE(process(1).peer().is_primary());
  cluster().network.heal();
  trial->await_answers();
  EXPECT_TRUE(log(1).is_table_held());
}

TEST_F(LongestLogIsHeld, ItsThreadMayRunAgainInTheMidstOfThat) {
  await_courier();
  process(1).end_stall();
  trial->settle();
  EXPECT_EQ(count(Event::hash_mismatch), 0U);
}

TEST_F(LongestLogIsHeld, AllFiveElectBesideIt) {
  for (const NodeId node : {0, 2}) machine(node).folder = {};
  cluster().kill(machine(3), kTimeout);
  for (const NodeId node : {0, 2}) cluster().start(machine(node));
  trial->await_answers();
  EXPECT_TRUE(log(1).is_table_held());
}

TEST_F(StalledThreads, AFormerPrimaryWithAStalledSequencerGivesUpItsLongerLog) {
  scenario.sequencers.threads = 1;
  start();
  kill(3);
  kill(4);
  trial->await_answers();
  impose(fault::Rule{.from = nodes({0}), .drop = 1});
  while (log(0).end().position <= std::max(log(1).end().position, log(2).end().position)) {
    submit({.steps = {{writes::Verb::put, 0, {.size = 16}}}});
    run(0.2);
  }
  ASSERT_TRUE(process(0).stall(sequencer, kForEver));
  run_until([&] { return !process(0).peer().is_primary(); });
  ASSERT_TRUE(log(0).is_table_held());
  cluster().network.heal();
  run_until([&] { return process(1).is_serving() && process(2).is_serving(); });
  process(0).end_stall();
  trial->settle();
}

// No answer is given before a second table has applied the write.
TEST_F(StalledThreads, AWriteThatOnlySuchStandbysHoldIsAnsweredOnceOneOfThemRuns) {
  stall_appliers(applier, {1, 2});
  run_until([&] { return log(1).is_table_held() && log(2).is_table_held(); });
  kill(3);
  kill(4);
  const auto batch = submit({.steps = {{writes::Verb::put, 0, {.size = 16}}}});
  run(1);
  const Position end = log(0).end().position;
  run(50);
  EXPECT_GE(log(0).acknowledged(), end);
  EXPECT_EQ(batch->state, Batch::State::sent);
  process(1).end_stall();
  run_until([&] { return batch->state != Batch::State::sent; });
  EXPECT_EQ(batch->outcomes.at(0).status, writes::Status::done);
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

TEST_F(StalledThreads, AFormerPrimaryRefusesTheWritesOfAConnectionThatHasNoneInDoubt) {
  scenario.sequencers.threads = 1;
  start();
  trial->await_answers();
  const auto put = [&](const Batch::Connection& connection) {
    auto batch = Batch::alone({.steps = {{writes::Verb::put, 0, {.size = 16}}}}, cluster().oracle.newest(),
                              connection);
    process(0).submit(batch);
    return batch;
  };
  ASSERT_TRUE(process(0).stall(sequencer, kForEver));
  const auto old = std::make_shared<writes::Origin>();
  const auto taken = put(old);
  run_until([&] { return log(0).is_table_held() && !process(0).peer().takes_writes(); });
  const auto behind = put(old), other = put(std::make_shared<writes::Origin>());
  run(5);
  ASSERT_EQ(other->state, Batch::State::failed);
  EXPECT_EQ(other->outcomes.at(0).status, writes::Status::not_primary);
  EXPECT_EQ(taken->state, Batch::State::sent);
  EXPECT_EQ(behind->state, Batch::State::sent);
  process(0).end_stall();
  run_until([&] { return behind->state == Batch::State::failed; });
  EXPECT_NE(taken->state, Batch::State::sent);
  trial->settle();
}

}  // namespace
}  // namespace tidecast::sim
