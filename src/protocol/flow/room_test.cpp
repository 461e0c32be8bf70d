#include "flow/room.hpp"

#include <gtest/gtest.h>

namespace tidecast::flow {
namespace {

constexpr Timing kTiming{1ms, 100us, 10us, 50us, 400e6};
// In bytes a millisecond: what the other replicas can take, and what an overload writes.
constexpr double kCommon = 10'000, kHeld = kHeldShare * kCommon;

// One replica that catches up during an overload.
class OneLaggard : public testing::Test {
 protected:
  OneLaggard() { room.end_round(now - 1ms, {}); }

  // It takes in that share of kCommon. Returns what was written, as a share of kHeld.
  double run(Duration length, double intake) {
    double total = 0;
    for (const Instant end = now + length; now < end; now += 1ms) {
      const double written = std::min(pace.value_or(kBoundless) / 1000, kHeld);
      total += written;
      if (backlog.owed > 0) advance(written, intake * kCommon);
      const Laggard laggard{node, backlog};
      pace = room.end_round(now, {is_overload, static_cast<std::uint64_t>(written),
                                  std::span(&laggard, backlog.owed > 0 && !is_silent ? 1 : 0)});
    }
    return total / kHeld / static_cast<double>(length / 1ms);
  }

  // Behind a full link the live frames come first, and the transfer gets the rest.
  void advance(double written, double intake) {
    const auto live = static_cast<std::uint64_t>(written);
    std::uint64_t dropped = 0;
    if (backlog.keeps != UINT64_MAX) {
      backlog.keeps += static_cast<std::uint64_t>(std::max(intake - written, 0.0));
      dropped = live - std::min(live, backlog.keeps);
      backlog.keeps -= live - dropped;
    }
    backlog.sent += live;
    backlog.dropped += dropped;
    backlog.owed += static_cast<std::int64_t>(live + dropped) - static_cast<std::int64_t>(intake);
  }

