#include "repair/pacer.hpp"

#include <gtest/gtest.h>

#include "repair/gauge.hpp"

namespace tidecast::repair {
namespace {

constexpr Duration kWindow = 1ms;
constexpr std::size_t kFrame = 1000;

class Paced : public testing::Test {
 protected:
  void overrun(std::size_t nodes, double rate) {
    for (std::size_t i = 0; i < nodes; i++) pacer.on_overrun(now, kVoters + i, now, rate);
  }
  // Offers 100 MB/s, and returns the rate that went.
  double offer(Duration length) {
    double sent = 0;
    for (const Instant end = now + length; now < end; now += 10us) {
      if (now < pacer.free_at()) continue;
      pacer.on_sent(now, kFrame, false);
      sent += kFrame;
    }
    return sent / to_seconds(length);
  }

  Instant now{1000s};
  Pacer pacer{kWindow};
};

TEST_F(Paced, FewerThanACrowdStartNothingHoweverOftenTheyReport) {
  for (int round = 0; round < 100; round++, now += kWindow) overrun(kCrowd - 1, 1e6);
  EXPECT_FALSE(pacer.limit());
}

TEST_F(Paced, ACrowdSetsTheRateAndOneReplicaCannotLowerIt) {
  overrun(kCrowd, 20e6);
  EXPECT_NEAR(offer(4ms), 18e6, 1e6);
  overrun(1, 1e6);
  EXPECT_GE(pacer.limit(), 18e6);
  overrun(2, 10e6);
  EXPECT_NEAR(offer(4ms), 9e6, 1e6);
}

TEST_F(Paced, TheLimitIsNeverUnderTheUsualRate) {
  offer(500ms);
  overrun(kCrowd, 1e6);
  EXPECT_GT(offer(4ms), 95e6);
}

TEST_F(Paced, TheLimitRisesAndEndsOnceReportsStop) {
  overrun(kCrowd, 20e6);
  offer(100ms);
  EXPECT_FALSE(pacer.limit());
}

TEST_F(Paced, ACrowdThatNeverRecoversHoldsWritesOnlyForAWhile) {
  overrun(kCrowd, 20e6);
  for (const Instant end = now + 1250 * kWindow; now < end; overrun(kCrowd, 20e6))
    EXPECT_LT(offer(5ms), 20e6);
  EXPECT_GT(offer(5ms), 95e6);
}

TEST(Gauge, OnlyADelayThatLastsAWindowIsAQueue) {
  Gauge gauge(kWindow);
  Instant now{1000s};
  const auto receive = [&](Duration delay, Duration length) {
    for (const Instant end = now + length; now < end; now += 100us) {
      gauge.on_frame(kFrame, false);
      gauge.on_turn(now, now - delay, true);
    }
    return gauge.reading().has_queue;
  };
  EXPECT_FALSE(receive(5ms, 5 * kWindow));
  EXPECT_FALSE(receive(6ms, kWindow / 2));
  EXPECT_TRUE(receive(6ms, 2 * kWindow));
  EXPECT_DOUBLE_EQ(gauge.reading().bytes_per_second, 10e6);
  EXPECT_FALSE(receive(5ms, 2 * kWindow));
}

TEST(Gauge, LossIsChronicOnlyWhileItIsHeavyAndReadsAreRefused) {
  Gauge gauge(kWindow);
  Instant now{1000s};
  const auto lose = [&](int each_window, bool is_serving, int windows) {
    for (; windows > 0; windows--) {
      for (int frame = 0; frame < 20; frame++) gauge.on_frame(kFrame, frame < each_window);
      now += kWindow;
      gauge.on_turn(now, now, is_serving);
    }
    return gauge.is_chronic();
  };
  EXPECT_FALSE(lose(1, false, 100));
  EXPECT_FALSE(lose(6, true, 100));
  EXPECT_FALSE(lose(6, false, 10));
  EXPECT_TRUE(lose(6, false, 20));
  EXPECT_TRUE(lose(0, false, 1));
  EXPECT_FALSE(lose(0, false, 3));
}

}  // namespace
}  // namespace tidecast::repair
