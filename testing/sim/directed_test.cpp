// Scenarios that once broke the protocol, or that seeds reach too seldom. The oracle watches them all.
#include <gmock/gmock.h>

#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

TEST_F(Directed, TheOracleNoticesWhenMoreIsLostThanIsPromised) {
  start();
  std::array<Folder, kVoters> backups;
  for (NodeId voter = 0; voter < kVoters; voter++) backups[voter] = machine(voter).folder;
  run(5);
  restart_voters();
  for (NodeId voter = 0; voter < kVoters; voter++) machine(voter).folder = backups[voter];
  EXPECT_THAT([&] { trial->settle(); }, testing::ThrowsMessage<Violation>(testing::HasSubstr("invariant 1")));
}

TEST_F(Directed, ACutOffPrimaryReturnsWithoutItsTailAndWithoutReloading) {
  start();
  impose(fault::Partition{nodes({0})});
  run(10);
  trial->settle();
  EXPECT_NE(cluster().primary()->node, 0);
  EXPECT_EQ(count(Event::truncation), 1U);
  EXPECT_EQ(count(Event::reload), 0U);
}

TEST_F(Directed, AReplicaThatKeepsLosingFramesFollowsAStandbysLogUntilThatEnds) {
  scenario.nodes = kVoters + 1;
  scenario.send_gap = 30us;
  scenario.timers.staleness = 250us;
  start();
  impose(fault::Rule{.to = nodes({5}), .drop = 0.4});
  run_until([&] { return process(5).transfer(log::Transfer::log) != nullptr; });
  run(1);
  const std::uint64_t repairs = count(Event::repair_frame);
  const Position applied = log(5).applied().position;
  run(10);
  EXPECT_EQ(count(Event::repair_frame), repairs);
  EXPECT_GT(log(5).applied().position, applied);
  cluster().network.heal();
  run_until([&] { return !process(5).transfer(log::Transfer::log) && process(5).is_serving(); });
}

TEST_F(Directed, AReplicaThatFollowsALogForGoodDoesNotKeepAnotherFromItsSnapshot) {
  scenario.nodes = kVoters + 2;
  scenario.send_gap = 30us;
  scenario.timers.staleness = 250us;
  scenario.ring_bytes = 64 * 1024;
  scenario.checkpoint_after = SIZE_MAX;
  start();
  impose(fault::Rule{.to = nodes({5}), .drop = 0.4});
  cluster().network.impose(fault::Partition{nodes({6})}, 20 * kTimeout);
  // Writes outrun each of its log transfers, so it waits for its turn at a voter.
  while (process(6).peer().table_is_whole() && world.now() < Instant{1s}) {
    if (Fetch* fetch = process(6).transfer(log::Transfer::log)) fetch->stall_until(world.now() + kForEver);
    trial->run_for(scenario.latency);
  }
  ASSERT_FALSE(process(6).peer().table_is_whole());
  ASSERT_NE(process(5).transfer(log::Transfer::log), nullptr);
  run_until([&] { return process(6).is_serving(); });
}

TEST_F(Directed, ReplicasThatAreBehindAsThePrimaryChangesLeaveTheNewOneAlone) {
  scenario.nodes = kVoters + 6;
  scenario.send_gap = 30us;
  scenario.ring_bytes = 64 * 1024;
  scenario.checkpoint_after = SIZE_MAX;
  start();
  // Each was last told to use a standby, and one of those is about to be elected.
  impose(fault::Partition{nodes({5, 6, 7, 8, 9, 10})});
  run(20);
  ASSERT_GT(log(1).oldest(), log(5).end().position);
  kill(0);
  run(0.5);
  cluster().network.heal();
  run(10);
  ASSERT_GE(count(Event::log_fetch), 6U);
  const std::string from_primary = " from " + machine(cluster().primary()->node).address.to_string();
  for (const auto& [time, text] : world.diary)
    EXPECT_THAT(text, testing::Not(testing::EndsWith(from_primary)));
}

// A node that loses most frames seldom gets a welcome, and falls behind again as soon as a transfer ends.
TEST_F(Directed, ANodeThatGetsNoWelcomeGoesBackToTheDonorThatServedIt) {
  scenario.nodes = kVoters + 1;
  scenario.send_gap = 100us;
  scenario.ring_bytes = 64 * 1024;
  scenario.checkpoint_after = SIZE_MAX;
  start();
  impose(fault::Rule{.from = nodes({5}), .drop = 1});
  for (int outage = 0; outage < 3; outage++) {
    cluster().network.impose(fault::Rule{.to = nodes({5}), .drop = 1}, 5 * kTimeout);
    run(5);
    const Position missed = log(0).committed();
    run_until([&] { return log(5).applied().position > missed; });
  }
  EXPECT_GE(count(Event::log_fetch), 3U);
  EXPECT_EQ(count(Event::reload), 0U);
}

