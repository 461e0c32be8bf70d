// What a change of primary costs, and what the deposed primary tells its clients.
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

using writes::Status;

class Deposed : public Directed {
 protected:
  void SetUp() override {
    scenario.timers.failover = kTimeout / 2;
    start();
    trial->stop_writing();
    run(5);
  }
  std::shared_ptr<Batch> send(const Write& write) {
    auto batch = Batch::alone(write, cluster().oracle.newest(), connection);
    process(0).submit(batch);
    trial->run_for(2 * scenario.timers.heartbeat);
    return batch;
  }
  std::shared_ptr<Batch> put() {
    return send({.steps = {{writes::Verb::put, 0, {.size = 16, .fill = 'a'}}}});
  }
  std::shared_ptr<Batch> fail_guard() {
    return send({.steps = {{writes::Verb::at_most, 0, {.number = -1}}}});
  }
  Status answer_to(const Batch& batch) {
    run_until([&] { return batch.state != Batch::State::sent; });
    return batch.outcomes.at(0).status;
  }
  void deafen() { impose(fault::Rule{.to = nodes({0}), .drop = 1}); }
  void silence() { impose(fault::Rule{.from = nodes({0}), .drop = 1}); }
  // Node 0 sleeps through the election, and wakes to a whole network.
  void stall(double timeouts) {
    process(0).pause_until(world.now() + kForEver);
    cluster().network.heal();
    run(timeouts);
    process(0).pause_until(world.now());
  }
  void sleep_through_many_epochs() {
    deafen();
    process(0).pause_until(world.now() + kForEver);
    run(3);
    while (cluster().oracle.newest_epoch() < Epoch{2 * log::History::kMost}) {
      if (Process* primary = cluster().primary()) primary->hand_over(std::nullopt);
      run(3);
    }
  }

  Batch::Connection connection = std::make_shared<writes::Origin>();
};

TEST_F(Deposed, APrimaryAnswersWhatTheNewHistoryKeepsAndRefusesTheRest) {
  deafen();
  const auto fresh_guard = fail_guard(), kept = put();
  silence();
  const auto stale_guard = fail_guard(), lost = put();
  ASSERT_EQ(fresh_guard->state, Batch::State::sent);
  stall(3);
  EXPECT_EQ(answer_to(*fresh_guard), Status::guard);
  EXPECT_EQ(answer_to(*kept), Status::done);
  EXPECT_EQ(answer_to(*stale_guard), Status::not_primary);
  EXPECT_EQ(answer_to(*lost), Status::not_primary);
  EXPECT_EQ(lost->primary, machine(cluster().primary()->node).address);
}

TEST_F(Deposed, AWriteIsAbsentThoughTheNextPrimaryHasUsedItsNumber) {
  silence();
  const auto lost = put();
  const std::uint64_t number = lost->outcomes.at(0).number;
  stall(3);
  process(0).pause_until(world.now() + kForEver);
  const auto other = Batch::alone(lost->writes.at(0), cluster().oracle.newest());
  cluster().primary()->submit(other);
  ASSERT_EQ(answer_to(*other), Status::done);
  ASSERT_EQ(other->outcomes.at(0).number, number);
  process(0).pause_until(world.now());
  EXPECT_EQ(answer_to(*lost), Status::not_primary);
}

TEST_F(Deposed, APrimaryAnswersThoughTheNextHasForgottenItsEpoch) {
  silence();
  const auto lost = put();
  sleep_through_many_epochs();
  const NodeId replaced = cluster().primary()->node % 4 + 1;
  lose_table(replaced);
  run_until([&] { return process(replaced).is_serving(); });
  run_until([&] {
    if (Process* primary = cluster().primary()) primary->hand_over(replaced);
    return process(replaced).peer().is_primary();
  });
  run(3);
  stall(0);
  EXPECT_EQ(answer_to(*lost), Status::not_primary);
}

TEST_F(Deposed, APrimaryAnswersAfterMoreEpochsThanAHistoryHolds) {
  deafen();
  const auto kept = put();
  silence();
  const auto lost = put();
  sleep_through_many_epochs();
  stall(0);
  EXPECT_EQ(answer_to(*kept), Status::done);
  EXPECT_EQ(answer_to(*lost), Status::not_primary);
}

