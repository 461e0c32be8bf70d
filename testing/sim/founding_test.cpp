// Foundings whose first primary is lost before its epoch opens.
#include "log/calendar.hpp"
#include "sim/ailments.hpp"
#include "sim/test_directed.hpp"
#include "sim/wrong_folders.hpp"
#include "table/spans.hpp"

namespace tidecast::sim {
namespace {

class Founding : public Directed {
 protected:
  // Only nodes 3 and 4 get node 0's opening record. Then node 0 loses its disk, and node 2 stops.
  void lose_first_primary() {
    trial.emplace(world, scenario);
    fault::Rule narrow = stifling(0);
    narrow.to = nodes({2});
    impose(narrow);
    world.on_moment = [this](Event event, NodeId) {
      if (event == Event::all_five_election)
        impose(fault::Rule{.from = nodes({0}), .to = nodes({2}), .drop = 1});
    };
    run_until([&] { return std::min(log(3).synced(), log(4).synced()) > Position{}; });
    world.on_moment = nullptr;
    ASSERT_EQ(log(2).end().position, Position{});
    kill(0);
    kill(2);
    machine(0).folder = {};
    cluster().network.heal();
  }
  void start_again() {
    for (const NodeId voter : {0, 2}) cluster().start(machine(voter));
  }

