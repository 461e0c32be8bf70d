// An operator tells the voters to elect without some of them, rightly or not.
#include <gmock/gmock.h>

#include "base/test_open_bug.hpp"
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using Nodes = std::initializer_list<NodeId>;

class RetiredVoters : public Directed {
 protected:
  // Only these voters start again.
  void cut_power(Nodes left) {
    for (NodeId voter = 0; voter < kVoters; voter++) kill(voter);
    for (const NodeId voter : left) cluster().start(machine(voter));
    run(30);
  }
  bool tell(Nodes told, Nodes lost) {
    std::bitset<kVoters> voters;
    for (const NodeId voter : lost) voters[voter] = true;
    bool is_done = true;
    for (const NodeId voter : told) {
      Process& each = process(voter);
      is_done &= each.peer().retire_voters(each.clock().now(), voters, orders[{&each, voters.to_ulong()}]);
    }
    return is_done;
  }
  void retire(Nodes told, Nodes lost) {
    run_until([&] { return tell(told, lost); });
    orders.clear();
  }
  void expect_refusal(NodeId told, Nodes lost, const std::string& why) {
    EXPECT_THAT([&] { tell({told}, lost); }, testing::ThrowsMessage<Error>(HasSubstr(why)));
  }
  void expect_no_election() {
    const Epoch before = cluster().oracle.newest_epoch();
    run(100);
    EXPECT_EQ(cluster().oracle.newest_epoch(), before);
    EXPECT_EQ(cluster().primary(), nullptr);
  }
  // As run_until(), but it stops before another frame can cross the network.
  void step_until(const std::function<bool()>& holds) {
    for (const Instant limit = world.now() + 100 * kTimeout; !holds(); trial->run_for(1us)) {
      if (world.now() > limit) fail("the scenario is stuck");
    }
  }
  NodeId await_election() {
    const std::uint64_t before = count(Event::all_five_election);
    step_until([&] { return count(Event::all_five_election) > before; });
    return cluster().primary()->node;
  }
  void expect_shut_out(NodeId voter) {
    run(30);
    EXPECT_FALSE(process(voter).is_serving());
    EXPECT_NE(cluster().primary()->peer().log().end().roster[voter], process(voter).incarnation);
    EXPECT_THAT(process(voter).peer().warnings(process(voter).clock().now()),
                Contains(HasSubstr("or retired")));
  }
  void await_writes() {
    const std::uint64_t before = count(Event::acknowledged_write);
    run_until([&] { return count(Event::acknowledged_write) > before + 10; });
  }

  std::map<std::pair<Process*, std::uint64_t>, std::optional<Tenures>> orders;  // That are being repeated.
};

TEST_F(RetiredVoters, FourServeWithoutTheFifthOnlyOnceAllAreTold) {
  start();
  cut_power({0, 1, 2, 3});
  expect_no_election();
  tell({0, 1, 2}, {4});
  expect_no_election();
  retire({3}, {4});
  await_writes();
  for (const NodeId voter : {0, 1, 2, 3}) EXPECT_TRUE(process(voter).is_serving());
  machine(4).folder = {};
  trial->settle();
}

TEST_F(RetiredVoters, TheOtherFourNeedNoOperatorAfterTheNextPowerCut) {
  start();
  cut_power({0, 1, 2, 3});
  retire({0, 1, 2, 3}, {4});
  await_writes();
  cut_power({0, 1, 2, 3});
  run(100);
  expect_open_bug("K26", [&] { EXPECT_NE(cluster().primary(), nullptr); });
}

TEST_F(RetiredVoters, ThreeKeepTheWritesThatOnlyOneOfThemHas) {
  start();
  kill(3);
  kill(4);
  await_writes();
  cut_power({2, 3, 4});
  retire({2, 3, 4}, {0, 1});
  await_writes();
  for (const NodeId voter : {0, 1}) machine(voter).folder = {};
  trial->settle();
}

TEST_F(RetiredVoters, NothingIsServedUntilAllTheRestHaveSyncedTheOpening) {
  start();
  cut_power({0, 1, 2, 3});
  tell({0, 1, 2, 3}, {4});
  at_next(Event::all_five_election, [&] { hang_disk((cluster().primary()->node + 1) % 4); });
  run(2);
  for (NodeId voter = 0; voter < 4; voter++) EXPECT_FALSE(log(voter).is_epoch_open());
}

