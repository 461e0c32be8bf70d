#include "replication/rescue.hpp"

#include <gtest/gtest.h>

namespace tidecast::replication {
namespace {

using enum Rescue::State;
using Kind = Rescue::Step::Kind;

// Node 0 has just lost its table and its primary.
class RescueTest : public testing::Test {
 protected:
  // Takes turns until there is something to do, or for that long. Nodes 1 to `others` are heard in each.
  Rescue::Step run(Duration most) {
    for (const Instant end = now + most; now < end;) {
      now += 1ms;
      for (NodeId node = 1; node <= others; node++) plight.voters[node] = {now, now, false, can_lead};
      if (hears_primary) plight.heard_primary = now;
      if (const Rescue::Step step = rescue.on_wanting(now, plight); step.kind != Kind::wait) return step;
    }
    return {};
  }
  // A primary is heard, but its epoch does not open.
  void begin_to_abstain() {
    plight.needs_table = can_lead = hears_primary = true;
    ASSERT_EQ(run(timers.rescue_patience()).kind, Kind::wait);
    ASSERT_EQ(rescue.state(), abstaining);
    ASSERT_TRUE(rescue.abstains(now));
  }

  Timers timers;
  Rescue rescue{0, timers};
  Instant now{1h};
  Rescue::Plight plight{.is_log_on_disk = true, .heard_primary = now, .heard_opened = now};
  NodeId others = 2;
  bool can_lead = false, hears_primary = false;
};

TEST_F(RescueTest, ItLeavesTheTableToAPrimaryThatItHears) {
  hears_primary = true;
  EXPECT_EQ(run(10s).kind, Kind::wait);
  EXPECT_EQ(rescue.state(), waiting);
}

TEST_F(RescueTest, ItReloadsIfItsSnapshotsAreBadAndTheEpochDoesNotOpen) {
  hears_primary = plight.hears_open_epoch = true;
  plight.snapshots_refused++;
  EXPECT_EQ(run(10s).kind, Kind::wait);
  plight.hears_open_epoch = false;
  EXPECT_EQ(run(10s).kind, Kind::wait);
  for (int tries = 0; tries < 2; tries++) {
    plight.snapshots_refused++;
    EXPECT_EQ(run(timers.rescue_patience() / 2).kind, Kind::wait);
  }
  EXPECT_EQ(run(timers.rescue_patience() / 2).kind, Kind::reload);
  rescue.on_whole(now);
  EXPECT_EQ(run(10s).kind, Kind::wait);
}

TEST_F(RescueTest, ItReloadsOnceAMajorityHasElectedNobodyAndWaitsAsLongAfterAFailure) {
  for (int tries = 0; tries < 2; tries++) {
    const Instant start = now;
    EXPECT_EQ(run(10s).kind, Kind::reload);
    EXPECT_EQ(rescue.state(), reloading);
    EXPECT_EQ(now - start, timers.rescue_patience() + timers.fruitless_elections());
  }
}

TEST_F(RescueTest, ItDoesNotReloadWithoutAMajorityOrFromADiskThatLacksSomeOfItsLog) {
  others = 1;
  EXPECT_EQ(run(10s).kind, Kind::wait);
  others = 4;
  plight.is_log_on_disk = false;
  EXPECT_EQ(run(10s).kind, Kind::wait);
}

TEST_F(RescueTest, WithNoLenderItExitsOnlyIfAllFiveAreUp) {
  plight.needs_table = true;
  others = 3;
  EXPECT_EQ(run(10s).kind, Kind::wait);
  others = 4;
  EXPECT_EQ(run(10s).kind, Kind::exit);
}

TEST_F(RescueTest, ItTriesEachLenderAndThenTheSecondNetwork) {
  plight.needs_table = can_lead = true;
  for (NodeId loan = 0; loan < 4; loan++) {
    const Rescue::Step step = run(10s);
    ASSERT_EQ(step.kind, Kind::borrow);
    EXPECT_EQ(step.lender, 1 + loan % 2);
    EXPECT_EQ(step.prefers_network_b, loan >= 2);
    rescue.on_loading(now += 5s, true);
    EXPECT_EQ(rescue.state(), borrowing);
    EXPECT_EQ(run(timers.loan_gap() - 1ms).kind, Kind::wait);
  }
}

TEST_F(RescueTest, ItVotesAgainIfThePrimaryDoesNotFallSilent) {
  begin_to_abstain();
  EXPECT_EQ(run(timers.abstention()).kind, Kind::wait);
  EXPECT_EQ(rescue.state(), waiting);
  EXPECT_FALSE(rescue.abstains(now));
}

TEST_F(RescueTest, ItVotesAgainAsSoonAsItHasATable) {
  begin_to_abstain();
  rescue.on_loading(now += 1ms, false);
  EXPECT_TRUE(rescue.abstains(now));
  rescue.on_whole(now += 1ms);
  EXPECT_FALSE(rescue.abstains(now));
}

TEST_F(RescueTest, ASuspectTableIsCondemnedOnlyIfItHoldsAnOpeningUpWithoutABreak) {
  rescue.on_whole(now);
  EXPECT_FALSE(rescue.on_holding_up(now += timers.longest_suspicion() - 1ms));
  EXPECT_EQ(rescue.state(), doubting);
  rescue.on_whole(now);
  EXPECT_FALSE(rescue.on_holding_up(now + 1ms));
  EXPECT_TRUE(rescue.on_holding_up(now + timers.longest_suspicion()));
  EXPECT_EQ(rescue.state(), waiting);
}

TEST_F(RescueTest, ImpossibleStepsAreRefused) {
  EXPECT_THROW(rescue.on_loading(now, true), std::logic_error);
  plight.needs_table = can_lead = true;
  ASSERT_EQ(run(10s).kind, Kind::borrow);
  EXPECT_THROW(static_cast<void>(rescue.on_holding_up(now)), std::logic_error);
}

}  // namespace
}  // namespace tidecast::replication
