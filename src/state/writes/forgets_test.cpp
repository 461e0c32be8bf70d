#include <gtest/gtest.h>

#include "base/test_open_bug.hpp"
#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

constexpr Outcome kTurnedAway{.status = Status::not_primary};

Clauses order(std::int64_t request, std::string_view name = "desk") {
  return {once(name, request), put("order", "placed")};
}

TEST(Once, ALateCopyIsNotAppliedAgainAfterItsNameIsForgotten) {
  Primary primary;
  const std::size_t slow = primary.connect(), quick = primary.connect();
  ASSERT_EQ(primary.write_on(quick, {order(1), {forget("desk"), remove("order")}}),
            (std::vector{done(1), done(2)}));
  EXPECT_EQ(primary.write_on(slow, {{put("before", "")}, order(1), {put("order", "behind")}}),
            (std::vector{done(3), kTurnedAway, kTurnedAway}));
  EXPECT_EQ(primary.write_on(slow, {{put("order", "in the next batch")}}), std::vector{kTurnedAway});
  primary.apply_all();
  EXPECT_EQ(primary.value("order"), std::nullopt);
  EXPECT_EQ(primary.write_on(primary.connect(), {order(1)}), std::vector{done(4)});
}

TEST(Once, NorIsALateCopyOfALaterRequestOnceTheNameIsUsedAgain) {
  Primary primary;
  const std::size_t slow = primary.connect(), quick = primary.connect();
  primary.write_on(slow, {order(1)});
  ASSERT_EQ(primary.write_on(quick, {order(2), {forget("desk")}, order(1)}).back(), done(4));
  EXPECT_EQ(primary.write_on(slow, {order(2)}), std::vector{kTurnedAway});
  EXPECT_EQ(primary.write_on(quick, {order(2)}), std::vector{done(5)});
}

TEST(Forgets, SpareOtherNamesAndClaimedWrites) {
  Primary primary;
  const std::size_t old = primary.connect();
  primary.write_on(primary.connect(), {order(1), {forget("desk")}});
  primary.apply_all();
  primary.fail_over(1);
  EXPECT_EQ(primary.write_on(old, {order(1, "other"), {claim("desk")}, {once("desk", 1, 5)}}),
            (std::vector{done(4), done(5), done(6)}));
}

TEST(Forgets, OneThatIsTakenBackLeavesTheOneBefore) {
  Primary primary;
  const std::size_t older = primary.connect();
  primary.write_on(primary.connect(), {order(1), {forget("desk")}, order(1)});
  primary.apply_all();
  const std::size_t newer = primary.connect();
  primary.write({forget("desk")});
  primary.fail_over(1);
  EXPECT_EQ(primary.write_on(older, {order(2)}), std::vector{kTurnedAway});
  EXPECT_EQ(primary.write_on(newer, {order(2)}), std::vector{done(5)});
}

TEST(Forgets, AStandbyKnowsThoseThatItHasApplied) {
  Primary primary;
  Forgets standbys({3, 4});
  primary.write({put("k", "as from a snapshot")});
  primary.apply_all();
  primary.applier.keep_up(standbys);
  primary.write({claim("desk")});
  primary.write({release("desk", 2)});
  primary.apply_all();
  EXPECT_EQ(standbys.last_claim("desk"), 2);
  EXPECT_TRUE(standbys.may_be_forgotten_after("desk", {2}));
  EXPECT_FALSE(standbys.may_be_forgotten_after("desk", {3}));
  EXPECT_TRUE(standbys.may_be_forgotten_after("other", {0}));
  EXPECT_FALSE(standbys.may_be_forgotten_after("other", {1}));
}

TEST(Forgets, AnyNameMayHaveBeenForgottenInWritesThatWereNotSeen) {
  Forgets forgets({3, 4});
  forgets.add("desk", {2}, 1, nullptr);
  forgets.on_applied({5});
  forgets.resume_at({9});
  Caller older{.id = 1, .opened_at = {8}}, newer{.id = 2, .opened_at = {9}};
  EXPECT_TRUE(forgets.may_be_late("any", older));
  EXPECT_FALSE(forgets.may_be_late("any", newer));
  EXPECT_EQ(forgets.last_claim("desk"), 0);
}

TEST(Forgets, PastTheirReachOnlyAConnectionThatKeptWritingGoesOn) {
  Forgets forgets({3, 4});
  Caller busy{.id = 1}, idle{.id = 2};
  for (std::uint64_t write = 1; write <= Forgets::kMost + 1; ++write) {
    ASSERT_FALSE(forgets.may_be_forgotten_after("desk", {0}));
    forgets.add(std::to_string(write), {write}, write, nullptr);
    ASSERT_FALSE(forgets.may_be_late("desk", busy));
  }
  EXPECT_TRUE(forgets.may_be_late("desk", idle));
  EXPECT_TRUE(forgets.may_be_late("1", busy));
  EXPECT_EQ(forgets.last_claim("1"), 0);
  EXPECT_EQ(forgets.last_claim("2"), 2);
}

TEST(Forgets, AConnectionsOwnNeverTurnItAwayHoweverManyTheyAre) {
  Forgets forgets({3, 4});
  Caller jobs{.id = 1}, idle{.id = 2};
  std::uint64_t write = 0;
  const auto run_jobs = [&](std::size_t count) {
    while (count-- > 0) {
      const std::string name = std::to_string(++write);
      ASSERT_FALSE(forgets.may_be_late(name, jobs)) << name;
      forgets.add(name, {write}, 0, &jobs);
    }
  };
  run_jobs(2 * Forgets::kMost);
  EXPECT_TRUE(forgets.may_be_late("1", idle));
  forgets.add("desk", {++write}, 0, &idle);
  run_jobs(Forgets::kMost);
  forgets.add("one more", {++write}, 0, &jobs);
  EXPECT_TRUE(forgets.may_be_late("desk", jobs));
}

TEST(Forgets, ThoseOfAPoolTurnNoneOfItsConnectionsAway) {
  Forgets forgets({3, 4});
  Caller odd{.id = 1}, even{.id = 2};
  std::size_t refused = 0;
  for (std::uint64_t write = 1; write <= 2 * Forgets::kMost; ++write) {
    Caller& caller = write % 2 == 1 ? odd : even;
    if (forgets.may_be_late(std::to_string(write), caller)) ++refused;
    forgets.add(std::to_string(write), {write}, 0, &caller);
  }
  expect_open_bug("K328", [&] { EXPECT_EQ(refused, 0U); });
}

TEST(Claim, OneThatNamesAForgottenHolderIsUnappliedOnlyIfThatWasTheLast) {
  Primary primary;
  primary.write({claim("desk")});
  primary.write({claim("desk", 1, 70)});
  primary.write({claim("desk", 2, 80)});
  primary.write({release("desk", 3)});
  EXPECT_EQ(primary.write({claim("desk", 1, 70)}), fenced_in_doubt(0));
  EXPECT_EQ(primary.write({claim("desk", 3, 90)}), fenced(0));
}

}  // namespace
}  // namespace tidecast::writes::test
