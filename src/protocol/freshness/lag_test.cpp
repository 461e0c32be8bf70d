#include "freshness/lag.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.hpp"

namespace tidecast::freshness {
namespace {

constexpr Instant kStart{1000s};
constexpr Duration kHop = 10us;

// Times are the follower's. Each write takes one byte.
class Lag : public testing::Test {
 protected:
  Stamp stamp(Instant now) const { return Stamper(7).at(now + (now - kStart) * drift_ppm / 1'000'000); }

  void probe(Instant answered) {
    clock.on_answer(answered - 2 * kHop, stamp(answered - kHop), 1h);
    clock.check(answered, heard);
  }
  void commit(Instant now, std::uint64_t writes) { commits.note(stamp(now), committed = committed + writes); }
  void broadcast(Instant now, bool is_lost = false) {
    if (!is_lost) {
      meter.on_frame(heard = stamp(now), committed, commits.ages(stamp(now)));
      clock.check(now + kHop, heard);
    }
    commits.on_announced();
  }
  void apply(Instant now, std::uint64_t writes) {
    meter.on_applied(now, applied, applied + writes, writes);
    meter.on_turn_ended(now, clock);
    applied = applied + writes;
  }
  void begin() {
    probe(kStart);
    broadcast(kStart);
  }
  void expect_bounds(double least_us, double most_us) const {
    EXPECT_NEAR(to_microseconds(lags.at_least.max()), least_us, 1);
    EXPECT_NEAR(to_microseconds(lags.at_most.max()), most_us, 1);
  }

  std::int64_t drift_ppm = 0;
  Position committed, applied;
  Stamp heard;
  CommitTimes commits;
  ClockBound clock{{100ms, 300ms, 250us}};
  Lags lags;
  LagMeter meter{lags};
};

TEST_F(Lag, CountsFromTheCommitAndIsAsWideAsARoundTrip) {
  begin();
  commit(kStart + 100us, 3);
  broadcast(kStart + 130us);
  apply(kStart + 150us, 3);
  expect_bounds(40, 60);
  EXPECT_EQ(lags.at_most.count(), 3);
}

TEST_F(Lag, ALostFrameWidensTheBounds) {
  begin();
  commit(kStart + 100us, 1);
  broadcast(kStart + 100us, /*is_lost=*/true);
  commit(kStart + 200us, 1);
  broadcast(kStart + 200us);
  apply(kStart + 250us, 2);
  expect_bounds(40, 260);
}

TEST_F(Lag, ACommitTooOldForTheFrameIsStillBounded) {
  begin();
  commit(kStart + 1ms, 1);
  broadcast(kStart + 71ms);
  apply(kStart + 72ms, 1);
  EXPECT_GE(lags.at_most.max(), 71ms);
}

TEST_F(Lag, LeavesOutWhatItCannotBound) {
  commit(kStart, 5);
  broadcast(kStart);
  commit(kStart + 20us, 2);
  broadcast(kStart + 20us);
  probe(kStart + 40us);
  apply(kStart + 50us, 6);
  clock.distrust(kStart + 60us);
  apply(kStart + 70us, 1);
  EXPECT_EQ(lags.at_most.count(), 0);
}

class LagWithDrift : public Lag, public testing::WithParamInterface<int> {};

TEST_P(LagWithDrift, EveryWriteLiesWithinItsBoundsThroughLossAndPauses) {
  drift_ppm = GetParam();
  Random random(1);
  std::deque<Instant> unapplied;  // When each write was committed.
  Position known;
  begin();
  Instant now = kStart + kHop;
  for (int frame = 1; frame < 20'000; frame++) {
    for (std::uint64_t left = random.below(3); left > 0; left--)
      commit(unapplied.emplace_back(now += Duration(1 + random.below(30'000))), 1);
    const bool is_lost = random.below(10) == 0, is_paused = frame % 1000 > 800;
    broadcast(now += Duration(1 + random.below(30'000)), is_lost);
    now += kHop;
    if (!is_lost) known = committed;
    if (frame % 2500 == 0) probe(now);
    if (is_paused || known == applied) continue;

    const std::uint64_t writes = 1 + random.below(known - applied);
    lags = {};
    apply(now, writes);
    ASSERT_EQ(lags.at_least.count(), writes);
    ASSERT_GE(lags.at_most.max(), now - unapplied.front());
    ASSERT_LE(lags.at_least.max(), now - unapplied[writes - 1]);
    unapplied.erase(unapplied.begin(), unapplied.begin() + static_cast<std::ptrdiff_t>(writes));
  }
}

INSTANTIATE_TEST_SUITE_P(Ppm, LagWithDrift, testing::Values(-499, 0, 499));

}  // namespace
}  // namespace tidecast::freshness