  Instant now{1000s};
  Room room{kTiming};
  std::optional<double> pace;
  Backlog backlog{.owed = 10'000'000};
  NodeId node = kVoters;
  bool is_overload = true, is_silent = false;
};

TEST_F(OneLaggard, GetsNoRoomWhileItGainsByItself) { EXPECT_DOUBLE_EQ(run(5s, 1), 1); }

TEST_F(OneLaggard, GetsNoRoomIfItIsAnOutlier) { EXPECT_DOUBLE_EQ(run(5s, 0.49), 1); }

TEST_F(OneLaggard, GetsNoRoomWithoutAnOverload) {
  is_overload = false;
  EXPECT_DOUBLE_EQ(run(5s, 0.8), 1);
}

class LaggingVoter : public OneLaggard {
 protected:
  LaggingVoter() {
    node = 3;
    backlog.basis = Backlog::kLoading;
    is_overload = false;
  }
};

TEST_F(LaggingVoter, GetsNoRoomWhileItGainsByItself) { EXPECT_DOUBLE_EQ(run(5s, 1), 1); }

TEST_F(LaggingVoter, GetsNoRoomIfItIsAnOutlier) { EXPECT_DOUBLE_EQ(run(5s, 0.24), 1); }

TEST_F(LaggingVoter, GetsNoRoomUnlessItIsLoading) {
  backlog.basis = 0;
  EXPECT_DOUBLE_EQ(run(5s, 0.6), 1);
}

TEST_F(LaggingVoter, GetsNoRoomIfItCouldNotKeepUpAfterwards) {
  backlog.speed = static_cast<std::uint64_t>(1000 * 0.8 * kCommon);
  EXPECT_DOUBLE_EQ(run(5s, 0.6), 1);
}

TEST_F(LaggingVoter, GetsNoRoomForAShortStall) {
  run(100ms, 1);
  EXPECT_DOUBLE_EQ(run(200ms, 0.3), 1);
  EXPECT_DOUBLE_EQ(run(1s, 1), 1);
}

TEST_F(LaggingVoter, GetsRoomWithoutAnOverloadOnceItKeepsLosingGround) {
  EXPECT_DOUBLE_EQ(run(250ms, 0.75), 1);
  EXPECT_FALSE(room.is_made());
  run(100ms, 0.75);
  EXPECT_TRUE(room.is_made());
  EXPECT_NEAR(run(3s, 0.75) * kHeld, kLeastShare * 0.75 * kCommon, 10);
  run(1300ms, 0.75);
  EXPECT_LE(backlog.owed, 0);
  EXPECT_FALSE(room.is_made());
  EXPECT_DOUBLE_EQ(run(10ms, 0.75), 1);
}

TEST_F(LaggingVoter, GetsRoomEverMoreSeldomWhileThatIsOfNoUse) {
  run(400ms, 0.75);
  EXPECT_GT(run(5s, 0), 0.97);
  EXPECT_GT(run(5s, 0), 0.99);
}

TEST_F(OneLaggard, GetsAThirdOfItsCapacityUntilItHasCaughtUp) {
  run(100ms, 0.75);
  EXPECT_NEAR(run(3s, 0.75) * kHeld, kLeastShare * 0.75 * kCommon, 10);
  run(1200ms, 0.75);
  EXPECT_LE(backlog.owed, 0);
  EXPECT_DOUBLE_EQ(run(10ms, 0.75), 1);
}

TEST_F(OneLaggard, LeavesAPaceThatRisesFromWhatWasHeldAndThenEnds) {
  while (backlog.owed > 0 && now < Instant{1005s}) run(1ms, 0.75);
  EXPECT_NEAR(pace.value_or(0) / 1000, kHeld, 0.01 * kHeld);
  run(200ms, 0.75);
  EXPECT_EQ(pace, std::nullopt);
}

TEST_F(OneLaggard, GetsNoRoomBehindAFullLinkIfItsRingWillLast) {
  backlog.keeps = 200'000'000;
  EXPECT_DOUBLE_EQ(run(11s, 1), 1);
  EXPECT_LE(backlog.owed, 0);
}

TEST_F(OneLaggard, CatchesUpBehindAFullLinkBeforeItsRingIsFull) {
  backlog.keeps = 1'000'000;
  while (backlog.owed > 0 && now < Instant{1003s}) run(1ms, 1);
  EXPECT_LE(backlog.owed, 0);
  EXPECT_EQ(backlog.dropped, 0U);
}

TEST_F(OneLaggard, CatchesUpBehindAFullLinkThoughItsRingIsFull) {
  backlog.keeps = 0;
  EXPECT_GT(run(2400ms, 1), 1.0 / 3);
  EXPECT_LE(backlog.owed, 0);
}

TEST_F(OneLaggard, GetsRoomEverMoreSeldomWhileThatIsOfNoUseAndAgainOnceItIs) {
  run(100ms, 0.8);
  EXPECT_GT(run(5s, 0), 0.97);
  EXPECT_GT(run(5s, 0), 0.99);
  run(7s, 0.8);
  EXPECT_LT(run(1s, 0.8), 0.6);
}

TEST_F(OneLaggard, GetsRoomEverMoreSeldomIfItKeepsLosingWhatItGained) {
  const auto fail_after_each_second = [&](int seconds) {
    double written = 0;
    for (int second = 0; second < seconds; second++) {
      backlog.owed = 10'000'000;
      written += run(1s, 0.9) / seconds;
    }
    return written;
  };
  EXPECT_LT(fail_after_each_second(2), 0.7);
  fail_after_each_second(30);
  EXPECT_GT(fail_after_each_second(60), 0.97);
}

TEST_F(OneLaggard, GetsRoomEverMoreSeldomThoughItIsSilentByTurns) {
  double written = 0;
  for (int turn = 0; turn < 50; turn++) {
    is_silent = true;
    run(100ms, 0);
    is_silent = false;
    run(40ms, 0.8);
    written += run(100ms, 0) / 50;
  }
  EXPECT_GT(written, 0.95);
}

TEST_F(OneLaggard, GetsRoomOnlyBrieflyIfItWasMerelySlowToStart) {
  run(40ms, 0.6);
  run(60ms, 1);
  EXPECT_DOUBLE_EQ(run(1s, 1), 1);
}

TEST_F(OneLaggard, StaysAnOutlierThoughASnapshotReplacesWhatItOwed) {
  run(100ms, 0.4);
  backlog.owed = 1;
  backlog.basis++;
  EXPECT_DOUBLE_EQ(run(1s, 0.4), 1);
}

TEST_F(OneLaggard, IsAnOutlierIfItAppliesSlowlyWhateverItsLinkBrings) {
  backlog.keeps = 0;
  backlog.speed = static_cast<std::uint64_t>(0.4 * kCommon * 1000);
  EXPECT_DOUBLE_EQ(run(1s, 1), 1);
}

}  // namespace
}  // namespace tidecast::flow