TEST_F(Directed, AFlappingVoterAndATwinDoNotUnseatThePrimary) {
  start();
  trial->nemesis.strike(Event::twin, machine(0), 20 * kTimeout);
  for (int flaps = 0; flaps < 8; flaps++) {
    cluster().network.impose(fault::Partition{nodes({3})}, 3 * kTimeout);
    run(5);
  }
  EXPECT_EQ(cluster().primary(), &process(0));
  EXPECT_EQ(process(0).peer().epoch(), Epoch{1});
}

TEST_F(Directed, AVoterGivesNoLogWhileItsDiskStillHoldsAnUncommittedTail) {
  start();
  impose(fault::Partition{nodes({0})});
  run(10);
  const Position tail_end = machine(0).folder.log_end();
  damage(0);
  hang_disk(0);
  cluster().network.heal();
  run_until([&] { return count(Event::reload) == 1; });
  ASSERT_GT(log(0).applied().position, tail_end);
  ASSERT_EQ(machine(0).folder.log_end(), tail_end);
  EXPECT_EQ(process(0).offer().epoch, Epoch{});
  trial->settle();
}

// In another turn it could decide a write from the damaged table, or find the damage again.
TEST_F(Directed, APrimaryStepsDownInTheTurnThatItsScrubFindsDamage) {
  start();
  trial->stop_writing();
  run(2);
  damage(0);
  const replication::Peer& peer = process(0).peer();
  while (peer.counters().hash_mismatches == 0 && world.now() < Instant{1s}) trial->run_for(1us);
  EXPECT_EQ(peer.counters().hash_mismatches, 1U);
  EXPECT_FALSE(peer.is_primary());
  run_until([&] { return count(Event::reload) == 1; });
  EXPECT_EQ(peer.counters().hash_mismatches, 1U);
}

TEST_F(Directed, AVoterWithoutATableHelpsToOpenAnEpoch) {
  start();
  kill(4);
  impose(fault::Rule{.to = nodes({0}), .drop = 1});
  run(1);
  ASSERT_GT(log(2).end().position, log(1).applied().position);
  lose_table(2);
  kill(0);
  cluster().network.heal();
  trial->await_answers();
  EXPECT_EQ(count(Event::reload), 1U);
  EXPECT_EQ(count(Event::table_from_disk), 0U);
}

TEST_F(Directed, VotersWithoutTablesUseTheirDisksWhenNoneCanLead) {
  start();
  // With an empty log node 0 would stand, and no other does.
  process(0).hand_over(1);
  run(5);
  kill(1);
  machine(1).folder = {};
  for (const NodeId voter : {0, 2, 3, 4}) damage(voter);
  run(5);
  trial->settle();
  EXPECT_GT(count(Event::table_from_disk), 0U);
}

TEST_F(Directed, ThePrimaryGivesASnapshotWhenNoStandbyHasATable) {
  start();
  impose(fault::Partition{nodes({0})});
  for (NodeId voter = 1; voter < kVoters; voter++) lose_table(voter);
  run(0.5);
  trial->settle();
  EXPECT_EQ(cluster().primary(), &process(0));
  EXPECT_EQ(count(Event::reload), 4U);
}

TEST_F(Directed, APrimaryWithAWrongTableOpensItsEpochBeforeItStepsDown) {
  start();
  for (NodeId voter = 0; voter < kVoters; voter++)
    process(voter).drive()->slow_until(world.now() + kForEver, kTimeout / 4);
  process(0).hand_over(1);
  at_next(Event::candidacy, [&] { ASSERT_TRUE(process(1).make_stray_write()); });
  run_until([&] { return !process(1).peer().table_is_whole(); });
  EXPECT_EQ(log(1).applied().epoch, Epoch{2});
  trial->settle();
  EXPECT_EQ(count(Event::reload), 1U);
}

TEST_F(Directed, ANewPrimaryCommitsNothingBeforeItsOpeningIsSynced) {
  start();
  for (NodeId voter = 0; voter < kVoters; voter++)
    process(voter).drive()->slow_until(world.now() + kForEver, kTimeout / 4);
  process(0).hand_over(1);
  Position committed;
  at_next(Event::majority_election, [&] {
    committed = log(1).committed();
    for (NodeId voter = 0; voter < kVoters; voter++) hang_disk(voter);
  });
  run(1);
  ASSERT_TRUE(process(1).peer().is_primary());
  for (const NodeId standby : {2, 3}) ASSERT_EQ(log(standby).end().epoch, Epoch{2});
  EXPECT_EQ(log(1).committed(), committed);
  EXPECT_EQ(log(1).applied().epoch, Epoch{1});
}

TEST_F(Directed, AVoterWhoseDiskHoldsALostHistoryDoesNotBlockTheOpening) {
  start();
  for (const NodeId voter : {0, 1, 2, 4}) hang_disk(voter);
  run(3);
  restart_voters();
  const Folder lost = std::exchange(machine(3).folder, {});
  at_next(Event::join, [&] {
    restart_voters();
    machine(3).folder = lost;
  });
  trial->settle();
  EXPECT_GT(count(Event::discarded_commit), 0U);
}