  // Stops a cluster that has taken writes. Node 0 gets a restore of its folder, and the others one from
  // `init`.
  void restore_node_0() {
    start();
    trial->stop_writing();
    run(10);
    for (NodeId node = 0; node < scenario.nodes; node++) kill(node);
    Folder& folder = machine(0).folder;
    const std::size_t end = folder.log.size();
    folder = restored_folder(world.dice, folder);
    cluster().oracle.on_elected(0, load<log::RecordHeader>(&folder.log[end]));
    for (NodeId voter = 1; voter < kVoters; voter++) machine(voter).folder = fresh_folder();
  }
  void start_voters() {
    for (NodeId voter = 0; voter < kVoters; voter++) cluster().start(machine(voter));
  }
  void restore(NodeId voter, const Folder& backup, std::uint64_t seconds) {
    const Folder& folder = machine(voter).folder = restored_folder(world.dice, backup, seconds);
    cluster().oracle.on_elected(voter, load<log::RecordHeader>(&folder.log[backup.log.size()]));
  }
  // Voter 0 wins the first election, and is lost with its folder before its restore's record reaches another.
  // Those are left with the old cluster's log, as a snapshot or the loss of their own record leaves them.
  void lose_restored_winner(const Folder& backup, bool are_all_restored) {
    for (NodeId voter = 1; voter < kVoters; voter++) {
      machine(voter).folder = fresh_folder();
      if (are_all_restored) restore(voter, backup, voter);
    }
    restore(0, backup, kVoters);
    start_voters();
    at_next(Event::all_five_election, [&] {
      for (NodeId voter = 0; voter < kVoters; voter++) kill(voter);
    });
    for (NodeId voter = 1; voter < kVoters; voter++)
      machine(voter).folder.promise = std::exchange(machine(voter).folder, backup).promise;
    machine(0).folder = {};
  }
  void expect_to_need_the_restore_again(bool are_all_restored) {
    start();
    trial->stop_writing();
    run(10);
    const Sequence lost = number_now();
    for (NodeId node = 0; node < scenario.nodes; node++) kill(node);
    const Folder backup = machine(0).folder;
    lose_restored_winner(backup, are_all_restored);
    start_voters();
    run(200);
    ASSERT_EQ(cluster().primary(), nullptr);
    EXPECT_NE(process(1).peer().warnings(process(1).clock().now()).at(0).find("repeat the restore"),
              std::string::npos);
    kill(0);
    restore(0, backup, kVoters + 1);
    start_voters();
    run_until([&] { return process(4).is_serving(); });
    EXPECT_TRUE(process(4).table().is_discarded(lost));
  }
  // By the clock of node 4.
  Sequence number_now() {
    replication::Host& host = process(4);
    return log::number_at(log::WallTime(Duration(host.unix_ns())));
  }
};

TEST_F(Founding, EndsThoughAVoterHasSinceVotedForAnotherId) {
  lose_first_primary();
  // As a second node 0 would have it, whose pre-vote was granted before the first one won.
  log::Promise& promise = machine(2).folder.promise;
  promise.epoch = promise.epoch.next();
  promise.cluster.value ^= 2;
  start_again();
  trial->await_answers();
  trial->settle();
}

TEST_F(Founding, OfABlankClusterTakesFiveFoldersFromInit) {
  for (const NodeId empty : {0, 3}) {
    World own{test_seed()};
    Trial blank(own, scenario);
    Machine& machine = blank.cluster.machines[empty];
    blank.cluster.kill(machine, {});
    machine.folder = {};
    blank.run_for(200 * kTimeout);
    ASSERT_EQ(blank.cluster.primary(), nullptr);
    for (NodeId voter = 0; voter < kVoters; voter++) {
      Process& process = *blank.cluster.machines[voter].process;
      const std::string warning = process.peer().warnings(process.clock().now()).at(0);
      EXPECT_NE(warning.find(fmt::format("from `init` either: {}.", empty)), std::string::npos) << warning;
    }
    blank.cluster.kill(machine, {});
    machine.folder = fresh_folder();
    blank.await_answers();
  }
}

TEST_F(Founding, TakesNoVoteFromAFolderThatInitMadeAfterwards) {
  lose_first_primary();
  machine(2).folder = fresh_folder();
  start_again();
  run(200);
  EXPECT_EQ(count(Event::all_five_election), 1U);
}

TEST_F(Founding, EndsThoughAVoterIsRestoredAgainAfterManyElectionsThatOpenedNothing) {
  start();
  trial->stop_writing();
  run(10);
  for (NodeId node = 0; node < scenario.nodes; node++) kill(node);
  const Folder backup = machine(0).folder;
  std::uint64_t seconds = 0;
  const auto restore = [&](NodeId voter) {
    const Folder& folder = machine(voter).folder = restored_folder(world.dice, backup, seconds++);
    cluster().oracle.on_elected(voter, load<log::RecordHeader>(&folder.log[backup.log.size()]));
    cluster().start(machine(voter));
  };
  for (const NodeId voter : {4, 3, 2, 1, 0}) restore(voter);
  while (count(Event::all_five_election) < log::History::kMost + 5) {
    cluster().start(machine(4));
    at_next(Event::all_five_election, [&] { kill(4); });
    machine(4).folder = {};
    run_until([&] { return !cluster().primary(); });
  }
  restore(4);
  run_until([&] { return process(4).is_serving() && process(0).is_serving(); });
}

TEST_F(Founding, AFolderThatWasRestoredTwiceTakesItsNumbersFromTheDateOfThreeVoters) {
  start();
  trial->stop_writing();
  run(10);
  const Sequence before = number_now();
  for (NodeId node = 0; node < scenario.nodes; node++) kill(node);
  Folder& folder = machine(0).folder;
  for (int restores = 0; restores < 2; restores++) {
    const std::size_t end = folder.log.size();
    folder = restored_folder(world.dice, folder, 0);
    const auto opening = load<log::RecordHeader>(&folder.log[end]);
    cluster().oracle.on_elected(0, opening);
    // A restore calls all before it committed, with no voter's word.
    for (NodeId voter = 0; restores == 0 && voter < kMajority; voter++)
      Oracle::on_held(voter, cluster().oracle.find(opening.epoch, opening.last()));
  }
  machine(0).date_error = -24h;
  machine(1).date_error = 24h;
  for (NodeId voter = 1; voter < kVoters; voter++) machine(voter).folder = fresh_folder();
  start_voters();
  run_until([&] { return process(4).is_serving(); });
  EXPECT_GT(log(4).end().sequence, before);
  EXPECT_LT(log(4).end().sequence, number_now() + log::numbers_in(1min));
}

TEST_F(Founding, AfterAFailedStartDiscardsEveryNumberThatAnotherClusterCanHaveUsed) {
  restore_node_0();
  start_voters();
  const Sequence kept = log(0).applied().sequence;
  at_next(Event::all_five_election, [&] { kill(4); });
  run_until([&] { return log(0).synced() == log(0).end().position; });
  const Sequence unopened = log(0).end().sequence;
  for (NodeId voter = 0; voter < kVoters; voter++) {
    kill(voter);
    machine(voter).date_error = 24h;  // A day passes.
  }
  start_voters();
  const Sequence used = number_now();
  run_until([&] { return process(4).is_serving(); });
  EXPECT_GT(log(4).end().sequence, used);
  for (const Sequence number : {kept.next(), unopened, used})
    EXPECT_TRUE(process(4).table().is_discarded(number));
  for (const Sequence number : {kept, log(4).end().sequence})
    EXPECT_FALSE(process(4).table().is_discarded(number));
  EXPECT_EQ(process(4).table().find({table::Space::system, table::kSpansKey}).value().value.size(),
            sizeof(table::Span));
}

TEST_F(Founding, VotersThatHaveOnlyTheRestoredTableWaitForTheRestore) {
  expect_to_need_the_restore_again(false);
}

TEST_F(Founding, VotersThatDroppedTheirOwnRestoreWaitForAnother) { expect_to_need_the_restore_again(true); }

TEST_F(Founding, WaitsAndSaysWhyWhileThreeDatesCannotBeRight) {
  restore_node_0();
  start_voters();
  for (const auto& [error, warning] : {std::pair<Duration, std::string>{-24h, "s behind the dates"},
                                       {std::chrono::years(20), "past 2^53"}}) {
    for (const NodeId voter : {1, 2, 3}) machine(voter).date_error = error;
    run(50);
    ASSERT_EQ(cluster().primary(), nullptr);
    EXPECT_NE(process(0).peer().warnings(process(0).clock().now()).at(0).find(warning), std::string::npos);
  }
  machine(3).date_error = {};
  run_until([&] { return process(4).is_serving(); });
  EXPECT_LT(log(4).end().sequence, number_now() + log::numbers_in(1min));
  EXPECT_TRUE(process(0).peer().warnings(process(0).clock().now()).empty());
}

TEST_F(Founding, NoVoterGivesAHashForANumberOfTheLostCluster) {
  restore_node_0();
  start_voters();
  const Sequence lost = number_now();
  for (std::size_t hashes = 0; hashes < kVoters; trial->run_for(scenario.latency / 4)) {
    ASSERT_LT(world.now(), Instant(2s));
    hashes = 0;
    for (NodeId voter = 0; voter < kVoters; voter++) {
      const std::optional<log::Hashed> hashed = process(voter).peer().state_hash();
      if (!hashed || hashed->sequence == Sequence{}) continue;
      ASSERT_GT(hashed->sequence, lost);
      hashes++;
    }
  }
}

TEST_F(Founding, AVoterThatStartedEmptyCountsAsFoundedFromTheMomentThatItJoins) {
  start();
  kill(4);
  machine(4).folder = {};
  cluster().start(machine(4));
  process(4).drive()->slow_until(world.now() + kForEver, kTimeout);
  while (!log(4).joined() && world.now() < Instant(1s)) run(0.01);
  ASSERT_TRUE(log(4).joined());
  for (NodeId voter = 0; voter < kVoters; voter++) kill(voter);
  for (const NodeId voter : {1, 2}) machine(voter).folder = {};
  for (NodeId voter = 0; voter < kVoters; voter++) cluster().start(machine(voter));
  trial->settle();
}

TEST_F(Founding, LeavesAVoterAbleToStartFromACopyMadeJustAfterItsVote) {
  start();
  kill(2);
  machine(2).folder = {.promise = machine(2).folder.promise};
  machine(2).folder.promise.is_member = false;
  impose(fault::Rule{.from = nodes({0}), .to = nodes({2}), .drop = 1});
  cluster().start(machine(2));
  run_until([&] { return machine(2).folder.promise.is_member; });
  kill(2);
  ASSERT_FALSE(machine(2).folder.has_log());
  cluster().start(machine(2));
  trial->settle();
}

// The founding does not wait for a second process of one voter, and a promise passes the log.
TEST_F(Founding, LeavesATwinAbleToStartWhoseDiskWasBehindTheOpening) {
  trial.emplace(world, scenario);
  Machine& twin = cluster().add_machine(2, fresh_folder());
  cluster().start(twin);
  twin.process->drive()->hang_until(world.now() + kForEver);
  run_until([&] { return static_cast<bool>(twin.process->peer().cluster()); });
  ASSERT_GT(twin.process->peer().log().end().position, Position{});
  twin.process->drive()->hang_until({});
  while (!twin.folder.promise.is_member && !twin.folder.has_log()) trial->run_for(scenario.latency);
  ASSERT_FALSE(twin.folder.has_log());
  EXPECT_FALSE(twin.folder.is_refused());
  cluster().retire(twin);
  trial->settle();
}

}  // namespace
}  // namespace tidecast::sim
