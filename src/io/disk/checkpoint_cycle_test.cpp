#include "disk/checkpoint_cycle.hpp"

#include <gtest/gtest.h>

namespace tidecast::disk {
namespace {

using Action = CheckpointCycle::Action;
using State = CheckpointCycle::State;
constexpr std::uint64_t kAfter = 1000;

class CheckpointCycleTest : public testing::Test {
 protected:
  Action poll() { return cycle.poll({}, facts); }
  void write_one(Position end) {
    poll();
    ASSERT_EQ(cycle.state(), State::scanning);
    cycle.on_written(end);
  }

  CheckpointCycle cycle{0, kAfter};
  CheckpointCycle::Facts facts{.synced = {kAfter}, .acknowledged = {kAfter}, .log_bytes = kAfter};
};

TEST_F(CheckpointCycleTest, OneIsPublishedOnceItsEndIsSyncedAndAcknowledgedAndNoRewindIsDue) {
  const Position end{kAfter + 1};
  write_one(end);
  facts.synced = end;
  EXPECT_EQ(poll(), Action::none);
  std::swap(facts.synced, facts.acknowledged);
  EXPECT_EQ(poll(), Action::none);
  facts.synced = end;
  facts.is_rewinding = true;
  EXPECT_EQ(poll(), Action::none);
  facts.is_rewinding = false;
  EXPECT_EQ(poll(), Action::publish);
}

TEST_F(CheckpointCycleTest, OneThatLeavesTheLogNoRoomWaitsForNeitherAnAcknowledgementNorARewind) {
  facts = {.synced = {kAfter}, .is_room_short = true, .is_log_stuck = true};
  write_one({kAfter});
  EXPECT_EQ(poll(), Action::publish);
  write_one({kAfter});
  facts.is_rewinding = true;
  poll();
  EXPECT_EQ(poll(), Action::give_up);
}

TEST_F(CheckpointCycleTest, ADemandOutlastsAFailureAndACancellation) {
  facts = {};
  cycle.demand();
  poll();
  cycle.on_failed();
  write_one({});
  cycle.cancel();
  EXPECT_EQ(poll(), Action::give_up);
  write_one({});
  EXPECT_TRUE(cycle.is_demanded());
  EXPECT_EQ(poll(), Action::publish);
  EXPECT_FALSE(cycle.is_demanded());
}

TEST_F(CheckpointCycleTest, EachPauseGetsACheckpointThatBeganAfterIt) {
  write_one({kAfter});
  cycle.on_paused();
  EXPECT_EQ(poll(), Action::give_up);
  write_one({2 * kAfter});
  EXPECT_EQ(cycle.scope().records, snapshot::Records::carried);
  EXPECT_EQ(poll(), Action::offer);
  cycle.cancel();
  EXPECT_EQ(cycle.resumable(), Position{2 * kAfter});
  cycle.on_paused();
  EXPECT_EQ(cycle.resumable(), Position{});
}

// Five voters with one log, whose batches take a tenth more room than their records.
TEST(CheckpointTurns, SpreadTheVotersEvenlyAndCostAtMostHalfAnIntervalOnce) {
  for (std::uint64_t first = 0; first < kAfter; first += 70) {
    for (NodeId voter = 0; voter < kVoters; voter++) {
      CheckpointCycle cycle(voter, kAfter);
      std::vector<std::uint64_t> starts{first};
      for (Position end{first}; starts.size() < 12; end = end + 1) {
        const std::uint64_t logged = (end.value - starts.back()) * 11 / 10;
        ASSERT_LE(logged, kAfter * 3 / 2 + 1);
        const CheckpointCycle::Facts facts{{starts.back()}, end, end, logged};
        cycle.poll({}, facts);
        if (cycle.state() != State::scanning) continue;
        cycle.on_written(end);
        ASSERT_EQ(cycle.poll({}, facts), Action::publish);
        starts.push_back(end.value);
      }
      EXPECT_EQ(starts[11] % kAfter, voter * kAfter / kVoters);
      EXPECT_EQ(starts[11] - starts[10], kAfter);
    }
  }
}

TEST(CheckpointTurns, NoneIsAwaitedOnceTheLogStandsStill) {
  CheckpointCycle cycle(3, kAfter);
  const CheckpointCycle::Facts facts{.synced = {kAfter}, .acknowledged = {kAfter}, .log_bytes = kAfter};
  cycle.poll({}, facts);
  EXPECT_EQ(cycle.state(), State::due);
  cycle.poll(Instant(1s), facts);
  EXPECT_EQ(cycle.state(), State::scanning);
}

}  // namespace
}  // namespace tidecast::disk