// The write is on one standby's disk, and that standby may yet be elected.
TEST_F(Deposed, AHistoryWhoseOpeningIsNotAcknowledgedDecidesNothing) {
  deafen();
  impose(fault::Rule{nodes({0}), nodes({1, 2, 3}), 1});
  const auto doubtful = put();
  impose(fault::Partition{nodes({4})});
  process(0).pause_until(world.now() + kForEver);
  world.on_moment = [&](Event event, NodeId) {
    if (event != Event::majority_election) return;
    for (const NodeId voter : {1, 2, 3}) hang_disk(voter);
  };
  run_until([&] { return count(Event::majority_election) > 0; });
  stall(0);
  EXPECT_EQ(answer_to(*doubtful), Status::unknown);
  EXPECT_GT(log(0).end().epoch, Epoch{1});
}

TEST_F(Deposed, APrimaryThatIsElectedAgainAnswersFromItsOwnLog) {
  kill(3);
  kill(4);
  silence();
  const auto kept = put();
  run_until([&] { return !process(0).peer().is_primary(); });
  cluster().network.heal();
  EXPECT_EQ(answer_to(*kept), Status::done);
  EXPECT_EQ(cluster().primary(), &process(0));
}

// Node 0 answers as its epoch opens, with more writes to apply than one turn takes.
TEST_F(Deposed, ALateWinnerThatLacksTheAnsweredWritesCommitsNothing) {
  Oracle& oracle = cluster().oracle;
  const auto leave_out = [&](NodeId voter) {
    cluster().network.heal();
    impose(fault::Partition{nodes({voter})});
    impose(fault::Rule{.from = nodes({1, 3, 4}), .to = nodes({1, 3, 4}), .drop = 1});
  };
  leave_out(0);
  std::shared_ptr<Batch> last;
  for (std::uint8_t key = 0; key < std::uint8_t{kKeys.size()}; key++)
    last = submit({.steps = {{writes::Verb::put, key, {.size = 5000, .fill = 'a'}}}});
  at_next(Event::candidacy,
          [&] { cluster().clock_faults.strike(Event::held_clock, process(2), 8 * kTimeout); });
  run(0.3);
  leave_out(2);
  EXPECT_EQ(answer_to(*last), Status::done);
  ASSERT_FALSE(oracle.has_had_primary({2}));
  run_until([&] { return oracle.has_had_primary({2}); });
  ASSERT_LT(log(2).end().sequence, last->decided->sequence);
  settle_idle();
  EXPECT_FALSE(oracle.last_of({2}).fate.committed);
}

TEST_F(Deposed, APrimaryThatStaysCutOffSaysUnknown) {
  impose(fault::Partition{nodes({0})});
  const Instant cut = world.now();
  EXPECT_EQ(answer_to(*put()), Status::unknown);
  EXPECT_LT(world.now(), cut + 8 * kTimeout);
}

// At no moment are more than two disks bad.
TEST_F(Directed, APausedCandidateDoesNotWinOnTheVotesOfDisksThatWereLostSince) {
  start();
  const std::array old{machine(0).folder, machine(1).folder, machine(4).folder};
  const auto isolate = [&](const fault::NodeSet& group) {
    cluster().network.heal();
    impose(fault::Partition{group});
  };
  const auto replace = [&](NodeId voter, const Folder& folder) {
    kill(voter);
    machine(voter).folder = folder;
    cluster().start(machine(voter));
  };
  // It runs for too short a time to give its campaign up.
  const auto collect_votes = [&](const fault::NodeSet& voters, double timeouts) {
    isolate(voters | nodes({2}));
    run(2);
    process(2).pause_until(world.now());
    run(timeouts);
    process(2).pause_until(world.now() + kForEver);
  };
  trial->stop_writing();
  run(5);
  impose(fault::Rule{.from = nodes({2}), .drop = 1});
  process(0).hand_over(2);
  for (int step = 0; step < 100 && process(2).peer().epoch() != Epoch{2}; step++) run(0.01);
  process(2).pause_until(world.now() + kForEver);

  for (const NodeId voter : {3, 4}) {
    if (voter == 4) replace(4, old[2]);
    collect_votes(nodes({voter}), 0.1);
    ASSERT_EQ(process(voter).peer().epoch(), Epoch{2});
    ASSERT_TRUE(process(2).peer().takes_writes()) << "it is no longer a candidate";
    replace(voter, {});
    isolate(nodes({2}));
    run_until([&] { return log(voter).joined(); });
  }
  const auto batch = submit({.steps = {{writes::Verb::put, 0, {.size = 16, .fill = 'a'}}}});
  run_until([&] { return batch->state == Batch::State::answered; });
  ASSERT_EQ(batch->outcomes.at(0).status, writes::Status::done);
  run(2);

  for (const NodeId voter : {0, 1}) replace(voter, old[voter]);
  collect_votes(nodes({0, 1}), 0.7);
  // It also sleeps through its last call, which the other voters do not hear.
  world.run_until(world.now() + scenario.timers.last_call());
  collect_votes(nodes({0, 1}), 0.1);
  EXPECT_EQ(process(0).peer().epoch(), Epoch{2});
  EXPECT_FALSE(process(2).peer().is_primary());
  settle_idle();
}

