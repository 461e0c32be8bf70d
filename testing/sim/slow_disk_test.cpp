#include "base/test_open_bug.hpp"
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

constexpr NodeId kSlow = 3;

class SlowDisk : public Directed {
 protected:
  SlowDisk() {
    scenario.ring_bytes = 32 << 10;
    scenario.largest_value = 1000;
    scenario.send_gap = 200us;
  }

  void pause_its_log() {
    start();
    hang_disk(kSlow);
    run_until([&] { return log(kSlow).disk().is_paused(); });
  }
  void mend_disk() { process(kSlow).drive()->hang_until({}); }

  void write() {
    submit({.steps = {{writes::Verb::put, 0, {.size = 1000, .fill = fill++}}}});
    run(0.1);
  }
  // Stops a few writes short of the position at which its log pauses, and returns that.
  Position approach_pause() {
    start();
    hang_disk(kSlow);
    trial->stop_writing();
    run(2);
    const Position limit = log(kSlow).synced() + (log(kSlow).ring().capacity() - scenario.ring_bytes / 2);
    while (log(0).end().position + 3000 < limit) write();
    return limit;
  }
  // Its log pauses in a turn in which it confirms a write that it has not applied. Only it and the standbys
  // outside `cut_off` receive that write.
  void pause_with_a_write_waiting(const fault::NodeSet& cut_off) {
    const Position limit = approach_pause();
    process(kSlow).pause_until(world.now() + kForEver);
    while (log(0).committed() <= limit) write();
    impose(fault::Partition{cut_off});
    write();
    process(kSlow).pause_until(world.now());
    run(0.1);
    ASSERT_TRUE(log(kSlow).disk().is_paused());
  }
  // It also loses its table, and the only other voters that hold the last committed write go down.
  void strand_it() {
    ASSERT_GT(log(0).committed(), std::max(log(2).end().position, log(4).end().position));
    kill(0);
    kill(1);
    lose_table(kSlow);
    mend_disk();
    cluster().network.heal();
  }

  char fill = 'a';
};

TEST_F(SlowDisk, TwoOfThemVoteAheadOfTheirBacklogs) {
  constexpr Duration kSync = 30 * kTimeout;
  scenario.ring_bytes = 1 << 20;
  start();
  for (const NodeId slow : {3, 4}) process(slow).drive()->slow_until(world.now() + kForEver, kSync);
  run(10);
  kill(0);
  const Instant lost = world.now();
  run_until([&] { return cluster().primary() != nullptr; });
  EXPECT_LT(world.now(), lost + 2 * kSync);  // The one that was under way, and the vote's.
  trial->settle();
}

// Three voters must sync the opening, and one of them is slow.
TEST_F(SlowDisk, TwoOfThemDelayAnOpeningByOneSyncAtMost) {
  constexpr Duration kSync = 30 * kTimeout;
  scenario.ring_bytes = 1 << 20;
  start();
  for (const NodeId slow : {3, 4}) process(slow).drive()->slow_until(world.now() + kForEver, kSync);
  run(10);
  kill(0);
  const Instant lost = world.now();
  run_until([&] { return cluster().primary() && cluster().primary()->peer().log().is_epoch_open(); });
  const Duration outage = world.now() - lost;
  expect_open_bug("K21", [&] { EXPECT_LT(outage, 2 * kSync); });  // With the one that was under way.
  trial->settle();
}

TEST_F(SlowDisk, CostsAStandbyNoReads) {
  start();
  hang_disk(kSlow);
  const Position synced = log(kSlow).synced();
  while (log(0).applied().position < synced + 8 * scenario.ring_bytes) {
    run(0.1);
    ASSERT_TRUE(process(kSlow).is_serving());
  }
  EXPECT_GE(machine(kSlow).folder.log_end(), synced);
  mend_disk();
  run_until([&] { return log(kSlow).synced() > synced + 8 * scenario.ring_bytes; });
  EXPECT_EQ(count(Event::reload), 0U);
  trial->settle();
}

TEST_F(SlowDisk, ItServesThroughAChangeOfPrimaryThatCutsItsLog) {
  start();
  hang_disk(kSlow);
  impose(fault::Partition{nodes({0, kSlow})});
  run(10);
  const auto truncations = count(Event::truncation);
  cluster().network.heal();
  run_until([&] { return log(kSlow).applied().epoch > Epoch{1} && process(kSlow).is_serving(); });
  EXPECT_EQ(count(Event::truncation), truncations + 2);
}

TEST_F(SlowDisk, IsNotGivenATruncationForEachEpoch) {
  start();
  trial->stop_writing();
  run(10);
  hang_disk(kSlow);
  int truncations = 0;
  world.on_moment = [&](Event event, NodeId node) {
    truncations += event == Event::truncation && node == kSlow;
  };
  for (int round = 0; round < 20; round++) {
    Process& primary = *cluster().primary();
    impose(fault::Partition{nodes({primary.node, kSlow})});
    primary.submit(
        Batch::alone({.steps = {{writes::Verb::put, 0, {.size = 10}}}}, cluster().oracle.newest()));
    run(5);
    ASSERT_GT(log(kSlow).end().position, log(kSlow).applied().position);
    cluster().network.heal();
    run(10);
  }
  world.on_moment = nullptr;
  EXPECT_LE(truncations, 4);
  mend_disk();
  run_until([&] { return log(kSlow).synced() == log(cluster().primary()->node).end().position; });
  restart_voters();
  run(2);
  settle_idle();
}

