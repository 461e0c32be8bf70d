// Primaries that are half broken, and clusters in which all voters are.
#include "base/test_open_bug.hpp"
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

class Health : public Directed {
 protected:
  void SetUp() override {
    scenario.nodes = kVoters + 3;
    scenario.mtu = 9000;
    scenario.largest_value = 3000;
    scenario.sync = 50us;
  }
  void slow_disk(NodeId node) { process(node).drive()->slow_until(world.now() + kForEver, 3 * kTimeout); }
  void share_core(NodeId node) {
    machine(node).shares_core_until = world.now() + kForEver;
    machine(node).slice = 3100us;
  }
  void expect_one_handover() {
    run_until([&] { return cluster().primary() && cluster().primary()->node != 0; });
    trial->await_answers();
    run(150);
    EXPECT_EQ(cluster().oracle.newest_epoch(), Epoch{2});
    EXPECT_EQ(process(0).peer().counters().health_handovers, 1U);
    EXPECT_EQ(cluster().sum_over_voters(&replication::Counters::failovers), 0U);
  }
  // Each primary in turn ails, as its predecessor recovers.
  void expect_no_longer_wait(const std::function<void(NodeId)>& ail) {
    start();
    std::vector<Duration> waits;
    for (int count = 0; count < 5; count++) {
      const NodeId ailing = cluster().primary()->node;
      const Instant began = world.now();
      cluster().network.heal();
      for (NodeId voter = 0; voter < kVoters; voter++) process(voter).drive()->slow_until({}, {});
      ail(ailing);
      run_until([&] { return cluster().primary() && cluster().primary()->node != ailing; });
      waits.push_back(world.now() - began);
    }
    EXPECT_LT(waits.back() / 1ms, 2 * waits.front() / 1ms);
  }
  // The primary ails, as its predecessor's link and clock recover. Returns how long it leads, in beacons.
  std::int64_t reign_with(const std::function<void(NodeId)>& ail) {
    const NodeId ailing = cluster().primary()->node;
    const Instant began = world.now();
    cluster().network.heal();
    cluster().clock_faults.heal();
    ail(ailing);
    run_until([&] { return cluster().primary() && cluster().primary()->node != ailing; });
    return (world.now() - began) / scenario.timers.beacon();
  }
  void expect_no_handover() {
    run(300);
    EXPECT_EQ(cluster().sum_over_voters(&replication::Counters::health_handovers), 0U);
  }
};

TEST_F(Health, APrimaryWithASlowDiskGivesWay) {
  start();
  slow_disk(0);
  expect_one_handover();
}

TEST_F(Health, APrimaryWhoseLinkIsLossyGivesWay) {
  start();
  impose(fault::Rule{.from = nodes({0}), .drop = 0.2});
  expect_one_handover();
}

TEST_F(Health, APrimaryThatIsCutFromEveryReplicaGivesWay) {
  start();
  impose(fault::Rule{.from = nodes({0}), .to = ~fault::voters(), .drop = 1});
  impose(fault::Rule{.from = ~fault::voters(), .to = nodes({0}), .drop = 1});
  expect_one_handover();
  EXPECT_TRUE(process(kVoters).is_serving());
}

TEST_F(Health, APrimaryThatLosesWhatItReceivesGivesWay) {
  start();
  impose(fault::Rule{.to = nodes({0}), .drop = 0.7});
  expect_one_handover();
}

TEST_F(Health, APrimaryThatHearsNoReplicaGivesWay) {
  start();
  impose(fault::Rule{.from = ~fault::voters(), .to = nodes({0}), .drop = 1});
  expect_one_handover();
  EXPECT_TRUE(process(kVoters).is_serving());
}

TEST_F(Health, APrimaryOnASlowLinkGivesWay) {
  start();
  impose(fault::Rule{.to = nodes({0}), .delay = 1100us});
  expect_one_handover();
}

TEST_F(Health, APrimaryThatIsShortOfCpuGivesWay) {
  scenario.timers.election = 6 * kTimeout;  // Longer than its stalls.
  scenario.timers.failover = scenario.timers.election;
  start();
  share_core(0);
  expect_one_handover();
}

TEST_F(Health, ARoleThatStarvesWhoeverHoldsItMovesEverMoreSeldom) {
  scenario.timers.election = 6 * kTimeout;
  scenario.timers.failover = scenario.timers.election;
  start();
  std::vector<std::int64_t> reigns;  // Their lengths, in beacons.
  Instant began = world.now();
  for (int round = 0; round < 10'000 && reigns.size() < 6; round++) {
    for (NodeId voter = 0; voter < kVoters; voter++) {
      machine(voter).shares_core_until = {};
      if (process(voter).peer().is_primary()) share_core(voter);
    }
    run(1);
    if (cluster().oracle.newest_epoch().value > reigns.size() + 1)
      reigns.push_back((world.now() - std::exchange(began, world.now())) / scenario.timers.beacon());
  }
  ASSERT_EQ(reigns.size(), 6U);
  EXPECT_GT(reigns[3], 3 * reigns[2] / 2);
  EXPECT_GT(reigns[4], 3 * reigns[3] / 2);
  EXPECT_GT(reigns[5], 3 * reigns[4] / 2);
}

