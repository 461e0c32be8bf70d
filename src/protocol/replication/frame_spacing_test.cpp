#include "replication/frame_spacing.hpp"

#include <gtest/gtest.h>

#include <functional>

#include "replication/clump_gauge.hpp"

namespace tidecast::replication {
namespace {

constexpr Instant kStart{1000s};
constexpr Timers kTimers{.frame_gap = 6us, .frame_slack = 30us};
constexpr Clumping kPairs{2 * Clumping::kOne};

// The readings of 100 ms, with a turn every 50 µs.
std::vector<int> readings(const std::function<int(int turn)>& frames_in) {
  ClumpGauge gauge(kTimers.behind_notice());
  std::vector<int> found;
  for (int turn = 0; turn < 2000; turn++) {
    for (int frame = 0; frame < frames_in(turn); frame++) gauge.on_frame();
    if (const auto reading = gauge.on_turn(kStart + turn * 50us)) found.push_back(reading->frames_a_turn);
  }
  return found;
}

// `replicas` report pairs for 100 ms. Returns the time after that.
Instant complain(FrameSpacing& spacing, NodeId replicas) {
  Instant now = kStart;
  for (; now < kStart + 100ms; now += kTimers.behind_notice()) {
    for (NodeId replica = 0; replica < replicas; replica++)
      spacing.on_clumping(now, kVoters + replica, kPairs);
  }
  return now - kTimers.behind_notice();
}

TEST(ClumpGauge, ReportsSteadyClumpsOnceAWindow) {
  EXPECT_EQ(readings([](int turn) { return turn % 2 * 2; }), std::vector<int>(42, kPairs.frames_a_turn));
}

TEST(ClumpGauge, IgnoresSingleFramesAndAStall) {
  EXPECT_TRUE(readings([](int) { return 1; }).empty());
  EXPECT_TRUE(readings([](int turn) { return turn % 100 == 0 ? 64 : 1; }).empty());
}

TEST(ClumpGauge, SaysNothingWhileGapsKeepComing) {
  ClumpGauge gauge(kTimers.behind_notice());
  for (int turn = 0; turn < 2000; turn++) {
    const Instant now = kStart + turn * 50us;
    if (turn % 40 == 0) gauge.on_gap(now);
    gauge.on_frame();
    gauge.on_frame();
    EXPECT_FALSE(gauge.on_turn(now));
  }
}

TEST(FrameSpacing, TwoReplicasChangeNothing) {
  FrameSpacing spacing(kTimers);
  EXPECT_EQ(spacing.gap(complain(spacing, 2)), kTimers.frame_gap);
}

TEST(FrameSpacing, ManyNoticesAtOnceWidenItOnce) {
  FrameSpacing spacing(kTimers);
  int widenings = 0;
  for (NodeId node = 0; node < 64; node++) widenings += spacing.on_clumping(kStart, node, {255});
  EXPECT_EQ(widenings, 1);
  EXPECT_EQ(spacing.gap(kStart), 2 * kTimers.frame_gap);
}

TEST(FrameSpacing, GrowsByTheSlackAndShrinksBack) {
  FrameSpacing spacing(kTimers);
  const Instant end = complain(spacing, 3);
  EXPECT_EQ(spacing.gap(end), 36us);
  EXPECT_EQ(spacing.gap(end + 480ms), 18us);
  EXPECT_EQ(spacing.gap(end + 3s), kTimers.frame_gap);
}

TEST(FrameSpacing, GrowsFromZeroButNeverDelaysAHeartbeat) {
  constexpr Timers kLoose{.frame_gap = 0us, .frame_slack = 1h};
  FrameSpacing spacing(kLoose);
  EXPECT_EQ(spacing.gap(complain(spacing, 3)), kLoose.heartbeat);
}

TEST(FrameSpacing, StaysWithoutSlack) {
  constexpr Timers kDefaults;
  FrameSpacing spacing(kDefaults);
  EXPECT_EQ(spacing.gap(complain(spacing, 64)), kDefaults.frame_gap);
}

}  // namespace
}  // namespace tidecast::replication