TEST_F(SlowDisk, APausedStandbyCommitsNothingAndDoesNotLead) {
  pause_its_log();
  kill(1);
  kill(2);
  run(0.5);
  const Position committed = log(0).committed();
  run(20);
  EXPECT_EQ(log(4).applied().position, committed);
  EXPECT_EQ(cluster().primary(), nullptr);

  const auto writes = count(Event::acknowledged_write);
  mend_disk();
  run_until([&] { return count(Event::acknowledged_write) > writes; });
}

TEST_F(SlowDisk, APausedStandbyThatLosesItsTableReloadsWhileTwoVotersAreDown) {
  pause_its_log();
  run(2);
  // It ends with the longest log, though it has confirmed none of the excess.
  impose(fault::Rule{.to = nodes({1, 2, 4}), .drop = 1});
  run_until([&] { return log(kSlow).end().position > log(4).end().position; });
  kill(0);
  kill(1);
  cluster().network.heal();
  lose_table(kSlow);
  const Incarnation life = process(kSlow).incarnation;
  mend_disk();
  trial->await_answers();
  EXPECT_EQ(process(kSlow).incarnation, life);
  trial->settle();
}

TEST_F(SlowDisk, APausedStandbyThatLosesItsTableElectsNobodyWhoLacksWhatItConfirmed) {
  approach_pause();
  // The last writes before the pause commit only with its help.
  impose(fault::Partition{nodes({2, 4})});
  for (int count = 0; count < 8 && !log(kSlow).disk().is_paused(); count++) write();
  ASSERT_TRUE(log(kSlow).disk().is_paused());
  ASSERT_NO_FATAL_FAILURE(strand_it());
  run(20);
  EXPECT_EQ(count(Event::majority_election), 0U);
  for (const NodeId voter : {0, 1}) cluster().start(machine(voter));
  run_until([&] { return process(2).is_serving(); });
}

TEST_F(SlowDisk, ItsVoteCoversAWriteThatItConfirmedAndHadNotAppliedAtThePause) {
  pause_with_a_write_waiting(nodes({2, 4}));
  strand_it();
  run(20);
  EXPECT_EQ(count(Event::majority_election), 0U);
}

TEST_F(SlowDisk, AStrandedStandbyBorrowsATableAndKeepsWhatOnlyItConfirmed) {
  pause_with_a_write_waiting(nodes({2, 4}));
  const log::EpochStart first = log(kSlow).end().history.entries().back();
  const Position confirmed = log(kSlow).confirmed().position;
  strand_it();
  const Incarnation life = process(kSlow).incarnation;
  run_until([&] { return process(kSlow).is_serving() && process(2).is_serving(); });
  EXPECT_EQ(process(kSlow).incarnation, life);
  const auto epochs = log(2).epochs().entries();
  EXPECT_GE(std::next(std::ranges::find(epochs, first))->position, confirmed);
}

TEST_F(SlowDisk, ItsSnapshotNeedNotHoldAWriteThatANewPrimaryHasCutFromItsLog) {
  pause_with_a_write_waiting(nodes({1, 2, 4}));
  const Position end = log(kSlow).end().position;
  kill(0);
  run(10);
  cluster().network.heal();
  run_until([&] { return log(kSlow).applied().epoch > Epoch{1}; });
  ASSERT_LT(log(kSlow).end().position, end);
  lose_table(kSlow);
  mend_disk();
  run_until([&] { return count(Event::reload) == 1; });
}

TEST_F(SlowDisk, ACheckpointThatEndsWhileASnapshotLoadsResumesNothing) {
  scenario.transfer_step = kTimeout;
  pause_its_log();
  trial->stop_writing();
  run(2);
  lose_table(kSlow);
  mend_disk();
  run_until([&] { return log(kSlow).disk().commands_done() && count(Event::snapshot_fetch) == 1; });
  ASSERT_EQ(count(Event::reload), 0U);
  // As its thread would report it, if it had ended just before it was abandoned.
  log::DiskProgress progress = process(kSlow).drive()->progress();
  progress.resumable = log(kSlow).applied().position;
  process(kSlow).peer().on_disk(progress);
  EXPECT_TRUE(log(kSlow).disk().is_paused());
  run_until([&] { return process(kSlow).is_serving() && !log(kSlow).disk().is_paused(); });
}

TEST_F(SlowDisk, APausedStandbyWhoseHashDiffersDoesNotBlockAnElectionForEver) {
  pause_its_log();
  stray(kSlow);
  for (const NodeId voter : {0, 1, 2, 4}) cluster().kill(machine(voter), 4 * kTimeout);
  run(1);
  mend_disk();
  trial->settle();
}

TEST_F(SlowDisk, APausedStandbyThatLosesItsTableDoesNotBlockAnElectionForEver) {
  pause_its_log();
  trial->stop_writing();
  for (const NodeId voter : {0, 1, 2, 4}) cluster().kill(machine(voter), 4 * kTimeout);
  damage(kSlow);
  run_until([&] { return !process(kSlow).peer().table_is_whole(); });
  mend_disk();
  run_until([&] { return cluster().primary() != nullptr; });
}

}  // namespace
}  // namespace tidecast::sim
