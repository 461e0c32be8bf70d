// Three voters start from old copies of their folders, which is more than the fault model allows.
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

constexpr NodeId kReplica = kVoters;

class OldCopies : public Directed {
 protected:
  // Only the replica and the folders in `aside` then hold the last acknowledged writes.
  void SetUp() override {
    scenario.nodes = kVoters + 1;
    start();
    cluster().has_three_old_folders = true;
    kill(3);
    kill(4);
    for (NodeId voter = 0; voter < kMajority; voter++) aside.push_back(machine(voter).folder);
    const std::uint64_t before = count(Event::acknowledged_write);
    run_until([&] { return count(Event::acknowledged_write) > before + 20; });
    last = cluster().oracle.newest_epoch();
    swap_folders();
    run(100);
  }
  void swap_folders() {
    for (NodeId voter = 0; voter < kMajority; voter++) kill(voter);
    for (NodeId voter = 0; voter < kMajority; voter++) std::swap(machine(voter).folder, aside[voter]);
    for (NodeId voter = 0; voter < kVoters; voter++) cluster().start(machine(voter));
  }

  std::vector<Folder> aside;
  Epoch last;
};

TEST_F(OldCopies, ElectNobodyBesideAReplicaUntilTheRealFoldersAreBack) {
  EXPECT_EQ(cluster().oracle.newest_epoch(), last);
  EXPECT_TRUE(process(kReplica).peer().voters_lack_acknowledged());
  swap_folders();
  trial->settle();
  EXPECT_FALSE(process(kReplica).peer().voters_lack_acknowledged());
}

TEST_F(OldCopies, ElectNobodyBesideAReplicaThatHasRestartedCleanly) {
  cluster().stop(machine(kReplica), kForEver);
  run_until([&] { return !machine(kReplica).process; });
  for (NodeId voter = 0; voter < kVoters; voter++) kill(voter);
  cluster().start(machine(kReplica));
  run(10);
  for (NodeId voter = 0; voter < kVoters; voter++) cluster().start(machine(voter));
  run(100);
  EXPECT_EQ(cluster().oracle.newest_epoch(), last);
  swap_folders();
  trial->settle();
  EXPECT_FALSE(process(kReplica).peer().voters_lack_acknowledged());
}

TEST_F(OldCopies, ElectNobodyBesideAReplicaThatHasLostPower) {
  for (NodeId node = 0; node <= kReplica; node++) kill(node);
  for (NodeId node = 0; node <= kReplica; node++) cluster().start(machine(node));
  run(100);
  EXPECT_EQ(log(kReplica).end().position, Position{});
  EXPECT_EQ(cluster().oracle.newest_epoch(), last);
  EXPECT_TRUE(process(kReplica).peer().voters_lack_acknowledged());
  swap_folders();
  trial->settle();
  EXPECT_FALSE(process(kReplica).peer().voters_lack_acknowledged());
}

TEST_F(OldCopies, StayRefusedOnceThatReplicaIsLost) {
  kill(kReplica);
  run(100);
  EXPECT_EQ(cluster().oracle.newest_epoch(), last);
}

// The oracle lets no answered write go. So the standbys that hold this one have stalled, and never apply it.
class LastCopy : public Directed {
 protected:
  void SetUp() override {
    scenario.nodes = kVoters + 1;
    scenario.most_appliers = 3;
    scenario.history_length = 3;
    scenario.checkpoint_after = 1 << 14;
    start();
    cluster().has_three_old_folders = true;
    for (const NodeId standby : {1, 2}) {
      while (!process(standby).stall(Process::Helper::applier, 0s)) restart(standby);
    }
    trial->stop_writing();
    run(5);
    kill(3);
    kill(4);
    const std::array copies{machine(0).folder, machine(1).folder, machine(2).folder};
    for (const NodeId standby : {1, 2})
      ASSERT_TRUE(process(standby).stall(Process::Helper::applier, kForEver));
    const Position before = log(0).end().position;
    submit({.steps = {{writes::Verb::put, 0, {.size = 16}}}});
    run_until([&] {
      return process(kReplica).peer().witness().acknowledged > before &&
             log(kReplica).end().position > before;
    });

    impose(fault::Partition{nodes({kReplica})});
    for (NodeId voter = 0; voter < kMajority; voter++) kill(voter);
    for (NodeId voter = 0; voter < kMajority; voter++) machine(voter).folder = copies[voter];
    for (NodeId voter = 0; voter < kVoters; voter++) cluster().start(machine(voter));
    run_until([&] { return process(0).is_serving(); });
    cluster().network.heal();
    run_until([&] { return process(kReplica).peer().voters_lack_acknowledged(); });
  }
  void restart(NodeId voter) {
    cluster().kill(machine(voter), kTimeout);
    run_until([&] { return machine(voter).process && process(voter).is_serving(); });
  }
  void lead(NodeId voter) {
    run_until([&] {
      if (Process* primary = cluster().primary()) primary->hand_over(voter);
      return process(voter).peer().is_primary() && log(voter).is_epoch_open();
    });
  }
};

