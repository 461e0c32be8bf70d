#include <gtest/gtest.h>

#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

TEST(Claim, TwoHoldersAreNeverBothToldThatOneWriteWasTheirs) {
  Primary primary;
  EXPECT_EQ(primary.write({claim("c", 0)}), done(1));
  EXPECT_EQ(primary.write({once("c", 1, 1), put("k", "v")}), done(2));
  EXPECT_EQ(primary.write({claim("c", 0)}), fenced_in_doubt(1));
  EXPECT_EQ(primary.write({claim("c", 1)}), done(3));
  EXPECT_EQ(primary.write({once("c", 2, 3), put("k", "v")}), done(4));
  for (int epoch = 0; epoch < 2; ++epoch) {
    EXPECT_EQ(primary.write({once("c", 2, 1), put("k", "v")}), fenced(3));
    EXPECT_EQ(primary.write({once("c", 3, 1), put("k", "v")}), fenced(3));
    EXPECT_EQ(primary.write({once("c", 3), put("k", "v")}), fenced_in_doubt(3));
    EXPECT_EQ(primary.write({release("c", 1)}), fenced_in_doubt(3));
    for (const std::uint64_t holder : {1, 3})
      EXPECT_EQ(primary.write({once("c", 1, holder), put("k", "v")}), done(2));
    EXPECT_EQ(primary.write({receipt("c", 2)}), done(4));
    primary.apply_all();
    primary.fail_over(1);
  }
}

TEST(Claim, ABareRequestThatWasAppliedBeforeAForgetIsInDoubt) {
  Primary primary;
  const Clauses bare{once("c", 1), put("k", "v")};
  EXPECT_EQ(primary.write(bare), done(1));
  primary.write({forget("c")});
  EXPECT_EQ(primary.write({claim("c")}), done(3));
  EXPECT_EQ(primary.write(bare), fenced_in_doubt(3));

  primary.write({forget("c")});
  primary.write({once("c", 1), put("k", "another")});
  EXPECT_EQ(primary.write({claim("c")}), done(6));
  EXPECT_EQ(primary.write(bare), fenced_in_doubt(6));
}

TEST(Claim, ALateWriteIsRefusedAfterItsNameIsReleased) {
  Primary primary;
  primary.write({claim("c")});
  const Clauses late{once("c", 1, 1), put("k", "v")};
  EXPECT_EQ(primary.write(late), done(2));
  EXPECT_EQ(primary.write({release("c", 1)}), done(3));
  EXPECT_EQ(primary.write({release("c", 1)}), done(3));
  EXPECT_EQ(primary.write(late), fenced_in_doubt(0));
  EXPECT_EQ(primary.write({claim("c")}), done(4));
  EXPECT_EQ(primary.write(late), fenced_in_doubt(4));
  primary.write({forget("c"), remove("k")});
  primary.apply_all();
  EXPECT_EQ(primary.table.used(), kMarkCost);
}

TEST(Claim, ACopyWithTheHoldersTokenGetsItsClaimAndChangesNothing) {
  Primary primary;
  EXPECT_EQ(primary.write({claim("c", 0, 70)}), done(1));
  const Clauses old{once("c", 1, 1), put("k", "v")};
  EXPECT_EQ(primary.write(old), done(2));
  for (int epoch = 0; epoch < 2; ++epoch) {
    EXPECT_EQ(primary.write({claim("c", 1, 80)}), done(3));
    EXPECT_EQ(primary.write({claim("c", 1, 80)}), done(3));
    EXPECT_EQ(primary.write({claim("c", 0, 70)}), fenced_in_doubt(3));
    EXPECT_EQ(primary.write({claim("c", 1, 90)}), fenced_in_doubt(3));
    EXPECT_EQ(primary.write(old), done(2));
    primary.apply_all();
    primary.fail_over(1);
  }
}

TEST(Claim, ALateCopyOfAFirstOneDoesNotMakeItsRecordAgain) {
  const auto first = [](std::uint64_t since) {
    Clause clause = claim("c", 0, 70);
    clause.since = since;
    return Clauses{clause};
  };
  const auto outdated = [](std::uint64_t last) {
    return Outcome{.status = Status::outdated_in_doubt, .number = last};
  };
  Primary primary;
  primary.write({claim("other")});
  primary.write({forget("other")});
  EXPECT_EQ(primary.write(first(0)), done(3));
  EXPECT_EQ(primary.write(first(0)), done(3));
  EXPECT_EQ(primary.write({release("c", 3)}), done(4));
  for (const std::uint64_t last : {4, 5}) {
    for (const std::uint64_t since : {0, 3}) EXPECT_EQ(primary.write(first(since)), outdated(last));
    EXPECT_EQ(primary.write(first(99)), (Outcome{.status = Status::outdated, .number = last}));
    primary.apply_all();
    EXPECT_EQ(primary.table.used(), 2 * kMarkCost);
    primary.fail_over(1);
  }
  EXPECT_EQ(primary.write(first(6)), done(7));
}

TEST(Claim, ARenewalFencesTheHoldersOwnLateWritesAndKeepsItsPredecessor) {
  Primary primary;
  primary.write({claim("c", 0, 70)});
  EXPECT_EQ(primary.write({claim("c", 1, 80)}), done(2));
  EXPECT_EQ(primary.write({once("c", 1, 2), put("k", "v")}), done(3));
  EXPECT_EQ(primary.write({claim("c", 2, 80)}), done(4));
  EXPECT_EQ(primary.write({claim("c", 4, 80)}), done(5));
  for (int epoch = 0; epoch < 2; ++epoch) {
    EXPECT_EQ(primary.write({claim("c", 4, 80)}), done(5));
    EXPECT_EQ(primary.last_once("c"), done(1));
    EXPECT_EQ(primary.write({once("c", 2, 2), put("k", "late")}), fenced_in_doubt(5));
    EXPECT_EQ(primary.write({once("c", 1, 1), put("k", "v")}), fenced(5));
    for (const std::uint64_t named : {2, 4}) EXPECT_EQ(primary.write({claim("c", named, 90)}), fenced(5));
    EXPECT_EQ(primary.write({claim("c", 1, 90)}), fenced_in_doubt(5));
    primary.apply_all();
    primary.fail_over(1);
  }
  primary.write({release("c", 5)});
  primary.write({remove("k")});
  primary.apply_all();
  EXPECT_EQ(primary.table.used(), kMarkCost);
}

}  // namespace
}  // namespace tidecast::writes::test
