// An empty node that hears another cluster beside its own.
#include <gmock/gmock.h>

#include "sim/test_directed.hpp"
#include "sim/wrong_folders.hpp"

namespace tidecast::sim {
namespace {

// The primary of a drill.
struct Drill : Port {
  Drill() : Port(0, {}) { affiliation = {ClusterId{0xd1}, frame::Stage::member}; }
  void receive(Instant, std::size_t, const Frame&) override {}
};

class TwoClusters : public Directed {
 protected:
  void hear_drill(NodeId node, int timeouts) {
    const replication::Marks marks{.epoch = Epoch{1}};
    for (int beat = 0; beat < 100 * timeouts && !process(node).affiliation.cluster; beat++) {
      cluster().network.send(Drill(), node, frame::Kind::heartbeat, bytes_of(marks), {});
      run(0.01);
    }
  }
  void start_empty(NodeId node) {
    kill(node);
    machine(node).folder = {};
    cluster().start(machine(node));
  }
  void expect_to_follow_neither(NodeId node) {
    EXPECT_FALSE(process(node).affiliation.cluster);
    EXPECT_THAT(process(node).peer().warnings(process(node).clock().now()),
                testing::Contains(testing::HasSubstr("has heard two clusters")));
  }
};

TEST_F(TwoClusters, AnEmptyVoterFollowsNeitherThoughItsOwnIsAtAColdStart) {
  start();
  for (NodeId voter = 0; voter < kVoters; voter++) kill(voter);
  for (NodeId voter = 0; voter < 4; voter++) cluster().start(machine(voter));
  run(5);
  start_empty(4);
  hear_drill(4, 10);
  expect_to_follow_neither(4);
  // Nor once its own falls silent.
  for (NodeId voter = 0; voter < 4; voter++) kill(voter);
  hear_drill(4, 100);
  expect_to_follow_neither(4);
}

TEST_F(TwoClusters, OneVoterOfItsOwnKeepsItFromTheDrill) {
  start();
  for (NodeId voter = 0; voter < 3; voter++) kill(voter);
  start_empty(4);
  hear_drill(4, 100);
  expect_to_follow_neither(4);
}

TEST_F(TwoClusters, OneForeignFolderHoldsItUpOnlyUntilThatVoterStops) {
  start();
  kill(3);
  machine(3).folder = foreign_folder(world.dice, Epoch{7});
  machine(3).folder.promise.cluster = {0xd1};
  machine(3).folder.promise.is_member = machine(3).is_stranger = true;
  cluster().start(machine(3));
  start_empty(4);
  run(10);
  expect_to_follow_neither(4);
  kill(3);
  run_until([&] { return log(4).joined(); });
}

}  // namespace
}  // namespace tidecast::sim
