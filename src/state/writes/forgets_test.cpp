#include <gtest/gtest.h>

#include "base/test_open_bug.hpp"
#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

TEST(Once, ALateCopyIsNotAppliedAgainAfterItsNameIsForgottenOrUsedAgain) {
  Primary primary;
  const Clauses order{once("desk", 1, 1), put("order", "placed")};
  EXPECT_EQ(primary.write_all(
                {{claim("desk")}, order, {forget("desk"), remove("order")}, order, {claim("desk")}, order}),
            (std::vector{done(1), done(2), done(3), fenced_in_doubt(0), done(4), fenced_in_doubt(4)}));
  primary.apply_all();
  EXPECT_EQ(primary.value("order"), std::nullopt);
}

TEST(Forgets, OneThatIsTakenBackLeavesTheOneBefore) {
  Primary primary;
  primary.write_all({{claim("desk")}, {forget("desk")}, {claim("desk")}});
  primary.apply_all();
  primary.write({forget("desk")});
  primary.fail_over(1);
  EXPECT_TRUE(primary.own.sequencer.forgets().may_be_forgotten_after("desk", {1}));
  EXPECT_FALSE(primary.own.sequencer.forgets().may_be_forgotten_after("desk", {2}));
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
  forgets.add("desk", {2}, 1);
  forgets.on_applied({5});
  forgets.resume_at({9});
  EXPECT_TRUE(forgets.may_be_forgotten_after("any", {8}));
  EXPECT_FALSE(forgets.may_be_forgotten_after("any", {9}));
  EXPECT_EQ(forgets.last_claim("desk"), 0);
}

TEST(Forgets, AnyNameMayHaveBeenForgottenPastTheirReach) {
  Forgets forgets({3, 4});
  for (std::uint64_t write = 1; write <= Forgets::kMost + 1; ++write) {
    ASSERT_FALSE(forgets.may_be_forgotten_after("desk", {0}));
    forgets.add(std::to_string(write), {write}, write);
  }
  EXPECT_TRUE(forgets.may_be_forgotten_after("desk", {0}));
  EXPECT_EQ(forgets.last_claim("1"), 0);
  EXPECT_EQ(forgets.last_claim("2"), 2);
}

void restart(Primary& primary) {
  primary.fail_over(1);
  for (Deciding* each : {&primary.own, &primary.one_by_one}) {
    EXPECT_TRUE(each->applier.rewind());
    each->sequencer.forgets().resume_at({});
    each->sequencer.start();
  }
}

TEST(Forgets, TheTableTellsWhichNamesWereNotForgottenOnceTheMemoryIsLost) {
  Primary primary;
  primary.write_all({{put("k", "v")}, {claim("desk")}, {forget("desk")}});
  primary.apply_all();
  restart(primary);
  EXPECT_EQ(primary.write({{.verb = Verb::claim, .key = "desk", .since = 1}}).status,
            Status::outdated_in_doubt);
  EXPECT_EQ(primary.write({{.verb = Verb::claim, .key = "other", .since = 1}}), done(5));
}

TEST(Forgets, AClaimThatAnEarlierReleaseCouldHaveAppliedTrustsNoMark) {
  Primary primary;
  primary.write_all({{put("k", "v")}, {put("k", "w")}});
  primary.apply_all();
  restart(primary);
  Clause resent{.verb = Verb::claim, .key = "desk", .offset = kBareSince, .since = 1};
  EXPECT_EQ(primary.write({resent}).status, Status::outdated_in_doubt);
  resent.offset = 0;
  EXPECT_EQ(primary.write({resent}).status, Status::done);
}

TEST(Forgets, NoNameIsTakenForAnotherOnceTheMemoryIsLost) {
  Primary primary;
  for (int job = 0; OnceRecord("desk", false).marked_at(primary.table) == Sequence{}; ++job) {
    primary.write_all({{claim(std::to_string(job))}, {forget(std::to_string(job))}});
    primary.apply_all();
  }
  restart(primary);
  const Outcome outcome = primary.write({{.verb = Verb::claim, .key = "desk", .since = 1}});
  expect_open_bug("K887", [&] { EXPECT_EQ(outcome.status, Status::done); });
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