TEST_F(LastCopy, OutlastsMoreElectionsThanARestartedVoterRecalls) {
  const log::Point last = log(kReplica).end();
  for (const NodeId voter : {0, 1, 2, 3, 4}) lead(voter);
  trial->resume_writing();
  const Position far = log(4).end().position;
  run_until([&] { return machine(0).folder.label.end.position > far; });
  restart(0);
  ASSERT_GT(log(0).epochs().entries().front().epoch, last.epoch);
  lead(0);
  run(50);
  EXPECT_TRUE(process(kReplica).peer().voters_lack_acknowledged());
  EXPECT_EQ(log(kReplica).end().position, last.position);
}

// So the primary's oldest epoch and its last cold start both lie beyond the witness's mark.
void forget_the_witnesses_epoch(Trial& trial, int cold_starts) {
  Cluster& cluster = trial.cluster;
  const log::Witness witness = cluster.machines[kReplica].witness;
  const auto is_past = [&](const Machine& each) {
    const auto epochs = each.folder.label.end.history.entries();
    return each.node >= kVoters || (!epochs.empty() && epochs.front().epoch > witness.opening.epoch &&
                                    epochs.front().position > witness.acknowledged);
  };
  for (int round = 0; round < cold_starts || !std::ranges::all_of(cluster.machines, is_past); round++) {
    trial.await_answers();
    for (NodeId voter = 0; voter < kVoters; voter++) cluster.kill(cluster.machines[voter], kTimeout);
  }
  for (NodeId voter = 0; voter < kVoters; voter++) cluster.kill(cluster.machines[voter], kTimeout);
  trial.await_answers();
}

TEST_F(LastCopy, IsMissedAfterMoreElectionsThanTheVotersRecallAndMoreColdStarts) {
  kill(kReplica);
  trial->resume_writing();
  forget_the_witnesses_epoch(*trial, 2);
  cluster().start(machine(kReplica));
  run(50);
  EXPECT_TRUE(process(kReplica).peer().voters_lack_acknowledged());
  EXPECT_FALSE(process(kReplica).is_serving());
}

class LongAway : public Directed {
 protected:
  void come_back_after(int cold_starts) {
    scenario.nodes = kVoters + 1;
    scenario.history_length = 3;
    scenario.checkpoint_after = 1 << 14;
    start();
    kill(kReplica);
    ASSERT_TRUE(machine(kReplica).witness);
    forget_the_witnesses_epoch(*trial, cold_starts);
    cluster().start(machine(kReplica));
  }
};

TEST_F(LongAway, AWitnessFollowsSoundVotersThatHaveForgottenItsEpoch) {
  come_back_after(5);
  trial->settle();
}

TEST_F(LongAway, AWitnessWhoseEraIsForgottenTooWaitsForItsOperatorAndAccusesNobody) {
  come_back_after(log::Eras::kMost + 1);
  cluster().has_three_old_folders = true;
  run(50);
  EXPECT_EQ(process(kReplica).peer().finding(), log::Witness::Finding::cannot_tell);
  EXPECT_FALSE(process(kReplica).is_serving());
  kill(kReplica);
  machine(kReplica).witness = machine(kReplica).synced_witness = {};
  trial->settle();
}

}  // namespace
}  // namespace tidecast::sim