TEST_F(RetiredVoters, TheFolderStaysOutAfterAnotherPowerCut) {
  start();
  cut_power({0, 1, 2, 3});
  retire({0, 1, 2, 3}, {4});
  const Epoch last = cluster().oracle.newest_epoch();
  cut_power({0, 1, 2, 3, 4});
  run(100);
  ASSERT_EQ(cluster().oracle.newest_epoch(), last);
  retire({0, 1, 2, 3}, {4});
  await_writes();
  expect_shut_out(4);
}

TEST_F(RetiredVoters, AReplicaThatStartsEmptyDoesNotListTheOldMachine) {
  scenario.nodes = kVoters + 1;
  start();
  cut_power({0, 1, 2, 3});
  retire({0, 1, 2, 3}, {4});
  kill(kVoters);
  cut_power({0, 1, 2, 3, 4});
  cluster().start(machine(kVoters));
  run(100);
  const auto& listed = process(kVoters).peer().directory();
  EXPECT_TRUE(listed.find(3));
  EXPECT_FALSE(listed.find(4));
}

TEST_F(RetiredVoters, APrimaryThatWasAliveBehindAPartitionStaysOut) {
  start();
  impose(fault::Partition{nodes({0})});
  for (const NodeId voter : {1, 2, 3, 4}) cluster().kill(machine(voter), kTimeout);
  run(2);
  retire({1, 2, 3, 4}, {0});
  cluster().network.heal();
  await_writes();
  expect_shut_out(0);
}

TEST_F(RetiredVoters, OneThatReturnsWhileTheEpochOpensStaysOut) {
  start();
  impose(fault::Partition{nodes({4})});
  cut_power({0, 1, 2, 3, 4});
  tell({0, 1, 2, 3}, {4});
  at_next(Event::all_five_election, [&] { cluster().network.heal(); });
  await_writes();
  expect_shut_out(4);
}

TEST_F(RetiredVoters, AnElectionThatNeverOpensRetiresNobody) {
  start();
  cut_power({0, 1, 2, 3});
  tell({0, 1, 2, 3}, {4});
  at_next(Event::all_five_election, [&] { restart_voters(); });
  run(5);
  trial->settle();
}

TEST_F(RetiredVoters, OrdersThatDifferElectNobodyAndRetireNobody) {
  start();
  impose(fault::Partition{nodes({3})});
  cut_power({0, 1, 2, 3});
  tell({0}, {3, 4});
  tell({1}, {3});
  tell({2}, {4});
  tell({3}, {0, 1});
  expect_no_election();
  trial->settle();
}

TEST_F(RetiredVoters, TwoAndAnEmptyOneAreTooMany) {
  start();
  kill(2);
  machine(2).folder = {};
  cut_power({0, 1, 2});
  tell({0, 1, 2}, {3, 4});
  expect_no_election();
  cluster().start(machine(3));
  run(5);
  retire({0, 1, 2, 3}, {4});
  await_writes();
  run_until([&] { return log(2).joined(); });
}

TEST_F(RetiredVoters, AnOrderLapsesWhenItsVoterIsHeard) {
  start();
  cut_power({0, 1, 2});
  tell({0, 1, 2}, {4});
  cluster().start(machine(4));
  run(5);
  kill(4);
  cluster().start(machine(3));
  run(30);
  tell({3}, {4});
  expect_no_election();
}

TEST_F(RetiredVoters, AVoterThatRestartsMustBeToldAgain) {
  start();
  cut_power({0, 1, 2, 3});
  tell({0, 1, 2}, {4});
  cluster().kill(machine(2), kTimeout);
  run(30);
  tell({3}, {4});
  expect_no_election();
  retire({2}, {4});
  await_writes();
}

TEST_F(RetiredVoters, ThreeServeAgainAfterOneOfThemRestarts) {
  start();
  cut_power({0, 1, 2});
  retire({0, 1, 2}, {3, 4});
  await_writes();
  cluster().kill(machine((cluster().primary()->node + 1) % 3), kTimeout);
  expect_no_election();
  retire({0, 1, 2}, {3, 4});
  await_writes();
}