TEST_F(Directed, AnElectionThatNeedsASlowDiskTakesAFewOfItsSyncs) {
  constexpr Duration kSync = 60 * kTimeout;
  scenario.timers.sync_overdue = 2 * kSync;
  start();
  trial->stop_writing();
  kill(4);
  run(5);
  process(3).drive()->slow_until(world.now() + kForEver, kSync);
  kill(0);
  const Instant lost = world.now();
  run_until([&] { return cluster().primary() && cluster().primary()->is_serving(); });
  EXPECT_LT(world.now(), lost + 5 * kSync);
}

TEST_F(Directed, AHungDiskHasOnlyOnePromiseToSaveHoweverManyEpochsPass) {
  start();
  trial->stop_writing();
  run(5);
  hang_disk(4);
  const std::uint64_t before = process(4).drive()->progress().commands_done;
  while (cluster().oracle.newest_epoch() < Epoch{30}) {
    if (Process* primary = cluster().primary()) primary->hand_over((primary->node + 1) % 4);
    run(3);
  }
  process(4).drive()->hang_until({});
  run_until([&] { return machine(4).folder.promise.epoch == cluster().oracle.newest_epoch(); });
  EXPECT_EQ(process(4).drive()->progress().commands_done, before + 2);
}

TEST_F(Directed, AHandoverToAFrozenStandbyPausesWritesForOneTimeout) {
  start();
  process(1).pause_until(world.now() + kForEver);
  const auto& waited =
      process(0).peer().counters().flow.waited[static_cast<std::size_t>(flow::Wait::handover)];
  process(0).hand_over(1);
  run(10);
  EXPECT_GT(waited, Duration{});
  EXPECT_LE(waited, kTimeout + scenario.timers.heartbeat);
}

TEST_F(Directed, AStandbyThatWakesAfterItsHandoverWasGivenUpDeposesNobody) {
  start();
  for (int round = 0; round < 8; round++) {
    run_until([&] { return log(1).end().position == log(0).end().position; });
    const std::uint64_t candidacies = count(Event::candidacy);
    process(1).pause_until(world.now() + 3 * kTimeout);
    process(0).hand_over(1);
    run(10);
    ASSERT_EQ(count(Event::candidacy), candidacies);
  }
  EXPECT_GT(count(Event::take_over), 0U);
}

TEST_F(Directed, ACallThatArrivesAfterItsHandoverWasGivenUpDeposesNobody) {
  scenario.timers.probe = 10 * kTimeout;
  start();
  run(10);
  const std::uint64_t candidacies = count(Event::candidacy);
  for (int round = 0; round < 8; round++) {
    run_until([&] { return log(1).end().position == log(0).end().position; });
    impose(fault::Rule{.from = nodes({0}), .to = nodes({1}), .delay = kTimeout * 11 / 10});
    process(0).hand_over(1);
    run(1);
    cluster().network.heal();
    run(5);
    ASSERT_EQ(count(Event::candidacy), candidacies);
  }
  EXPECT_GT(count(Event::take_over), 0U);
}

TEST_F(Directed, ADeafPrimaryStepsDownThoughItKeepsStalling) {
  start();
  impose(fault::Rule{.to = nodes({0}), .drop = 1});
  for (int stall = 0; stall < 4; stall++) {
    process(0).pause_until(world.now() + kTimeout * 6 / 10);
    run(2);
  }
  EXPECT_FALSE(process(0).peer().is_primary());
}

TEST_F(Directed, VotersThatKeepStallingElectAPrimary) {
  start();
  kill(0);
  for (int stall = 0; stall < 40 && !cluster().primary(); stall++) {
    for (NodeId voter = 1; voter < kVoters; voter++)
      process(voter).pause_until(world.now() + kTimeout * 6 / 10);
    run(1);
  }
  EXPECT_NE(cluster().primary(), nullptr);
}

TEST_F(Directed, AStoppingPrimaryTriesEachSuccessorInTurn) {
  start();
  trial->stop_writing();
  run(10);
  kill(process(0).peer().retire(process(0).clock().now()).value());
  run(3);
  EXPECT_NE(cluster().primary()->node, 0);
}

