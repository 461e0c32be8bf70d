#include "freshness/clock_bound.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace tidecast::freshness {
namespace {

constexpr Duration kTrip = 20us;  // One way.
constexpr Duration kReach = 3ms;

class Clocks : public testing::Test {
 protected:
  void pass(Duration time) {
    local += time;
    remote += time;
  }
  Stamp stamp() const { return Stamper(7).at(remote); }
  std::optional<Duration> probe(Duration trip = kTrip) {
    pass(1us);
    const Instant asked = local;
    pass(trip);
    bound.on_answer(asked, stamp(), kReach);
    return hear(trip);
  }
  std::optional<Duration> hear(Duration trip = kTrip) {
    const Stamp sent = stamp();
    pass(trip);
    return bound.check(local, sent);
  }

  Instant local{1000s}, remote{50s};
  ClockBound bound{{.renewal = 100ms, .life = 300ms, .tight = 250us}};
};

TEST_F(Clocks, SoundClocksAreNeverDoubtedAndNoStampIsPlacedLaterThanItWasTaken) {
  for (std::uint64_t seed = 0; seed < 200; seed++) {
    Random random(seed);
    const double rate = 1 + (random.fraction() - 0.5) * 0.00099;
    const auto stamp_at = [&](Instant time) {
      return Stamper(seed).at(Instant(duration_cast<Duration>(time.time_since_epoch() * rate)));
    };
    ClockBound sound({100ms, 300ms, 250us});
    for (int step = 0; step < 200; step++) {
      const Instant asked = local;
      pass(Duration(random.below(3'000'000)));
      const Instant taken = local;
      if (random.chance(0.5)) sound.on_answer(asked, stamp_at(taken), kReach);
      pass(Duration(random.below(50'000'000) >> random.below(26)));
      ASSERT_FALSE(sound.check(local, stamp_at(taken))) << "seed " << seed;
      ASSERT_TRUE(!sound.is_known() || sound.earliest(stamp_at(taken)) <= taken) << "seed " << seed;
    }
  }
}

TEST_F(Clocks, AHeldClockIsFoundByTheNextStampAndOneProbeMendsIt) {
  probe();
  remote += 1s;
  EXPECT_NEAR(to_seconds(hear().value()), -1, 0.001);
  EXPECT_FALSE(bound.wants_probe());  // Its answer would be taken for one from before the fault.
  hear();
  EXPECT_TRUE(bound.is_in_doubt() && bound.wants_probe() && !bound.is_known());
  EXPECT_FALSE(probe());
  EXPECT_FALSE(bound.is_in_doubt());
  EXPECT_EQ(bound.earliest(stamp()), local - kTrip - 11ns);
}

TEST_F(Clocks, AnAnswerFromBeforeTheFaultIsIgnored) {
  probe();
  const Instant asked = local;
  const Stamp answer = stamp();
  remote += 1s;
  ASSERT_TRUE(hear());
  bound.on_answer(asked, answer, kReach);
  hear();
  EXPECT_FALSE(bound.is_known());
}

TEST_F(Clocks, AHoldThatLateFramesHideIsForgottenWhenItsBoundExpires) {
  probe();
  remote += 5ms;
  for (int probes = 0; probes < 3; probes++) {
    pass(90ms);
    ASSERT_FALSE(probe(6ms));
  }
  EXPECT_LE(bound.earliest(stamp()), local);
}

TEST_F(Clocks, AHoldThatLateFramesHideMisleadsOnlyAsFarAsABoundReaches) {
  probe();
  const Instant held = local;
  // Each stamp arrives as late as the clock was held, so both seem to run on.
  for (int frames = 0; frames < 1000; frames++) ASSERT_FALSE(hear(100us));
  EXPECT_LE(bound.proven(stamp()).value(), held + kReach);
}

TEST_F(Clocks, AStampFromBeforeThePrimaryWasHeldIsNotPlacedByALaterAnswer) {
  const Stamp before_any_bound = stamp();
  pass(1us);
  bound.on_answer(local, stamp(), 100ms);  // It reaches past the hold.
  hear(10ms);
  const Stamp before = stamp();
  const Instant taken = local;
  local += 5ms;  // Too little for that slow round trip to reveal.
  ASSERT_FALSE(probe());
  EXPECT_LE(bound.proven(before).value(), taken);
  EXPECT_FALSE(bound.proven(before_any_bound));
}

TEST_F(Clocks, AJumpAheadIsFoundByTheNextProbe) {
  probe();
  local += 10ms;
  EXPECT_FALSE(hear());
  EXPECT_NEAR(to_seconds(probe().value()), 0.01, 0.0001);
}

TEST_F(Clocks, ADriftingClockStaysInDoubtUntilItHasKeptTimeForAWhile) {
  int faults = 0;
  for (int step = 0; step < 1000; step++) {
    pass(1ms);
    remote += 10us;
    faults += (bound.wants_probe() ? probe() : hear()).has_value();
    ASSERT_TRUE(faults < 2 || bound.is_in_doubt());
  }
  EXPECT_GT(faults, 100);
  for (int step = 0; step < 4; step++) {
    pass(100ms);
    probe();
  }
  EXPECT_FALSE(bound.is_in_doubt());
}

TEST_F(Clocks, ProbesAreWantedForAsLongAsTheBestBoundIsTooLooseToServeBy) {
  for (int probes = 0; probes < 20; probes++) {
    probe(1ms);
    EXPECT_TRUE(bound.wants_probe());
  }
  probe(200us);
  EXPECT_FALSE(bound.wants_probe());
}

TEST_F(Clocks, ProbesAreWantedUntilABoundIsTightOrFourWereLooseAndAgainBeforeItExpires) {
  for (int probes = 0; probes < 4; probes++) {
    EXPECT_TRUE(bound.wants_probe());
    probe(200us);
  }
  EXPECT_FALSE(bound.wants_probe());
  hear(101ms);
  EXPECT_TRUE(bound.wants_probe() && bound.is_known());
  probe();
  EXPECT_FALSE(bound.wants_probe());
  hear(301ms);
  EXPECT_FALSE(bound.is_known());
}

}  // namespace
}  // namespace tidecast::freshness
