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

TEST_F(Borrower, WakesNoThreadWhileItHasTimeOrCannotApply) {
  pass(1s);
  fall_behind();
  sight.applies = false;
  pass(1s);
  EXPECT_EQ(called_for, 0s);
}

TEST_F(Borrower, TakesAllWhileBehindThenOneThenNone) {
  fall_behind();
  pass(4ms);
  EXPECT_EQ(borrowing.seated(), 2);
  sight.backlog = 0;
  pass(100ms);
  EXPECT_EQ(borrowing.seated(), 2);
  sight.serves = true;
  node_share = 0.4;
  pass(100ms);
  EXPECT_EQ(borrowing.seated(), 1);
  applier_share = 0.2;
  pass(2 * Borrowing::kWindow);
  EXPECT_EQ(borrowing.called(), 0);
}

TEST_F(Borrower, IsBehindIfItRefusesAndHasNoTimeToSpare) {
  fall_behind();
  sight.backlog = 0;
  pass(6ms);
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

TEST_F(Borrower, TakesOneNearItsLimitAndLeavesItSoonIfItStalls) {
  node_share = 0.9;
  pass(Borrowing::kWindow + 3ms);
  EXPECT_EQ(borrowing.seated(), 1);
  pass(100ms);
  core_shares[0] = 0;
  pass(200us);
  EXPECT_EQ(borrowing.seated(), 0);
  core_shares[0] = 1;
  pass(3ms);
  EXPECT_EQ(borrowing.seated(), 1);
}

TEST_F(Borrower, GivesNoWorkToAThreadThatSharesItsCoreAndSeldomTries) {
  core_shares = {0.6, 0.6};
  node_share = 1;
  pass(10s);
  EXPECT_LT(called_for, 50ms);
  fall_behind();
  pass(1s);
  EXPECT_EQ(seated_for, 0s);
  core_shares[0] = 1;
  pass(20ms);
  EXPECT_EQ(borrowing.seated(), 1);
  pass(1s);
  EXPECT_EQ(borrowing.seated(), 1);
}

}  // namespace
}  // namespace tidecast::node
