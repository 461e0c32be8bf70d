#include <gtest/gtest.h>

#include "base/random.hpp"
#include "health/constants.hpp"
#include "health/handover_wait.hpp"
#include "health/judge.hpp"
#include "health/listener.hpp"
#include "health/refusal_meter.hpp"
#include "health/trial_commits.hpp"

namespace tidecast::health {
namespace {

constexpr Duration kBeacon = 10ms;

// Node 0 is the primary.
class Beacons : public testing::Test {
 protected:
  void tick(double primary_loss, double standby_loss) {
    number++;
    for (NodeId voter = 0; voter < kVoters; voter++) {
      if (!random.chance(voter == 0 ? primary_loss : standby_loss)) listener.on_beacon(voter, beacon(voter));
    }
  }
  Beacon beacon(NodeId voter) const {
    const auto count = static_cast<std::uint16_t>(number - (voter == 0 ? unsent : 0));
    return {.epoch = {1}, .number = number, .primary = 0, .count = count};
  }
  void try_size(std::uint16_t mtu, Epoch epoch = {1}) {
    listener.on_beacon(0, {.epoch = epoch, .primary = 0, .trial_mtu = mtu});
  }
  // Until the listener has no doubt of that size.
  void settle_on(std::uint16_t mtu) {
    for (unsigned beacon = 0; beacon <= kBeaconsToClear / kVoters; beacon++) {
      try_size(mtu);
      tick(0, 0);
    }
    try_size(mtu);
  }