TEST_F(RetiredVoters, VotersInOnceVacantSeatsKeepWritesThatOnlyTheyHave) {
  start();
  cut_power({0, 1, 2});
  retire({0, 1, 2}, {3, 4});
  for (const NodeId voter : {3, 4}) machine(voter).folder = {};
  for (const NodeId voter : {3, 4}) cluster().start(machine(voter));
  run_until([&] { return log(3).joined() && log(4).joined(); });
  kill(1);
  kill(2);
  run(30);
  await_writes();
  cut_power({2, 3, 4});
  retire({2, 3, 4}, {0, 1});
  await_writes();
  cluster().start(machine(0));
  expect_shut_out(0);
}

TEST_F(RetiredVoters, TwoAndAFolderFromInitAreTooMany) {
  start();
  kill(2);
  machine(2).folder = {.promise = {.founded = true}};
  cut_power({0, 1, 2});
  tell({0, 1}, {3, 4});
  expect_refusal(2, {3, 4}, "has yet to open");
  expect_no_election();
}

TEST_F(RetiredVoters, AReplacementThatHadYetToJoinStaysRetired) {
  start();
  kill(4);
  machine(4).folder = {};
  cluster().start(machine(4));
  step_until([&] { return machine(4).folder.log_end() > Position{}; });
  cut_power({0, 1, 2, 3});
  ASSERT_FALSE(machine(4).folder.promise.founded);
  retire({0, 1, 2, 3}, {4});
  for (int start = 0; start < 2; start++) {
    cluster().start(machine(4));
    expect_shut_out(4);
    kill(4);
  }
  machine(4).folder = {};
  cluster().start(machine(4));
  run_until([&] { return machine(4).folder.promise.founded; });
}

class UnheardReplacement : public RetiredVoters, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(HoursAhead, UnheardReplacement, testing::Values(0, 24, -24));

TEST_P(UnheardReplacement, AReplacementThatNeverHeardAnyoneDoesNotDisplaceItsOwn) {
  start();
  kill(4);
  machine(4).folder = {};
  machine(4).date_error = GetParam() * 1h;  // For its first start only.
  impose(fault::Partition{nodes({4})});
  cluster().start(machine(4));
  run(30);
  cut_power({0, 1, 2, 3});
  machine(4).date_error = {};
  cluster().network.heal();
  retire({0, 1, 2, 3}, {4});
  Folder aside = std::exchange(machine(4).folder, {});
  cluster().start(machine(4));
  run_until([&] { return log(4).joined(); });
  const auto swap_machines = [&] {
    kill(4);
    std::swap(aside, machine(4).folder);
    cluster().start(machine(4));
  };
  swap_machines();
  expect_shut_out(4);
  swap_machines();
  run_until([&] { return process(4).is_serving(); });
}

TEST_F(RetiredVoters, NorDoesOneThatWasCutOffThroughoutThoughTheVotersDateLeaps) {
  start();
  for (NodeId voter = 0; voter < kVoters; voter++) kill(voter);
  machine(4).folder = {};
  cluster().start(machine(4));
  cluster().network.detach(process(4));
  run(1);
  for (NodeId voter = 0; voter < 4; voter++) cluster().start(machine(voter));
  run(30);
  retire({0, 1, 2, 3}, {4});
  Machine& present = cluster().add_machine(4, {});
  cluster().start(present);
  run_until([&] { return present.process->is_serving(); });
  for (NodeId voter = 0; voter < 4; voter++) machine(voter).date_error = 24h;
  cluster().kill(present, kForEver);
  run(5);
  cluster().network.attach(process(4));
  expect_shut_out(4);
  cluster().start(present);
  run_until([&] { return present.process->is_serving(); });
}

TEST_F(RetiredVoters, ANewMachineThatStartsDuringASlowOpeningFillsTheSeat) {
  start();
  cut_power({0, 1, 2, 3});
  tell({0, 1, 2, 3}, {4});
  const NodeId primary = await_election();
  process((primary + 1) % 4).drive()->hang_until(world.now() + 10 * kTimeout);
  machine(4).folder = {};
  cluster().start(machine(4));
  run(8);
  ASSERT_FALSE(log(primary).is_epoch_open());
  run_until([&] { return process(4).is_serving(); });
}

TEST_F(RetiredVoters, AnOrderForAVacantSeatIsRefusedWhileThereIsAPrimary) {
  start();
  cut_power({0, 1, 2, 3});
  retire({0, 1, 2, 3}, {4});
  for (const NodeId voter : {0, 1, 2, 3}) expect_refusal(voter, {4}, "nothing was retired");
}

