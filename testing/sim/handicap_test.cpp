// Voters that clients or the other site cannot use.
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

enum class Fault { certificate, client_port };

class Handicap : public Directed, public testing::WithParamInterface<Fault> {
 protected:
  void SetUp() override {
    scenario.timers.lasting_handicap = 20 * kTimeout;
    start();
    for (NodeId voter = 0; voter < kVoters; voter++) machine(voter).access.reaches = 0b11111;
  }
  void strike(NodeId node) {
    if (GetParam() == Fault::certificate) {
      machine(node).access.has_bad_certificate = 1;
    } else {
      for (NodeId voter = 0; voter < kVoters; voter++) machine(voter).access.reaches &= ~(1U << node);
    }
  }
  NodeId await_successor() {
    run_until([&] { return cluster().primary() && cluster().primary()->node != 0; });
    return cluster().primary()->node;
  }
  std::uint64_t handovers() { return cluster().sum_over_voters(&replication::Counters::health_handovers); }
};

TEST_P(Handicap, APrimaryGivesWayOnceToAVoterWithoutIt) {
  for (const NodeId node : {0, 1, 2, 4}) strike(node);
  EXPECT_EQ(await_successor(), 3);
  run(300);
  EXPECT_EQ(handovers(), 1U);
}

// Where the voters' clocks agree, a primary judges just before the standbys' next beacons arrive.
class RareBeacons : public Handicap {
 protected:
  RareBeacons() {
    scenario.timers.election = 100 * kTimeout;
    scenario.timers.probe = kTimeout / 2;
  }
};

TEST_P(RareBeacons, APrimaryStillGivesWay) {
  strike(0);
  run(500);
  EXPECT_EQ(handovers(), 1U);
}

TEST_P(Handicap, AHandoverPassesOverStandbysThatHaveIt) {
  for (const NodeId node : {1, 2, 4}) strike(node);
  run(30);
  process(0).hand_over(1);
  run(5);
  process(0).hand_over(std::nullopt);
  EXPECT_EQ(await_successor(), 3);
  EXPECT_EQ(handovers(), 0U);
}

TEST_P(Handicap, ASlowPrimaryDoesNotTradePlacesWithStandbysThatHaveIt) {
  for (const NodeId node : {1, 2, 3, 4}) strike(node);
  process(0).drive()->slow_until(world.now() + kForEver, 3 * kTimeout);
  run(300);
  EXPECT_EQ(handovers(), 0U);
}

TEST_P(Handicap, OneThatAllComeToShareMovesNothingAndStopsNoElection) {
  for (NodeId node = 0; node < kVoters; node++) {
    strike(node);
    run(3);
  }
  run(300);
  EXPECT_EQ(cluster().oracle.newest_epoch(), Epoch{1});
  kill(0);
  await_successor();
  trial->await_answers();
}

TEST_P(Handicap, ClientsCallTheRoleBackOnlyToAVoterWhosePortWasInDoubt) {
  strike(0);
  await_successor();
  machine(0).access.reaches |= 1U;
  machine(0).access.has_clients = 1;
  run(300);
  EXPECT_EQ(cluster().primary()->node == 0, GetParam() == Fault::client_port);
  EXPECT_LE(handovers(), 2U);
}

class WrongDate : public Directed {
 protected:
  void SetUp() override {
    scenario.timers.lasting_handicap = 20 * kTimeout;
    scenario.has_true_dates = true;
    start();
  }
  std::uint64_t handovers() { return cluster().sum_over_voters(&replication::Counters::health_handovers); }
};

TEST_F(WrongDate, APrimaryGivesWayOnceToAVoterOfTheMajority) {
  machine(0).date_error = machine(1).date_error = 300ms;
  run(300);
  EXPECT_GE(cluster().primary()->node, 2);
  EXPECT_EQ(handovers(), 1U);
  for (NodeId voter = 0; voter < kVoters; voter++)
    EXPECT_EQ(process(voter).peer().is_date_disputed(), voter < 2);
  machine(0).date_error = {};
  run(20);
  EXPECT_FALSE(process(0).peer().is_date_disputed());
}

TEST_F(WrongDate, WithNoMajorityNothingMovesAndEachSaysSo) {
  for (NodeId voter = 0; voter < kVoters; voter++) machine(voter).date_error = voter / 2 * 1s;
  run(300);
  EXPECT_EQ(handovers(), 0U);
  for (NodeId voter = 0; voter < kVoters; voter++) EXPECT_TRUE(process(voter).peer().is_date_disputed());
}

INSTANTIATE_TEST_SUITE_P(Each, RareBeacons, testing::Values(Fault::certificate));
INSTANTIATE_TEST_SUITE_P(Each, Handicap, testing::Values(Fault::certificate, Fault::client_port));

}  // namespace
}  // namespace tidecast::sim