TEST_F(Directed, AVoterRefusesASnapshotOfALostHistory) {
  scenario.nodes = kVoters + 1;
  start();
  for (NodeId voter = 0; voter < kVoters; voter++) hang_disk(voter);
  run(20);
  trial->stop_writing();
  impose(fault::Rule{.to = nodes({5}), .drop = 1});
  restart_voters();
  run(20);
  const replication::Peer& primary = cluster().primary()->peer();
  run_until([&] {
    const auto* entry = primary.directory().find(5);
    return entry && entry->heard > cluster().primary()->clock().now() - kTimeout / 2;
  });
  const NodeId standby = (cluster().primary()->node + 1) % kVoters;
  ASSERT_GT(log(5).applied().position, log(standby).end().position);
  process(standby).send_next_fetch_to(process(5).machine().address);
  damage(standby);
  run_until([&] {
    EXPECT_EQ(log(standby).end().epoch, primary.epoch());
    return count(Event::reload) > 0 && process(standby).peer().table_is_whole();
  });
  EXPECT_GT(count(Event::snapshot_fetch), 1U);
  EXPECT_EQ(count(Event::reload), 1U);
}

TEST_F(Directed, AVoterTakesNoSnapshotThatIsShorterThanWhatItHasConfirmed) {
  start();
  impose(fault::Rule{nodes({1, 3, 4}), nodes({0}), 1});
  impose(fault::Rule{.from = nodes({2}), .to = nodes({0}), .delay = kTimeout / 2});
  run_until([&] { return log(2).end().position > log(0).committed(); });
  damage(2);
  run_until([&] { return count(Event::snapshot_fetch) == 1; });
  const Position confirmed = log(2).end().position;
  ASSERT_GT(confirmed, log(0).committed());
  run(2);
  EXPECT_GE(log(2).end().position, confirmed);
  trial->settle();
}

TEST_F(Directed, ACutOffPrimaryDoesNotAnswerAFailedGuard) {
  start();
  trial->stop_writing();
  run(2);
  impose(fault::Partition{nodes({0})});
  run(0.5);
  const auto batch = submit({.steps = {{writes::Verb::at_most, 0, {.number = -1}}}});
  run(8);
  ASSERT_NE(batch->decided, nullptr);
  EXPECT_EQ(batch->state, Batch::State::failed);
}

TEST_F(Directed, AVoterThatIsSeatedButHasNotJoinedCommitsNothing) {
  start();
  cluster().kill(machine(4), {});
  Position confirmed;  // By the two that die. Their last confirmations may still be on their way.
  at_next(Event::seating, [&] {
    confirmed = std::max(log(2).end().position, log(3).end().position);
    hang_disk(4);
    kill(2);
    kill(3);
  });
  run(2);
  ASSERT_GT(log(4).end().position, confirmed);
  EXPECT_LE(log(0).committed(), confirmed);
}

TEST_F(Directed, TheVoteOfAReplacedIncarnationDoesNotCount) {
  scenario.receive_frames = 0;
  start();
  process(4).pause_until(world.now() + kForEver);
  Machine& twin = cluster().add_machine(4, machine(4).folder);
  cluster().start(twin);
  run_until([&] { return twin.process->peer().log().joined(); });
  cluster().retire(twin);
  kill(0);
  kill(1);
  process(4).pause_until(world.now());
  run(20);
  ASSERT_TRUE(log(4).joined());
  EXPECT_EQ(count(Event::majority_election), 0U);
}

// Otherwise it would join by its first record while its twin is joined by the second.
TEST_F(Directed, AReplacedIncarnationIsNotSeatedAgainBeforeItHasSeenThat) {
  scenario.receive_frames = 0;
  scenario.timers.repair_holdoff = 32 * 6 * kTimeout;  // A voter waits a 32nd of it before asking.
  start();
  cluster().kill(machine(4), {});
  at_next(Event::seating, [&] { hang_disk(4); });
  run_until([&] { return log(4).end().roster[4] == process(4).incarnation; });
  process(4).pause_until(world.now() + kForEver);

  Machine& twin = cluster().add_machine(4, machine(3).folder);
  cluster().start(twin);
  run_until([&] { return twin.process->peer().log().joined(); });
  twin.process->pause_until(world.now() + kForEver);
  run(2);
  process(4).pause_until(world.now());
  run(3);
  ASSERT_FALSE(log(4).joined());
  EXPECT_EQ(log(0).end().roster[4], twin.process->incarnation);
}

TEST_F(Directed, AClusterIsFoundedThoughItsEmptyTablesWereDamaged) {
  trial.emplace(world, scenario);
  for (NodeId voter = 0; voter < kVoters; voter++) process(voter).table().store().on_damage();
  run(1);
  ASSERT_FALSE(process(0).peer().table_is_whole());
  trial->settle();
}

}  // namespace
}  // namespace tidecast::sim
