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

TEST_F(OldCopies, StayRefusedOnceThatReplicaIsLost) {
  kill(kReplica);
  run(100);
  EXPECT_EQ(cluster().oracle.newest_epoch(), last);
}

}  // namespace
}  // namespace tidecast::sim