TEST_F(Health, ASuccessorThatAilsAsItsPredecessorRecoversGivesWayToo) {
  start();
  for (int count = 0; count < 3; count++) {
    const NodeId ailing = cluster().primary()->node;
    cluster().network.heal();
    impose(fault::Rule{.to = nodes({ailing}), .delay = 1100us});
    run_until([&] { return cluster().primary() && cluster().primary()->node != ailing; });
  }
  run_until([&] { return process(kVoters).is_serving(); });
  EXPECT_EQ(cluster().sum_over_voters(&replication::Counters::health_handovers), 3U);
}

TEST_F(Health, AnAilingPrimaryGivesWayAsSoonAfterSeveralHandoversAsAtFirst) {
  expect_no_longer_wait([&](NodeId node) { impose(fault::Rule{.to = nodes({node}), .delay = 1100us}); });
}

TEST_F(Health, APrimaryThatHearsNoReplicaGivesWayAsSoonAfterSeveralHandovers) {
  expect_no_longer_wait(
      [&](NodeId node) { impose(fault::Rule{.from = ~fault::voters(), .to = nodes({node}), .drop = 1}); });
}

TEST_F(Health, APrimaryWhoseClockDriftsGivesWayAsSoonAfterSeveralHandovers) {
  start();
  for (int count = 0; count < 5; count++) {
    EXPECT_LT(reign_with([&](NodeId node) { cluster().clock_faults.drift(process(node), 50'000, kForEver); }),
              3 * health::kLeastWaitBeacons / 2);
  }
}

TEST_F(Health, APrimaryThatStillServesGivesWayAsSoonAfterSeveralHandovers) {
  expect_open_bug("K34", [&] { expect_no_longer_wait([&](NodeId node) { slow_disk(node); }); });
}

TEST_F(Health, HandoversForOneSymptomKeepNoPrimaryThatHasAnother) {
  start();
  for (int count = 0; count < 5; count++)
    reign_with([&](NodeId node) { impose(fault::Rule{.to = nodes({node}), .delay = 1100us}); });
  EXPECT_LT(reign_with([&](NodeId node) { slow_disk(node); }), 2 * health::kLeastWaitBeacons);
}

TEST_F(Health, TheWaitOutlivesAFailoverWhichIsCountedApart) {
  start();
  slow_disk(0);
  run_until([&] { return cluster().primary() && cluster().primary()->node != 0; });
  run(2);
  process(0).drive()->slow_until({}, {});
  const NodeId second = cluster().primary()->node;
  cluster().primary()->pause_until(world.now() + 5 * kTimeout);
  run_until([&] { return cluster().primary() && cluster().primary()->node != second; });
  const Instant elected = world.now();
  const NodeId third = cluster().primary()->node;
  slow_disk(third);
  run_until([&] { return cluster().primary() && cluster().primary()->node != third; });
  EXPECT_GT(world.now() - elected, 100 * scenario.timers.beacon());
  EXPECT_EQ(cluster().sum_over_voters(&replication::Counters::health_handovers), 2U);
  EXPECT_EQ(cluster().sum_over_voters(&replication::Counters::failovers), 1U);
}

TEST_F(Health, APrimaryWhoseLinkCarriesOnlyHeartbeatsGivesWay) {
  start();
  impose(fault::Rule{.from = nodes({0}), .mtu = 600});
  expect_one_handover();
}

TEST_F(Health, APrimaryWhoseLinkCarriesOnlyHeartbeatsEitherWayGivesWay) {
  start();
  impose(fault::Rule{.from = nodes({0}), .mtu = 600});
  impose(fault::Rule{.to = nodes({0}), .mtu = 600});
  expect_one_handover();
}

TEST_F(Health, APrimaryThatReceivesNoBeaconGivesWayForItsSlowDisk) {
  start();
  impose(fault::Rule{.to = nodes({0}), .mtu = 600});
  slow_disk(0);
  expect_one_handover();
}

TEST_F(Health, APrimaryWhoseClockDriftsGivesWay) {
  start();
  cluster().clock_faults.drift(process(0), 50'000, kForEver);
  expect_one_handover();
  EXPECT_TRUE(process(kVoters).is_serving());
}

TEST_F(Health, AStandbyWhoseClockDriftsIsNotChosen) {
  start();
  trial->stop_writing();
  cluster().clock_faults.drift(process(1), 50'000, kForEver);
  run(40);
  impose(fault::Rule{.from = ~fault::voters(), .to = nodes({0}), .drop = 1});
  run_until([&] { return cluster().primary() && cluster().primary()->node != 0; });
  EXPECT_NE(cluster().primary()->node, 1);
}

TEST_F(Health, AHandoverThatNamesNobodyPassesOverAStandbyWhoseClockDrifts) {
  start();
  trial->stop_writing();
  cluster().clock_faults.drift(process(1), 50'000, kForEver);
  run(40);
  process(0).hand_over(std::nullopt);
  run_until([&] { return cluster().primary() && cluster().primary()->node != 0; });
  EXPECT_NE(cluster().primary()->node, 1);
}

TEST_F(Health, NobodyGivesWayWhenAllAreEquallyBad) {
  start();
  impose(fault::Rule{.drop = 0.2});
  for (NodeId voter = 0; voter < kVoters; voter++) slow_disk(voter);
  expect_no_handover();
}

TEST_F(Health, CheckpointsThatSlowEachDiskInTurnMoveNothingUnlessOneIsFarSlower) {
  scenario.checkpoint_after = 1 << 30;  // Every checkpoint is one of those below.
  start();
  const auto checkpoint = [&](NodeId voter, Duration slowness) {
    Drive& drive = *process(voter).drive();
    drive.is_checkpoint_long = true;
    drive.slow_until(world.now() + 100 * kTimeout, slowness);
    run(105);
    drive.is_checkpoint_long = false;
  };
  for (int turn = 0; turn < 2 * kVoters; turn++) checkpoint(turn % kVoters, kTimeout);
  EXPECT_EQ(cluster().oracle.newest_epoch(), Epoch{1});
  checkpoint(0, 10 * kTimeout);
  EXPECT_EQ(process(0).peer().counters().health_handovers, 1U);
}

TEST_F(Health, APrimaryWithASlowDiskGivesWayDuringItsFirstCheckpoint) {
  scenario.checkpoint_after = 1 << 30;
  start();
  process(0).drive()->is_checkpoint_long = true;
  process(0).drive()->slow_until(world.now() + kForEver, 10 * kTimeout);
  run(100);
  EXPECT_EQ(process(0).peer().counters().health_handovers, 1U);
}

TEST_F(Health, AFirstCheckpointIsComparedWithThoseUnderWay) {
  scenario.checkpoint_after = 1 << 30;
  start();
  for (NodeId voter = 0; voter < kVoters; voter++) {
    process(voter).drive()->is_checkpoint_long = true;
    process(voter).drive()->slow_until(world.now() + (voter == 0 ? kForEver : 30 * kTimeout), 10 * kTimeout);
  }
  expect_no_handover();
}

TEST_F(Health, ASlowDiskIsNotTradedForALossyLink) {
  start();
  impose(fault::Rule{.from = nodes({1, 2, 3, 4}), .to = ~fault::voters(), .drop = 0.5});
  run(40);
  slow_disk(0);
  expect_no_handover();
}

TEST_F(Health, FramesShrinkToWhatOneReplicaReceivesAndGrowAgain) {
  start();
  const auto path_mtu = [&] { return process(0).peer().directory().find(kVoters)->report.hearing.mtu; };
  impose(fault::Rule{.to = nodes({kVoters}), .mtu = 1500});
  run_until([&] { return path_mtu() == 1500 && process(kVoters).is_serving(); });
  run(20);
  const std::uint64_t gaps = process(kVoters).peer().counters().gaps;
  run(20);
  EXPECT_EQ(process(kVoters).peer().counters().gaps, gaps);
  cluster().network.heal();
  run_until([&] { return path_mtu() == 9000; });
  EXPECT_EQ(cluster().oracle.newest_epoch(), Epoch{1});
}

TEST_F(Health, AHandoverDoesNotWaitForAHungDisk) {
  start();
  hang_disk(0);
  run(1);
  process(0).hand_over(2);
  run(2);
  EXPECT_EQ(cluster().primary()->node, 2);
  EXPECT_GT(count(Event::inherited_write), 0U);
  EXPECT_EQ(count(Event::unknown_write), 0U);
}

// One voter is dead, so the other four can elect only while three of them keep their seats.
TEST_F(Health, AVoterWithoutATableKeepsItsSeatWhileAnotherVoterIsAway) {
  start();
  kill(4);
  impose(fault::Partition{nodes({3})});
  damage(3);
  run_until([&] { return !process(3).peer().table_is_whole(); });
  kill(0);
  cluster().network.heal();
  impose(fault::Partition{nodes({2})});
  run(200);
  cluster().network.heal();
  trial->await_answers();
  EXPECT_EQ(count(Event::table_from_disk), 0U);
}

TEST_F(Health, ThreeVotersWithoutTablesReloadThemAndKeepTheirSeats) {
  start();
  kill(3);
  kill(4);
  impose(fault::Rule{.drop = 1});
  for (const NodeId voter : {0, 1, 2}) {
    damage(voter);
    run_until([&] { return !process(voter).peer().table_is_whole(); });
  }
  cluster().network.heal();
  trial->await_answers();
  EXPECT_GT(count(Event::table_from_disk), 0U);
  EXPECT_EQ(count(Event::all_five_election), 1U);
}

}  // namespace
}  // namespace tidecast::sim
