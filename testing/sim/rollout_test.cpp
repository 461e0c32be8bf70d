// The steps of `upgrade finish`, between which something goes wrong.
#include "sim/rollout.hpp"

#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

class Upgrade : public Directed {
 protected:
  void SetUp() override {
    scenario.nodes = 6;
    start();
    rollout.emplace(cluster());
  }
  void install(NodeId node, Format release) {
    machine(node).release = release;
    kill(node);
    cluster().start(machine(node));
  }
  void roll(std::initializer_list<NodeId> nodes) {
    for (const NodeId node : nodes) {
      install(node, Rollout::next());
      run_until([&] { return process(node).is_serving(); });
      run(3);
    }
  }
  // Returns the primary, whose log ends with the first record.
  NodeId begin_finishing() {
    const NodeId primary = cluster().primary()->node;
    rollout->try_finish();
    EXPECT_TRUE(log(primary).end().gate.is_half_open());
    return primary;
  }
  bool all_write(Format format) {
    return std::ranges::all_of(cluster().machines, [&](const Machine& each) {
      return each.process && each.process->is_serving() && each.process->peer().format() == format;
    });
  }

  std::optional<Rollout> rollout;
};

TEST_F(Upgrade, WaitsForEachVoterAndForEachReplicaThatIsNotLeftOut) {
  roll({1, 2, 3, 0});
  EXPECT_FALSE(rollout->try_finish({4, 5}));
  roll({4});
  EXPECT_FALSE(rollout->try_finish());
  run(3);
  EXPECT_EQ(count(Event::format_needed), 0U);
  run_until([&] { return rollout->try_finish({5}); });
  run_until([&] { return all_write(Rollout::next()); });
  EXPECT_GT(count(Event::release_refused), 0U);
}

TEST_F(Upgrade, TakesNoReportOfAnIncarnationThatHasNotJoined) {
  roll({1, 2, 3, 5, 0});
  // The seated voter is of the earlier release, and its twin reports the next.
  Machine& twin = cluster().add_machine(4, machine(4).folder);
  twin.release = Rollout::next();
  cluster().start(twin);
  for (int round = 0; round < 100; round++) {
    rollout->try_finish();
    run(0.1);
  }
  EXPECT_EQ(count(Event::format_needed), 0U);
}

TEST_F(Upgrade, WhoseFirstRecordIsLostLeavesTheWayBackOpen) {
  roll({1, 2, 3, 4, 5, 0});
  std::array<Folder, kVoters> synced;
  for (NodeId voter = 0; voter < kVoters; voter++) {
    hang_disk(voter);
    synced[voter] = machine(voter).folder;
  }
  begin_finishing();
  run(2);
  EXPECT_EQ(count(Event::format_raised), 0U);
  for (NodeId node = 0; node < scenario.nodes; node++) kill(node);
  // A cut may also keep what was never synced.
  for (NodeId voter = 0; voter < kVoters; voter++) machine(voter).folder = synced[voter];
  for (NodeId node = 0; node < scenario.nodes; node++) install(node, kNewestFormat);
  trial->await_answers();
  run_until([&] { return all_write(kNewestFormat); });
}

TEST_F(Upgrade, IsCompletedByTheNextPrimaryThoughAVoterHasJustGoneBack) {
  roll({1, 2, 3, 4, 5, 0});
  const NodeId first = begin_finishing(), back = (first + 1) % kVoters;
  install(back, kNewestFormat);
  while (!log((first + 2) % kVoters).applied().gate.is_half_open()) trial->run_for(scenario.latency);
  ASSERT_EQ(count(Event::format_raised), 0U);
  kill(first);
  run_until([&] { return count(Event::format_raised) > 0; });
  cluster().start(machine(first));
  run_until([&] { return all_write(Rollout::next()); });
  EXPECT_GT(count(Event::release_refused), 0U);
}

// Voters go back to their folders and their release from before the upgrade, as virtual machines may.
class RolledBack : public Upgrade {
 protected:
  void put_back(NodeId voters) {
    cluster().has_three_old_folders = true;
    for (NodeId voter = 0; voter < voters; voter++) aside.push_back(machine(voter).folder);
    roll({1, 2, 3, 4, 5, 0});
    run_until([&] { return rollout->try_finish(); });
    run_until([&] { return all_write(Rollout::next()); });
    const std::uint64_t before = count(Event::acknowledged_write);
    run_until([&] { return count(Event::acknowledged_write) > before + 20; });
    rollout->look_away();
    swap_folders(kNewestFormat);
    last = cluster().oracle.newest_epoch();
  }
  void swap_folders(Format release) {
    for (std::size_t voter = 0; voter < aside.size(); voter++) {
      kill(voter);
      std::swap(machine(voter).folder, aside[voter]);
      machine(voter).release = release;
    }
    for (std::size_t voter = 0; voter < aside.size(); voter++) cluster().start(machine(voter));
  }

  std::vector<Folder> aside;
  Epoch last;
};

TEST_F(RolledBack, VotersElectNobodyBesideAReplicaOfTheNextRelease) {
  put_back(kVoters);
  run(100);
  EXPECT_EQ(cluster().oracle.newest_epoch(), last);
  EXPECT_TRUE(process(kVoters).peer().voters_lack_acknowledged());
  EXPECT_NE(process(0).peer().directory().find(kVoters), nullptr);
  swap_folders(Rollout::next());
  trial->settle();
}

TEST_F(RolledBack, ThreeCannotRetireTheTwoThatRunTheNextRelease) {
  put_back(kMajority);
  kill(kVoters);
  std::array<std::optional<Tenures>, kMajority> orders;
  for (int round = 0; round < 100; round++) {
    run(1);
    for (NodeId voter = 0; voter < kMajority; voter++)
      process(voter).peer().retire_voters(process(voter).clock().now(), 0b11000, orders[voter]);
  }
  EXPECT_EQ(cluster().oracle.newest_epoch(), last);
  swap_folders(Rollout::next());
  trial->settle();
}

}  // namespace
}  // namespace tidecast::sim
