// Clocks that are held, jump or drift. The oracle excuses a node only until it has noticed, or its bounds
// expire.
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

constexpr NodeId kReplica = kVoters;

class Clocks : public Directed {
 protected:
  void SetUp() override {
    scenario.nodes = kVoters + 1;
    start();
  }
  ClockFaults& clocks() { return cluster().clock_faults; }
  std::uint64_t faults(NodeId node) { return process(node).peer().counters().clock_faults; }
  // Frames that are late by more than the bound would pass for fresh on a false clock bound.
  void expect_refusal_when_frames_are_late() {
    impose(fault::Rule{.to = nodes({kReplica}), .delay = 2 * kTimeout});
    run(4);
    EXPECT_FALSE(process(kReplica).is_serving());
    trial->settle();
  }
};

TEST_F(Clocks, AHeldReplicaNoticesAtOnceAndServesAgainAfterOneProbe) {
  clocks().hold(process(kReplica), 4 * kTimeout);
  run(4.1);
  EXPECT_EQ(faults(kReplica), 1U);
  EXPECT_FALSE(clocks().excuses(kReplica));
  run(0.4);
  EXPECT_TRUE(process(kReplica).is_serving());
  expect_refusal_when_frames_are_late();
}

TEST_F(Clocks, AHoldThatLateFramesHideMisleadsOnlyUntilTheBoundExpires) {
  impose(fault::Rule{.to = nodes({kReplica}), .delay = 2 * kTimeout});
  clocks().hold(process(kReplica), 2 * kTimeout);
  run_until([&] { return !clocks().excuses(kReplica); });
  EXPECT_EQ(faults(kReplica), 0U);
  EXPECT_FALSE(process(kReplica).is_serving());
}

TEST_F(Clocks, AHoldThatShowsMisleadsNobodyThoughLateFramesHideIt) {
  impose(fault::Rule{.to = nodes({kReplica}), .delay = 2 * kTimeout});
  clocks().hold(process(kReplica), 2 * kTimeout, true);
  for (int step = 0; step < 400; step++) {
    run(0.01);
    ASSERT_FALSE(step > 100 && process(kReplica).is_serving());
  }
  EXPECT_EQ(faults(kReplica), 1U);
  trial->settle();
}

// Its deadline and its stamps from before the hold would still look recent.
TEST_F(Clocks, APrimaryThatIsCutOffInAHoldThatShowsServesNothing) {
  impose(fault::Rule{.to = nodes({0}), .delay = 16 * kTimeout});
  clocks().hold(process(0), 8 * kTimeout, true);
  run(8.01);
  EXPECT_FALSE(process(0).is_serving());
  EXPECT_FALSE(process(0).peer().is_primary());
  trial->settle();
}

TEST_F(Clocks, EveryFollowerNoticesThatThePrimarysClockJumpedAhead) {
  clocks().jump(process(0), 4 * kTimeout);
  run(0.1);
  for (NodeId node = 1; node <= kReplica; node++) EXPECT_EQ(faults(node), 1U);
  expect_refusal_when_frames_are_late();
}

// The oracle excuses only the standbys. No stamp can reveal the jump, since frames become as late.
TEST_F(Clocks, AJumpBeforeAPrimarysElectionMisleadsNoReplica) {
  kill(0);
  run(0.5);
  impose(fault::Rule{.to = nodes({kReplica}), .delay = 2 * kTimeout});
  for (NodeId node = 1; node < kVoters; node++) clocks().jump(process(node), 2 * kTimeout);
  run(1);
  for (int step = 0; step < 200; step++) {
    run(0.1);
    ASSERT_FALSE(process(kReplica).is_serving());
  }
  EXPECT_TRUE(cluster().primary());
  trial->settle();
}

TEST_F(Clocks, AHeldPrimaryWakesDeposed) {
  clocks().hold(process(0), 8 * kTimeout);
  run(8.5);
  EXPECT_FALSE(process(0).peer().is_primary());
  trial->settle();
}

TEST_F(Clocks, ANodeWhoseClockStepsBackRefusesUntilItHasCaughtUp) {
  for (const NodeId node : {NodeId{0}, kReplica}) clocks().jump(process(node), -8 * kTimeout);
  run(7);
  for (const NodeId node : {NodeId{0}, kReplica}) {
    EXPECT_EQ(faults(node), 1U);
    EXPECT_FALSE(process(node).is_serving());
    EXPECT_EQ(process(node).table().publisher().condition(), table::Condition::clock);
  }
  EXPECT_NE(cluster().primary()->node, 0);
  trial->settle();
}

TEST_F(Clocks, AReplicaRefusesForAsLongAsItsClockDrifts) {
  clocks().drift(process(kReplica), -50'000, kForEver);
  run_until([&] { return faults(kReplica) >= 2; });
  for (int step = 0; step < 200; step++) {
    run(0.1);
    ASSERT_FALSE(process(kReplica).is_serving());
  }
  trial->settle();
}

}  // namespace
}  // namespace tidecast::sim
