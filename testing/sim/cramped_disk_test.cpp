#include <ranges>

#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

// Disks that have room for a checkpoint, and none for the log until that is in place.
class CrampedDisk : public Directed {
 protected:
  void cramp(const fault::NodeSet& voters) {
    for (NodeId voter = 0; voter < kVoters; voter++) {
      if (voters[voter] && machine(voter).process) process(voter).drive()->cramp();
    }
  }
  void await_writes() {
    const auto writes = count(Event::acknowledged_write);
    run_until([&] { return count(Event::acknowledged_write) > writes + 10; });
  }
};

TEST_F(CrampedDisk, AStandbyServesReadsAndLogsAgainThoughTheWritesEnd) {
  start();
  cramp(nodes({3}));
  run_until([&] { return log(3).applied().position > log(3).synced() + 100; });
  trial->stop_writing();
  run_until([&] {
    EXPECT_TRUE(process(3).is_serving());
    return !process(3).drive()->is_cramped() && log(3).synced() == log(0).end().position;
  });
}

TEST_F(CrampedDisk, AnyVotersAtOnceCarryOnByThemselves) {
  start();
  for (unsigned voters = 1; voters < 1 << kVoters; voters++) {
    cramp(voters);
    await_writes();
  }
  trial->settle();
}

TEST_F(CrampedDisk, FiveThatStartOnSuchDisksOpenAnEpoch) {
  start();
  for (NodeId voter = 0; voter < kVoters; voter++) kill(voter);
  for (NodeId voter = 0; voter < kVoters; voter++) cluster().start(machine(voter));
  cramp(nodes({0, 1, 2, 3, 4}));
  await_writes();
  trial->settle();
}

TEST_F(CrampedDisk, AVoterThatReturnsToOneJoins) {
  start();
  kill(3);
  run(20);
  cluster().start(machine(3));
  cramp(nodes({3}));
  trial->stop_writing();
  run_until([&] { return log(3).joined(); });
}

// Their tables have outgrown the room that their logs left for a checkpoint.
TEST_F(CrampedDisk, AnyVotersAtOnceFoldTheirLogsAndNeedNoSnapshot) {
  start();
  for (unsigned voters = 1; voters < 1 << kVoters; voters++) {
    for (NodeId voter = 0; voter < kVoters; voter++) {
      if (voters >> voter & 1) process(voter).drive()->crowd();
    }
    cramp(voters);
    await_writes();
    run_until([&] {
      return std::ranges::none_of(cluster().machines | std::views::take(kVoters),
                                  [](const Machine& each) { return each.process->drive()->is_crowded(); });
    });
  }
  trial->settle();
  EXPECT_EQ(count(Event::snapshot_fetch), 0U);
}

TEST_F(CrampedDisk, AVoterMakesRoomForTheSnapshotThatAnEpochWaitsFor) {
  scenario.checkpoint_after = 4096;
  scenario.retain_log = 0;
  start();
  const Position left_at = log(3).end().position;
  kill(3);
  run_until([&] {
    return std::ranges::all_of(std::array{0, 1, 2, 4},
                               [&](NodeId voter) { return machine(voter).folder.log_start > left_at; });
  });
  for (const NodeId voter : {0, 1, 2, 4}) kill(voter);
  for (NodeId voter = 0; voter < kVoters; voter++) cluster().start(machine(voter));
  process(3).drive()->crowd();
  await_writes();
  EXPECT_GT(count(Event::snapshot_fetch), 1U);
  trial->settle();
}

// The next may hold fewer writes.
TEST_F(CrampedDisk, ASnapshotWhoseEndHasNoRoomIsFetchedAgain) {
  start();
  process(3).refuse_next_snapshot();
  lose_table(3);
  run_until([&] { return process(3).is_serving(); });
  EXPECT_GT(count(Event::snapshot_fetch), 1U);
}

}  // namespace
}  // namespace tidecast::sim
