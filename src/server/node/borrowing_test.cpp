#include "node/borrowing.hpp"

#include <gtest/gtest.h>

namespace tidecast::node {
namespace {

class Borrower : public testing::Test {
 protected:
  void pass(Duration time) {
    for (const Instant end = now + time; now < end;) {
      now += Borrowing::kLookEvery;
      sight.node_busy += duration_cast<Duration>(node_share * Borrowing::kLookEvery);
      if (borrowing.seated() > 0) {
        sight.applier_busy += duration_cast<Duration>(applier_share * Borrowing::kLookEvery);
        seated_for += Borrowing::kLookEvery;
      }
      if (borrowing.called() > 0) called_for += Borrowing::kLookEvery;
      if (!borrowing.is_due(now)) continue;
      std::array<Duration, 2> ran{};
      for (std::size_t thread = 0; thread < ran.size(); ++thread)
        ran[thread] = duration_cast<Duration>(core_shares[thread] * Borrowing::kLookEvery);
      sight.ran = ran;
      borrowing.look(now, sight);
    }
  }
  void fall_behind() {
    sight.serves = false;
    sight.backlog = 10 << 20;
    node_share = 1;
  }

  Instant now{1h};
  Borrowing borrowing{2, now};
  Borrowing::Sight sight;
  double node_share = 0.7, applier_share = 0.9;
  std::array<double, 2> core_shares{1, 1};
  Duration called_for{}, seated_for{};
};

TEST_F(Borrower, WakesNoThreadWhileItServesOrCannotApply) {
  node_share = 1;
  pass(1s);
  fall_behind();
  sight.applies = false;
  pass(1s);
  EXPECT_EQ(called_for, 0s);
}

TEST_F(Borrower, TakesAllWhileBehindAndThenGivesThemBack) {
  fall_behind();
  pass(5ms);
  EXPECT_EQ(borrowing.seated(), 2);
  sight.backlog = 0;
  pass(100ms);
  EXPECT_EQ(borrowing.seated(), 2);
  sight.serves = true;
  pass(2 * Borrowing::kWindow);
  EXPECT_EQ(borrowing.called(), 0);
}

TEST_F(Borrower, IsBehindIfItRefusesAndHasNoTimeToSpare) {
  fall_behind();
  sight.backlog = 0;
  pass(8ms);
  EXPECT_EQ(borrowing.seated(), 2);
}

TEST_F(Borrower, GivesTheCoresBackIfItCannotUseThem) {
  fall_behind();
  pass(4ms);
  sight.backlog = 0;  // As behind a narrow link.
  applier_share = node_share = 0.1;
  pass(2 * Borrowing::kWindow);
  EXPECT_EQ(borrowing.called(), 0);
}

TEST_F(Borrower, HoldsThemLongerIfItIsSoonBehindAgainButNotThroughAStall) {
  for (int relapse = 0; relapse < 4; relapse++) {
    pass(500ms);
    fall_behind();
    pass(4ms);
    sight.serves = true;
  }
  pass(900ms);
  EXPECT_EQ(borrowing.seated(), 2);
  core_shares[0] = 0;
  pass(200us);
  EXPECT_EQ(borrowing.seated(), 0);
}

TEST_F(Borrower, LetsACoreWakeBeforeItsTrial) {
  core_shares = {0, 0};
  fall_behind();
  while (borrowing.called() == 0) pass(100us);
  pass(400us);
  core_shares = {1, 1};
  pass(2ms);
  EXPECT_EQ(borrowing.seated(), 1);
  EXPECT_EQ(borrowing.failed_trials(), 0);
}

TEST_F(Borrower, GivesNoWorkToAThreadThatSharesItsCoreAndSeldomTries) {
  core_shares = {0.6, 0.6};
  fall_behind();
  pass(1s);
  EXPECT_LT(called_for, 100ms);
  EXPECT_EQ(seated_for, 0s);
  core_shares[0] = 1;
  pass(20ms);
  EXPECT_EQ(borrowing.seated(), 1);
  pass(1s);
  EXPECT_EQ(borrowing.seated(), 1);
}

}  // namespace
}  // namespace tidecast::node