// An empty machine starts as voter 4 while the others are down, never hears them, and is retired.
class UnansweredVoter : public RetiredVoters {
 protected:
  void SetUp() override {
    start();
    for (NodeId voter = 0; voter < kVoters; voter++) kill(voter);
    machine(4).folder = {};
    cluster().start(machine(4));
    cluster().network.detach(process(4));
    run(5);
    for (NodeId voter = 0; voter < 4; voter++) cluster().start(machine(voter));
    run(30);
    retire({0, 1, 2, 3}, {4});
  }
};

TEST_F(UnansweredVoter, DoesNotFillItsVacantSeatAtItsNextStart) {
  cluster().kill(machine(4), kTimeout);
  expect_shut_out(4);
  kill(4);
  machine(4).folder = {};
  trial->settle();
}

TEST_F(UnansweredVoter, DoesNotFillItsVacantSeatInItsFirstRun) {
  cluster().network.attach(process(4));
  run(50);
  expect_open_bug("K1294", [&] { EXPECT_FALSE(process(4).is_serving()); });
}

// Those raised the tenure by one, as a replacement does.
TEST_F(RetiredVoters, AFolderThatHadYetToJoinStaysOutAfterARetirementByAnOlderRelease) {
  start();
  kill(4);
  machine(4).folder = {};
  cluster().start(machine(4));
  run_until([&] { return process(4).is_serving(); });
  kill(4);
  machine(4).folder = {.promise = {.has_run_empty = true}};
  cluster().start(machine(4));
  run(50);
  expect_open_bug("K1293", [&] { EXPECT_FALSE(process(4).is_serving()); });
}

TEST_F(RetiredVoters, ANewMachineReplacesTheVoterOfASeatThatWasOnceRetired) {
  start();
  cut_power({0, 1, 2, 3});
  retire({0, 1, 2, 3}, {4});
  const auto replace = [&] {
    kill(4);
    machine(4).folder = {};
    cluster().start(machine(4));
  };
  for (int machines = 0; machines < 2; machines++) {
    replace();
    run_until([&] { return process(4).is_serving(); });
  }
  // The voters' folders keep the retirement's age, so it may even start before they do.
  trial->stop_writing();
  trial->run_for(1s);
  for (NodeId voter = 0; voter < 4; voter++) cluster().kill(machine(voter), 30 * kTimeout);
  replace();
  run_until([&] { return process(4).is_serving(); });
}

TEST_F(RetiredVoters, AnOrderIsDoneOnlyOnceItsTenureIsOnTheDisk) {
  start();
  cut_power({0, 1, 2, 3});
  step_until([&] { return tell({0, 1, 2, 3}, {4}); });
  for (const NodeId voter : {0, 1, 2, 3})
    EXPECT_EQ(machine(voter).folder.promise.newest[4], replication::retiring(0));
}

TEST_F(RetiredVoters, AnOrderThatCrossesAnOrdinaryElectionIsNotDone) {
  start();
  cut_power({0, 1, 2, 3});
  retire({0, 1, 2, 3}, {4});
  await_writes();
  const NodeId primary = cluster().primary()->node, other = (primary + 1) % 4;
  kill(primary);
  step_until([&] { return !process(other).peer().primary(process(other).clock().now()); });
  trial->run_for(kTimeout / 4);
  ASSERT_FALSE(tell({other}, {4}));
  await_writes();
  expect_refusal(other, {4}, "nothing was retired");
}

TEST_F(RetiredVoters, AnOrderIsDoneThoughItIsRepeatedInAnElectionOrOnceTheSeatIsFilled) {
  start();
  cut_power({0, 1, 2, 3});
  tell({0, 1, 2, 3}, {4});
  await_writes();
  const NodeId successor = (cluster().primary()->node + 1) % 4;
  cluster().primary()->hand_over(successor);
  step_until([&] { return !log(successor).is_epoch_open(); });
  EXPECT_FALSE(tell({successor}, {4}));
  machine(4).folder = {};
  trial->settle();
  EXPECT_TRUE(tell({0, 1, 2, 3}, {4}));
}

