#include <gtest/gtest.h>

#include "base/random.hpp"
#include "health/constants.hpp"
#include "health/judge.hpp"
#include "health/listener.hpp"
#include "health/refusal_meter.hpp"

namespace tidecast::health {
namespace {

constexpr Duration kBeacon = 10ms;

// Node 0 is the primary.
class Beacons : public testing::Test {
 protected:
  void tick(double primary_loss, double standby_loss) {
    number++;
    for (NodeId voter = 0; voter < kVoters; voter++) {
      if (!random.chance(voter == 0 ? primary_loss : standby_loss))
        listener.on_beacon(voter, {.epoch = {1}, .number = number, .primary = 0});
    }
  }
  void try_size(std::uint16_t mtu) { listener.on_beacon(0, {.epoch = {1}, .primary = 0, .trial_mtu = mtu}); }

  Random random{1};
  Listener listener{kVoters};
  std::uint64_t number = 1000;
};

TEST_F(Beacons, EquallyLossyVotersAreNeverPreferredInAnHour) {
  for (const double loss : {0.0, 0.02, 0.05, 0.1, 0.3, 0.6}) {
    for (int beacon = 0; beacon < 1h / kBeacon; beacon++) {
      tick(loss, loss);
      ASSERT_EQ(listener.hearing().better, 0) << loss;
    }
  }
}

TEST_F(Beacons, ALossyPrimaryIsFoundOutSoonerTheMoreItLoses) {
  for (const auto& [loss, most] : {std::pair(0.1, 5000ms), {0.3, 1200ms}, {1.0, 250ms}}) {
    for (int beacon = 0; beacon < 2000; beacon++) tick(0, 0);
    ASSERT_EQ(listener.hearing().better, 0);
    for (int beacon = 0; beacon < most / kBeacon; beacon++) tick(loss, 0);
    EXPECT_EQ(listener.hearing().better, 0b11110) << loss;
    EXPECT_EQ(listener.hearing().worse, 0);
  }
}

TEST_F(Beacons, ANewPrimaryIsJudgedAfresh) {
  for (int beacon = 0; beacon < 100; beacon++) tick(0, 1);
  EXPECT_EQ(listener.hearing().worse, 0b11110);
  listener.on_beacon(2, {.epoch = {2}, .number = number, .primary = 2});
  EXPECT_EQ(listener.hearing().primary, 2);
  EXPECT_EQ(listener.hearing().worse | listener.hearing().better, 0);
}

TEST_F(Beacons, ASizeThatStopsArrivingIsForgotten) {
  tick(0, 0);
  EXPECT_EQ(listener.hearing().mtu, 0U);
  try_size(9000);
  for (unsigned beacon = 0; beacon <= kTrialMemory; beacon++) {
    EXPECT_EQ(listener.hearing().mtu, 9000U);
    try_size(1500);
    tick(0, 0);
  }
  EXPECT_EQ(listener.hearing().mtu, 1500U);
}

class Verdicts : public testing::Test {
 protected:
  void SetUp() override {
    for (NodeId node = 1; node < kVoters; node++)
      standbys.push_back({.node = node, .beacon = {.sync_ns = 200'000, .can_lead = 1}});
  }
  // Writes without a pause, on a disk whose syncs take `sync`. Returns the first verdict.
  std::optional<Verdict> run(Duration time, Duration sync) {
    for (const Instant end = now + time; now < end; now += kBeacon) {
      if (syncs.waited(now) >= sync) synced = written;
      syncs.on_turn(now, written, synced);
      syncs.on_turn(now, written = written + 1, synced);
      if (sync < kBeacon) syncs.on_turn(now + sync, written, synced = written);
      if (const auto verdict = judge.weigh(now + std::min(sync, 1000000ns), syncs, standbys, 64))
        return verdict;
    }
    return std::nullopt;
  }

  Judge judge{kBeacon};
  std::vector<Standby> standbys;
  LagTimer syncs;
  Instant now{1s};
  Position written, synced;
};

TEST_F(Verdicts, ASlowDiskGivesWayToTheStandbyWithTheLongestLog) {
  standbys[2].received = {5};
  EXPECT_EQ(run(500ms, 200ms).value().successor, 3);
}

TEST_F(Verdicts, ASlowSyncNowAndThenMovesNothing) {
  for (int round = 0; round < 100; round++) {
    ASSERT_FALSE(run(300ms, 300ms));
    ASSERT_FALSE(run(2s, 200us));
  }
}

TEST_F(Verdicts, ASlowDiskStaysUnlessThreeOthersAreFaster) {
  standbys[0].beacon.sync_ns = standbys[1].beacon.sync_ns = Duration(100ms).count();
  EXPECT_FALSE(run(1min, 200ms));
}

TEST_F(Verdicts, AStandbyThatIsWorseInAnotherWayIsPassedOver) {
  for (Standby& standby : standbys) standby.opponents = 1;
  EXPECT_FALSE(run(1min, 200ms));
  standbys[1].opponents = 0;
  EXPECT_EQ(run(kBeacon, 200ms).value().successor, 2);
}

TEST_F(Verdicts, ALinkIsJudgedByMostReplicas) {
  standbys[3].beacon.backers = 32;
  EXPECT_FALSE(run(1s, 200us));
  standbys[3].beacon.backers = 33;
  EXPECT_EQ(run(kBeacon, 200us).value().successor, 4);
}

TEST(RefusalMeter, ShowsSteadyRefusalsAndNoSingleOutage) {
  RefusalMeter meter;
  Instant now{1s};
  const auto run = [&](Duration time, Duration served_of_each_ms) {
    for (const Instant end = now + time; now < end; now += 1ms)
      meter.on_turn(now + 1ms, now + served_of_each_ms);
  };
  for (const Duration outage : {50ms, 390ms, 5000ms}) {
    run(1s, 2ms);
    run(outage, -1h);
    run(1ms, 2ms);
    EXPECT_EQ(meter.share(), 0);
  }
  run(1s, 900us);
  EXPECT_NEAR(meter.share(), 0.1, 0.01);
}

}  // namespace
}  // namespace tidecast::health
