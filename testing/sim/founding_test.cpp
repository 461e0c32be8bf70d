// Foundings whose first primary is lost before its epoch opens.
#include "log/calendar.hpp"
#include "sim/ailments.hpp"
#include "sim/test_directed.hpp"
#include "sim/wrong_folders.hpp"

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
  const auto number_now = [&] {
    replication::Host& host = process(4);
    return log::numbers_in(log::WallTime(Duration(host.unix_ns())) - log::kOrigin);
  };
  const std::uint64_t before = number_now();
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
  for (NodeId voter = 0; voter < kVoters; voter++) cluster().start(machine(voter));
  run_until([&] { return process(4).is_serving(); });
  EXPECT_GT(log(4).end().sequence.value, before);
  EXPECT_LT(log(4).end().sequence.value, number_now() + log::numbers_in(1min));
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

}  // namespace
}  // namespace tidecast::sim
