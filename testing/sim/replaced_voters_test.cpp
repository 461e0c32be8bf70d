// The machines of voters that were replaced come back.
#include <gmock/gmock.h>

#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

// Sends frames under a voter's number.
struct Outsider : Port {
  explicit Outsider(const Process& voter) : Port(voter.node, voter.incarnation) {
    affiliation = voter.affiliation;
  }
  void receive(Instant, std::size_t, const Frame&) override {}
};

class ReplacedVoters : public Directed {
 protected:
  Machine& replace(Machine& old) {
    cluster().kill(old, kForEver);
    Machine& fresh = cluster().add_machine(old.node, {});
    cluster().start(fresh);
    await_joined(fresh);
    run(10);
    return fresh;
  }
  void await_joined(const Machine& voter) {
    run_until([&] { return voter.process->peer().log().joined(); });
  }
  // A replacement for `old` that is stopped as soon as its folder satisfies `is_prepared`. Nobody hears it
  // once it has its seat.
  Machine& abandon(Machine& old, const std::function<bool(const Folder&)>& is_prepared) {
    cluster().kill(old, kForEver);
    Machine& fresh = cluster().add_machine(old.node, {});
    cluster().start(fresh);
    const Instant end = world.now() + 50 * kTimeout;
    while (!is_prepared(fresh.folder) && !fresh.process->peer().log().is_seated() && world.now() < end)
      trial->run_for(scenario.latency / 4);
    EXPECT_LT(world.now(), end);
    impose(fault::Rule{.from = nodes({old.node}), .drop = 1});
    while (!is_prepared(fresh.folder) && world.now() < end) run(1);
    cluster().kill(fresh, kForEver);
    cluster().network.heal();
    return fresh;
  }
  // Only the present voters 2 to 4 get the last writes. After a power cut, abandoned machines start instead.
  void expect_no_election_by_three_abandoned(const std::function<bool(const Folder&)>& is_prepared) {
    start();
    std::vector<Machine*> abandoned, present;
    for (const NodeId voter : {2, 3, 4}) {
      abandoned.push_back(&abandon(machine(voter), is_prepared));
      present.push_back(&replace(machine(voter)));
    }
    kill(0);
    kill(1);
    const std::uint64_t writes = count(Event::acknowledged_write),
                        elections = count(Event::all_five_election);
    run_until([&] { return count(Event::acknowledged_write) > writes + 10; });
    for (Machine* each : present) cluster().kill(*each, kForEver);
    for (Machine* each : abandoned) cluster().start(*each);
    for (const NodeId voter : {0, 1}) cluster().start(machine(voter));
    run(50);
    EXPECT_EQ(count(Event::all_five_election), elections);
    for (Machine* each : abandoned) cluster().kill(*each, kForEver);
    for (Machine* each : present) cluster().start(*each);
    trial->await_answers();
  }
  // A replacement for voter 4, at the moment when it first shows a tenure.
  Machine& begin_to_replace() {
    kill(4);
    Machine& fresh = cluster().add_machine(4, {});
    cluster().start(fresh);
    step_until([&] { return fresh.process->affiliation.tenure != kNewcomer; });
    return fresh;
  }
  void step_until(const std::function<bool()>& holds) {
    for (const Instant end = world.now() + 50 * kTimeout; !holds(); trial->run_for(scenario.latency / 4))
      ASSERT_LT(world.now(), end);
  }
  static bool share_a_tenure(const Machine& one, const Machine& other) {
    const log::Promise &first = one.folder.promise, &second = other.folder.promise;
    return first.founded && second.founded && first.held == second.held;
  }
  static bool has_log(const Folder& folder) { return folder.log_end() > Position{}; }
  static void expect_warning(Process& process, const std::string& text) {
    EXPECT_THAT(process.peer().warnings(process.clock().now()), testing::Contains(testing::HasSubstr(text)));
  }
};

TEST_F(ReplacedVoters, NoEarlierMachineTakesAFreeSeat) {
  start();
  Machine& second = replace(machine(4));
  Machine& third = replace(second);
  cluster().kill(third, kForEver);
  for (Machine* old : {&machine(4), &second}) {
    cluster().start(*old);
    run(20);
    EXPECT_FALSE(old->process->peer().log().joined());
    expect_warning(*old->process, "this machine has been replaced as voter 4");
    expect_warning(process(0), "replaced as voter 4 is running");
  }
  cluster().start(third);
  await_joined(third);
}

TEST_F(ReplacedVoters, AReplicaFollowsAMachineThatTheVotersHaveTakenBack) {
  scenario.nodes = kVoters + 1;
  start();
  kill(4);
  Machine& fresh = cluster().add_machine(4, {});
  impose(fault::Rule{.from = nodes({2, 3}), .to = nodes({4}), .drop = 1});
  cluster().start(fresh);
  step_until([&] { return fresh.process->peer().log().is_seated(); });
  cluster().network.heal();
  impose(fault::Rule{.from = nodes({4}), .to = nodes({0, 1, 2, 3}), .drop = 1});
  step_until([&] { return fresh.process->affiliation.tenure != kNewcomer; });
  run(5);
  cluster().kill(fresh, kForEver);
  run(1);
  cluster().network.heal();
  cluster().start(machine(4));
  await_joined(machine(4));
  run(10);
  cluster().primary()->hand_over(4);
  run(5);
  EXPECT_EQ(cluster().primary(), &process(4));
  EXPECT_TRUE(process(kVoters).is_serving());
}