TEST_F(Directed, AStandbyThatWakesDuringItsHandoverTakesOver) {
  scenario.timers.repair_retry = kTimeout / 40;  // Calls are repeated about as often as by default.
  start();
  process(1).pause_until(world.now() + kTimeout * 6 / 10);
  process(0).hand_over(1);
  run(2);
  EXPECT_TRUE(process(1).peer().is_primary());
}

TEST_F(Directed, AReplicaThatNeverJoinedIsNotOnTheRoll) {
  start();
  for (NodeId voter = 0; voter < kVoters; voter++) kill(voter);
  const NodeId stranger = scenario.nodes;
  cluster().add_machine(stranger, {});
  for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}, stranger})
    cluster().start(machine(node));
  run(60);
  ASSERT_TRUE(process(0).peer().directory().find(stranger));
  cluster().retire(machine(stranger));
  cluster().start(machine(4));
  trial->await_answers();
  run(10);
  for (NodeId voter = 0; voter < kVoters; voter++)
    EXPECT_EQ(std::ranges::count(machine(voter).folder.promise.replicas, stranger), 0) << voter;
}

// A replica that has only just begun to serve.
class NewReplica : public Directed {
 protected:
  void SetUp() override {
    scenario.timers.probe = 100 * kTimeout;  // So beacons are rare.
    start();
    cluster().start(cluster().add_machine(scenario.nodes, {}));
    while (!process(scenario.nodes).is_serving() && world.now() < Instant(1s)) run(0.01);
  }
  bool is_saved(NodeId voter = 0) {
    return std::ranges::count(machine(voter).folder.promise.replicas, scenario.nodes) == 1;
  }
};

TEST_F(NewReplica, IsSavedByAPrimaryThatStops) {
  cluster().stop(machine(0), kForEver);
  EXPECT_TRUE(is_saved());
}

TEST_F(NewReplica, IsSavedByAPrimaryThatIsKilled) {
  kill(0);
  EXPECT_TRUE(is_saved());
}

TEST_F(NewReplica, IsSavedByAStandbyThatStops) {
  cluster().stop(machine(4), kForEver);
  EXPECT_TRUE(is_saved(4));
}

TEST_F(Directed, EveryVoterLearnsOfAReplicaThatOnlyAStandbyHasSaved) {
  start();
  const NodeId added = kMaxNodes - 1;
  kill(2);
  machine(2).folder.promise.replicas.push_back(added);
  cluster().start(machine(2));
  run(10);
  for (NodeId voter = 0; voter < kVoters; voter++)
    EXPECT_EQ(std::ranges::count(machine(voter).folder.promise.replicas, added), 1) << voter;
}

TEST_F(Directed, StallsOfThePrimaryLeaveNoWriteUnknownAndNeverLengthenTheWait) {
  scenario.timers.failover = kTimeout / 2;
  scenario.send_gap = 100us;
  start();
  for (std::uint64_t stalls = 1; stalls <= 20; stalls++) {
    Process& primary = *cluster().primary();
    primary.pause_until(world.now() + scenario.timers.failover / 2);
    run(2);
    const std::uint64_t before = count(Event::candidacy);
    primary.pause_until(world.now() + 2 * scenario.timers.failover);
    run(1);
    EXPECT_GT(count(Event::candidacy), before);
    run(5);
    trial->await_answers();
  }
  EXPECT_EQ(count(Event::unknown_write), 0U);
  EXPECT_GT(count(Event::inherited_write), 0U);
}

TEST_F(Directed, TheLogRunsOnlyAFewMillisecondsAheadOfTheStandbysDisks) {
  scenario.ring_bytes = 32 << 20;
  scenario.checkpoint_after = SIZE_MAX;
  scenario.timers.sync_overdue = kForEver;
  start();
  trial->stop_writing();
  for (const NodeId voter : {1, 2, 3}) process(voter).drive()->hang_until(world.now() + 150 * kTimeout);
  const auto connection = std::make_shared<writes::Origin>();
  std::shared_ptr<Batch> last;
  for (int index = 0; index < 3000; index++) {
    const Write write{.steps = {{writes::Verb::put, 0, {.size = index % 2 ? 2000U : 2100U, .fill = 'a'}}}};
    process(0).submit(last = Batch::alone(write, cluster().oracle.newest(), connection));
  }
  run(140);
  const std::uint64_t ahead =
      log(0).end().position - std::max({log(1).synced(), log(2).synced(), log(3).synced()});
  EXPECT_LE(ahead, 4U << 20);
  EXPECT_GT(ahead, 3U << 20);
  run_until([&] { return last->state == Batch::State::answered; });
}

}  // namespace
}  // namespace tidecast::sim
