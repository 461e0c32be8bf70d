#include "replication/strangers.hpp"

#include <gtest/gtest.h>

namespace tidecast::replication {
namespace {

using frame::Affiliation;
using frame::Stage;

constexpr Affiliation kEmpty{{}, Stage::empty}, kFounding{{}, Stage::founding}, kMember{{7}, Stage::member};

class Advice : public testing::Test {
 protected:
  void hear(const Affiliation& affiliation, std::initializer_list<NodeId> voters) {
    for (const Instant time : {now - 1s, now}) {
      for (const NodeId voter : voters) strangers.hear(time, affiliation, voter, false);
    }
  }
  std::string of(const Affiliation& listener, bool hears_primary = false) const {
    std::string all;
    for (const std::string& text : strangers.describe(now, {listener, true, hears_primary})) all += text;
    return all;
  }
  static bool empties(const std::string& text) { return text.find("folder away") != std::string::npos; }

  const Instant now{1000s};
  const Timers timers;
  Strangers strangers{timers};
};

TEST_F(Advice, OfAnEmptyVoterCallsNoSurvivorAStranger) {
  hear(kMember, {2, 3});
  EXPECT_EQ(of(kEmpty), "");
}

TEST_F(Advice, OfANodeThatWaitsForItsClustersPrimaryIsNone) {
  hear(kMember, {0, 1, 2, 3});
  EXPECT_EQ(of({kMember.cluster, Stage::empty}), "");
  EXPECT_NE(of({{8}, Stage::empty}), "");
}

TEST_F(Advice, OfAVoterFromInitNamesTheSurvivorsAndEmptiesNone) {
  hear(kMember, {2, 3});
  EXPECT_NE(of(kFounding).find("node 2 belongs to cluster"), std::string::npos);
  EXPECT_FALSE(empties(of(kFounding)));
}

// It may be the one that `recover` was run on.
TEST_F(Advice, EmptiesAFoundingVoterOnlyOnceThreeMembersAreUp) {
  hear(kFounding, {2});
  strangers.hear_member(now, 1);
  strangers.hear_member(now - 1h, 3);
  EXPECT_FALSE(empties(of(kMember)));
  EXPECT_TRUE(empties(of(kMember, true)));

  strangers.take_news();
  strangers.hear_member(now, 3);
  strangers.hear(now, kFounding, 2, false);
  EXPECT_TRUE(strangers.take_news());
  EXPECT_TRUE(empties(of(kMember)));
}

}  // namespace
}  // namespace tidecast::replication