  Random random{1};
  Listener listener{kVoters};
  std::uint64_t number = 1000, unsent = 0;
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
    for (unsigned beacon = 0; beacon <= kBeaconsToClear; beacon++) tick(0, 0);
    EXPECT_EQ(listener.hearing().better, 0) << loss;
  }
}

TEST_F(Beacons, ANewPrimaryIsJudgedAfresh) {
  for (int beacon = 0; beacon < 100; beacon++) tick(0, 1);
  EXPECT_EQ(listener.hearing().worse, 0b11110);
  listener.on_beacon(2, {.epoch = {2}, .number = number, .primary = 2});
  EXPECT_EQ(listener.hearing().primary, 2);
  EXPECT_EQ(listener.hearing().worse | listener.hearing().better, 0);
}

TEST_F(Beacons, ThoseThatWereNeverSentDoNotCountAgainstTheLink) {
  for (int round = 0; round < 100'000; round++) {
    const bool is_stalled = round % 4 != 0;
    unsent += is_stalled;
    tick(is_stalled, 0);
    ASSERT_EQ(listener.hearing().better, 0);
  }
}

TEST_F(Beacons, AReplicaThatThePrimaryDoesNotAnswerBacksTheStandbys) {
  tick(0, 0);
  for (unsigned probe = 0; probe < 10 * kUnansweredProbes; probe++) listener.on_probe();
  EXPECT_EQ(listener.hearing().better, 0) << "it may be the one that is cut off";
  for (unsigned probe = 0; probe < kUnansweredProbes; probe++) {
    tick(0, 0);
    listener.on_probe();
  }
  EXPECT_EQ(listener.hearing().better, 0b11110);
  listener.on_answer();
  EXPECT_EQ(listener.hearing().better, 0);
}

TEST(TrialCommits, EachNeedsTwoVotersEchoesInTime) {
  TrialCommits trials(kBeacon, 1ms);
  std::uint64_t number = 100;
  const auto run = [&](NodeId first, NodeId second, Duration delay) {
    for (unsigned trial = 0; trial < kCommitWindow / 2; trial++) {
      trials.on_sent(++number);
      for (const NodeId voter : {first, second})
        trials.on_echo(Instant(number * kBeacon + delay), voter, number);
    }
    return trials.missed_share(Instant(number * kBeacon + 2ms));
  };
  EXPECT_EQ(run(1, 2, 900us), 0);
  EXPECT_EQ(run(1, 1, 10us), 0.5);
  EXPECT_EQ(run(1, 2, 1100us), 1);
  EXPECT_EQ(run(3, 4, 10us), 0.5);
  number += kCommitWindow / 4;
  EXPECT_EQ(run(3, 4, 10us), 0.25);
}

TEST_F(Beacons, ASizeThatStopsArrivingIsForgotten) {
  tick(0, 0);
  EXPECT_EQ(listener.hearing().mtu, 0U);
  settle_on(9000);
  for (unsigned beacon = 0; beacon <= kTrialMemory; beacon++) {
    EXPECT_EQ(listener.hearing().mtu, 9000U);
    try_size(1500);
    tick(0, 0);
  }
  EXPECT_EQ(listener.hearing().mtu, 1500U);
}

TEST_F(Beacons, LossThatBeginsWithTheFirstTrialsNamesNoSmallerSize) {
  settle_on(9000);
  try_size(1500, Epoch{2});
  for (unsigned beacon = 1; beacon < kTrialMemory; beacon++) {
    EXPECT_EQ(listener.hearing().mtu, 0U);
    tick(0.3, 0.3);
  }
}

TEST_F(Beacons, NorDoesLossAtANodeThatHasJustStarted) {
  try_size(1500);
  tick(0, 0);
  EXPECT_EQ(listener.hearing().mtu, 0U);
}

TEST_F(Beacons, ANarrowPathIsNamedToTheNextPrimaryAtOnce) {
  settle_on(1500);
  try_size(1500, Epoch{2});
  EXPECT_EQ(listener.hearing().mtu, 1500U);
}

class Verdicts : public testing::Test {
 protected:
  void SetUp() override {
    for (NodeId node = 1; node < kVoters; node++)
      standbys.push_back(
          {.node = node, .beacon = {.sync_ns = 200'000, .can_lead = 1}, .received = Position{}});
  }
  // Writes without a pause, on a disk whose syncs take `sync`. Returns the first verdict.
  std::optional<Verdict> run(Duration time, Duration sync) {
    for (const Instant end = now + time; now < end; now += kBeacon) {
      if (syncs.waited(now) >= sync) synced = written;
      syncs.on_turn(now, written, synced);
      syncs.on_turn(now, written = written + 1, synced);
      if (sync < kBeacon) syncs.on_turn(now + sync, written, synced = written);
      if (const auto verdict =
              judge.weigh(now + std::min(sync, 1000000ns), {syncs, missed, replicas}, standbys))
        return verdict;
    }
    return std::nullopt;
  }

  Judge judge{kBeacon};
  std::vector<Standby> standbys;
  LagTimer syncs;
  Instant now{1s};
  Position written, synced;
  double missed = 0;
  std::size_t replicas = 64;
};

TEST(LagTimer, SlowSyncsInARowNeverReadAsQuick) {
  LagTimer syncs;
  syncs.on_turn(Instant{10s}, Position{1}, Position{0});
  syncs.on_turn(Instant{18s}, Position{2}, Position{1});
  EXPECT_EQ(syncs.recent_lag(Instant{20s}, 1s), 8s);

  syncs.on_turn(Instant{26s}, Position{2}, Position{2});
  EXPECT_EQ(syncs.recent_lag(Instant{28s}, 1s), 0s);
  syncs.on_turn(Instant{30s}, Position{3}, Position{2});
  EXPECT_EQ(syncs.recent_lag(Instant{32s}, 1s), 2s);
}

TEST_F(Verdicts, ASlowDiskGivesWayToTheStandbyWithTheLongestLog) {
  standbys[2].received = Position{5};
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

TEST_F(Verdicts, AStandbyWhoseClockDisagreesWithMostIsPassedOver) {
  standbys[0].beacon.doubts_clock = 1;
  EXPECT_EQ(run(500ms, 200ms).value().successor, 2);
}

TEST_F(Verdicts, AnOutvotedClockGivesWayToNoStandbyThatAgreesWithIt) {
  for (Standby& standby : standbys) standby.beacon.doubts_clock = standby.node != 1;
  EXPECT_EQ(run(500ms, 200us).value().successor, 2);
}

TEST_F(Verdicts, LateCommitsMoveTheRoleOnlyIfTheyLast) {
  missed = 0.3;
  ASSERT_FALSE(run(kCommitWindow * kBeacon, 200us));
  EXPECT_TRUE(run(700ms, 200us));
}

TEST_F(Verdicts, VotersThatMissAsManyCommitsMoveNothingInAnHour) {
  Random random(1);
  for (const double chance : {0.02, 0.04, 0.1, 0.3, 0.9}) {
    std::array<std::bitset<kCommitWindow>, kVoters> misses;
    for (int beacon = 0; beacon < 1h / kBeacon; beacon++) {
      for (auto& each : misses) (each <<= 1)[0] = random.chance(chance);
      for (Standby& each : standbys)
        each.beacon.missed_permille = 1000 * misses[each.node].count() / kCommitWindow;
      missed = static_cast<double>(misses[0].count()) / kCommitWindow;
      ASSERT_FALSE(run(kBeacon, 200us)) << chance;
    }
  }
}

TEST_F(Verdicts, AStandbyWhoseCommitsAreLateTooIsPassedOver) {
  standbys[0].beacon.missed_permille = 500;
  missed = 0.5;
  EXPECT_EQ(run(2s, 200us).value().successor, 2);
}

TEST_F(Verdicts, ALinkIsJudgedByMostReplicas) {
  standbys[3].beacon.backers = 32;
  EXPECT_FALSE(run(10s, 200us));
  standbys[3].beacon.backers = 33;
  EXPECT_FALSE(run(1s, 200us)) << "a burst of its own may have caused it";
  EXPECT_EQ(run(300ms, 200us).value().successor, 4);
}

TEST_F(Verdicts, APrimaryThatIsCutOffFromTheReplicasGivesWayAtOnce) {
  standbys[3].beacon.backers = 64;
  replicas = 0;
  EXPECT_EQ(run(kBeacon, 200us).value().successor, 4);
}

TEST(HandoverWait, DoublesUpToItsCapAndDecays) {
  HandoverWait wait(kBeacon);
  Instant now{1s};
  Epoch epoch{1};
  wait.lead(now, epoch);
  // Gives way after `healthy`, or as soon after that as it may. Returns the length of the reign.
  const auto reign = [&](Duration healthy) {
    const Instant began = now;
    for (now += healthy; !wait.is_over(now, 1U << kDisk);) now += kBeacon;
    wait.inherit(epoch = epoch.next(), wait.for_successor(now, 1U << kDisk));
    wait.inherit(Epoch{1}, {});  // A late beacon of an old primary.
    wait.lead(now, epoch);
    return now - began;
  };
  EXPECT_EQ(reign(0s), 0s);
  Duration last = 1s;
  for (int count = 0; count < 6; count++) {
    const Duration length = reign(0s);
    EXPECT_GT(length, std::exchange(last, length));
  }
  EXPECT_EQ(reign(0s), last);
  EXPECT_GT(last, 18s);
  EXPECT_LT(last, 19s);
  EXPECT_TRUE(wait.is_over(now + 1200ms, 1U << kDisk | 1U << kLink));
  EXPECT_FALSE(wait.is_over(now + 1000ms, 1U << kLink));
  reign(3min);
  EXPECT_LT(reign(0s), 1200ms);
}

TEST(RefusalMeter, ShowsSteadyRefusalsAndNoSingleOutage) {
  RefusalMeter meter;
  Instant now{1s};
  const auto run = [&](Duration time, Duration served_of_each_ms) {
    for (const Instant end = now + time; now < end; now += 1ms)
      meter.on_turn(now + 1ms, now + served_of_each_ms);
  };
  for (const Duration outage : {50ms, 390ms, 5000ms}) {
    run(1100ms, 2ms);
    run(outage, -1h);
    run(1ms, 2ms);
    EXPECT_EQ(meter.share(), 0);
  }
  run(2s, 900us);
  EXPECT_NEAR(meter.share(), 0.1, 0.015);
  for (const auto& [outage, between] : {std::pair(50ms, 200ms), {300ms, 300ms}}) {
    for (int round = 0; round < 10; round++) {
      run(outage, -1h);
      EXPECT_GE(meter.share(), 0.05);
      run(between, 2ms);
    }
  }
}

}  // namespace
}  // namespace tidecast::health
