#include "replication/date_check.hpp"

#include <gtest/gtest.h>

namespace tidecast::replication {
namespace {

constexpr Duration kLead = 1'800'000'000s;

class Dates : public testing::Test {
 protected:
  std::int64_t date(Duration error = {}) const { return (now.time_since_epoch() + kLead + error) / 1ns; }
  // The voters from 1 on answer a beacon, each with so wrong a date.
  void hear(std::initializer_list<Duration> errors, Duration round_trip = 1ms) {
    check.on_beacon_sent(now += 1s, ++beacons);
    now += round_trip;
    for (NodeId voter = 1; const Duration error : errors) check.on_echo(now, voter++, beacons, date(error));
  }
  bool trusts(Duration error = {}) { return check.trusted_lead(now, date(error)).has_value(); }

  DateCheck check;
  Instant now{1h};
  std::uint64_t beacons = 0;
};

TEST_F(Dates, NeedTwoOtherVotersWithinTheTolerance) {
  EXPECT_FALSE(trusts());
  hear({0s});
  EXPECT_FALSE(trusts());
  hear({1h, 99ms, -1h, -99ms});
  EXPECT_EQ(check.trusted_lead(now, date()), kLead);
  hear({0s, 102ms, -102ms, 1h});
  EXPECT_FALSE(trusts());
}

TEST_F(Dates, AreDistrustedAsSoonAsTheOwnOneStepsAndTrustedOnceItIsMended) {
  hear({0s, 0s, 0s, 0s});
  EXPECT_FALSE(trusts(-1s));
  EXPECT_FALSE(trusts(24h));
  EXPECT_TRUE(trusts());
}

TEST_F(Dates, ThatAllWentBackAreDistrustedUntilTheyHaveCaughtUp) {
  hear({0s, 0s});
  EXPECT_TRUE(trusts());
  hear({-5s, -5s});
  EXPECT_FALSE(trusts(-5s));
  now += 4s;
  EXPECT_TRUE(trusts(-5s));
}

TEST_F(Dates, CountOnlyIfTheyAreNewAndCameQuickly) {
  hear({0s, 0s}, 60ms);
  EXPECT_FALSE(trusts());
  check.on_beacon_sent(now, ++beacons);
  for (const NodeId voter : {1, 2}) check.on_echo(now, voter, beacons - 1, date());
  EXPECT_FALSE(trusts());
  hear({0s, 0s});
  EXPECT_TRUE(trusts());
  now += 31s;
  EXPECT_FALSE(trusts());
}

}  // namespace
}  // namespace tidecast::replication