TEST_F(RetiredVoters, AnOpeningThatWaitsForADiskRetiresNobody) {
  start();
  cut_power({0, 1, 2, 3});
  tell({0, 1, 2, 3}, {4});
  hang_disk((await_election() + 1) % 4);
  run(2);
  cut_power({0, 1, 2, 3, 4});
  run_until([&] { return process(4).is_serving(); });
}

TEST_F(RetiredVoters, OneThatReturnsDuringASlowOpeningIsNeverSeated) {
  start();
  impose(fault::Partition{nodes({4})});
  cut_power({0, 1, 2, 3, 4});
  tell({0, 1, 2, 3}, {4});
  const NodeId primary = await_election();
  process((primary + 1) % 4).drive()->hang_until(world.now() + 2 * kTimeout);
  cluster().network.heal();
  await_writes();
  expect_shut_out(4);
  EXPECT_TRUE(replication::is_vacancy(log(primary).end().roster[4]));
}

// A primary retires voters 3 and 4, and is cut off before it can say so. They return, and the four are told
// to retire that primary.
class UntoldRetirement : public RetiredVoters {
 protected:
  void SetUp() override {
    start();
    cut_power({0, 1, 2});
    tell({0, 1, 2}, {3, 4});
    first = open_and_cut_off();
    for (const NodeId voter : {3, 4}) cluster().start(machine(voter));
    run(30);
  }
  bool tell_the_others() {
    bool is_done = true;
    for (NodeId voter = 0; voter < kVoters; voter++) is_done &= voter == first || tell({voter}, {first});
    return is_done;
  }
  // Leaves the next primary cut off, as the only voter that knows that its epoch has opened.
  NodeId open_and_cut_off() {
    const NodeId primary = await_election();
    const auto has_opening = [&](NodeId voter) {
      return replication::is_vacancy(log(primary).end().roster[voter]) ||
             log(voter).end().epoch == log(primary).end().epoch;
    };
    step_until([&] { return std::ranges::all_of(Nodes{0, 1, 2, 3, 4}, has_opening); });
    impose(fault::Partition{nodes({primary}), true});
    run(1);
    impose(fault::Partition{nodes({primary})});
    EXPECT_TRUE(log(primary).is_epoch_open());
    return primary;
  }
  std::ptrdiff_t shut_out() {
    return std::ranges::count_if(Nodes{0, 1, 2, 3, 4}, [&](NodeId voter) {
      return testing::Value(process(voter).peer().warnings(process(voter).clock().now()),
                            Contains(HasSubstr("or retired")));
    });
  }

  NodeId first = 0;
};

TEST_F(UntoldRetirement, IsIgnoredOnceItsPrimaryIsRetired) {
  run_until([&] { return tell_the_others(); });
  cluster().network.heal();
  run(30);
  ASSERT_EQ(shut_out(), 1);
  expect_shut_out(first);
  await_writes();
}

TEST_F(UntoldRetirement, AndASecondOneShutOutNoThirdFolder) {
  tell_the_others();
  const NodeId second = open_and_cut_off();
  cluster().network.heal();
  impose(fault::Partition{nodes({second})});
  run(30);
  cluster().network.heal();
  run(30);
  ASSERT_EQ(shut_out(), 1);
  run_until([&] { return tell_the_others(); });
  await_writes();
  expect_shut_out(first);
}

TEST_F(UntoldRetirement, AFolderThatWasPardonedCanBeRetiredAgain) {
  run_until([&] { return tell_the_others(); });
  const NodeId one = (first + 1) % 3, other = (first + 2) % 3;
  cut_power({one, other, 3});
  retire({one, other, 3}, {first, 4});
  cluster().start(machine(4));
  expect_shut_out(4);
}

TEST_F(RetiredVoters, MistakenOrdersAreRefused) {
  scenario.nodes = kVoters + 1;
  start();
  kill(4);
  run(30);
  expect_refusal(0, {4}, "there is a primary");
  expect_refusal(1, {4}, "there is a primary");
  cut_power({0, 1});
  expect_refusal(0, {0}, "voter 0 is running");
  expect_refusal(0, {1, 4}, "voter 1 is running");
  expect_refusal(0, {2, 3, 4}, "only one or two");
  expect_refusal(kVoters, {4}, "not a voter");
  machine(2).folder = {.promise = {.founded = true}};
  cluster().start(machine(2));
  expect_refusal(2, {4}, "has yet to open");
}

}  // namespace
}  // namespace tidecast::sim