TEST_F(ReplacedVoters, ThreeThatStartAfterAPowerCutLoseNoWrite) {
  start();
  const std::array replacements{&replace(machine(2)), &replace(machine(3)), &replace(machine(4))};
  kill(0);
  kill(1);
  const std::uint64_t writes = count(Event::acknowledged_write), elections = count(Event::all_five_election);
  run_until([&] { return count(Event::acknowledged_write) > writes + 10; });
  for (Machine* each : replacements) cluster().kill(*each, kForEver);
  restart_voters();
  run(50);
  EXPECT_EQ(count(Event::all_five_election), elections);
  for (Machine* each : replacements) cluster().start(*each);
  trial->await_answers();
}

TEST_F(ReplacedVoters, ThreeThatWereAbandonedWhileCatchingUpLoseNoWrite) {
  expect_no_election_by_three_abandoned(has_log);
}

TEST_F(ReplacedVoters, ThreeThatWereAbandonedBeforeAnyoneHeardThemJoinLoseNoWrite) {
  expect_no_election_by_three_abandoned([](const Folder& folder) { return folder.promise.founded; });
}

TEST_F(ReplacedVoters, ATenureThatNoWitnessHasSyncedIsNotSharedAfterAPowerCut) {
  start();
  Machine& first = begin_to_replace();
  for (NodeId voter = 0; voter < 4; voter++) hang_disk(voter);
  run(10);
  cluster().kill(first, kForEver);
  for (NodeId voter = 0; voter < 4; voter++) {
    const log::Promise synced = machine(voter).folder.promise;
    cluster().kill(machine(voter), kTimeout);
    machine(voter).folder.promise = synced;
  }
  EXPECT_FALSE(share_a_tenure(first, replace(first)));
}

TEST_F(ReplacedVoters, OneThatWasCutOffDoesNotTakeItsSuccessorsWitnessesForItsOwn) {
  start();
  Machine& first = begin_to_replace();
  first.process->pause_until(world.now() + kForEver);
  for (NodeId voter = 0; voter < 4; voter++) cluster().kill(machine(voter), kTimeout);
  Machine& second = replace(machine(4));
  cluster().kill(second, kForEver);
  first.process->pause_until(world.now());
  await_joined(first);
  EXPECT_FALSE(share_a_tenure(first, second));
}

TEST_F(ReplacedVoters, AnAbandonedOneTakesAFreeSeatOnlyWithEveryWrite) {
  start();
  Machine& abandoned = abandon(machine(4), has_log);
  Machine& present = replace(machine(4));
  cluster().kill(present, kForEver);
  const Position acknowledged = log(0).acknowledged();
  ASSERT_LT(abandoned.folder.log_end(), acknowledged);
  cluster().start(abandoned);
  await_joined(abandoned);
  EXPECT_GE(abandoned.folder.log_end(), acknowledged);
  cluster().start(present);
  run(20);
  expect_warning(*present.process, "this machine has been replaced as voter 4");
}

TEST_F(ReplacedVoters, AReplacedPrimaryOfAHigherEpochIsNotFollowed) {
  start();
  const Outsider old(process(4));
  replace(machine(4));
  const replication::Marks marks{.epoch = Epoch{100}};
  cluster().network.send(old, kEveryone, frame::Kind::heartbeat, bytes_of(marks), {});
  run(5);
  for (const NodeId node : {0, 1, 5}) EXPECT_LT(process(node).peer().epoch(), marks.epoch);
}

TEST_F(ReplacedVoters, AFolderUnderAWrongNumberReplacesNobody) {
  start();
  Machine& mistaken = cluster().add_machine(4, replace(machine(3)).folder);
  cluster().start(mistaken);
  run(20);
  EXPECT_TRUE(process(4).is_serving());
}

TEST_F(ReplacedVoters, ACandidateOfAnotherClusterReplacesNobody) {
  start();
  Outsider foreign(process(3));
  foreign.affiliation = {ClusterId{2}, frame::Stage::member, 1};
  for (NodeId voter = 0; voter < kVoters; voter++) kill(voter);
  machine(4).folder = {};
  cluster().start(machine(4));
  const election::VoteRequest request{.epoch = Epoch{2}, .trial = 1};
  for (int round = 0; round < 10; round++) {
    cluster().network.send(foreign, kEveryone, frame::Kind::vote_request, bytes_of(request), {});
    run(1);
  }
  run(100);
  for (NodeId voter = 0; voter < 4; voter++) cluster().start(machine(voter));
  await_joined(machine(3));
}

}  // namespace
}  // namespace tidecast::sim
