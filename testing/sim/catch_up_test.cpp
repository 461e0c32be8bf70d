#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

constexpr NodeId kReplica = kVoters;

// Transfers are slow and writes are frequent, so every snapshot needs records.
class Loading : public Directed {
 protected:
  Loading() {
    scenario.nodes = kVoters + 1;
    scenario.send_gap = 30us;
    scenario.transfer_step = kTimeout / 2;
  }

  bool has_said(std::string_view text) {
    return std::ranges::any_of(world.diary, [&](const auto& line) {
      const auto& [time, said] = line;
      return said.find(text) != std::string::npos;
    });
  }
  void await_recovery(NodeId node) {
    cluster().network.heal();
    run_until([&] { return process(node).is_serving(); });
    trial->settle();
  }
  void deafen_in_snapshot(NodeId node) {
    damage(node);
    at_next(Event::snapshot_fetch, [&] { impose(fault::Rule{.to = nodes({node}), .drop = 1}); });
  }
};

TEST_F(Loading, ASnapshotIsGivenUpIfItsWritesDoNotArrive) {
  start();
  deafen_in_snapshot(kReplica);
  run_until([&] { return has_said("the writes that go with it do not arrive"); });
  EXPECT_EQ(count(Event::reload), 0U);
  await_recovery(kReplica);
}

TEST_F(Loading, WritesThatTheBroadcastLostComeFromAStandby) {
  scenario.ring_bytes = 64 * 1024;
  scenario.timers.transfer_idle = 80 * kTimeout;
  scenario.checkpoint_after = SIZE_MAX;
  start();
  deafen_in_snapshot(kReplica);
  run(30);
  cluster().network.heal();
  run_until([&] { return count(Event::reload) == 1; });
  EXPECT_EQ(count(Event::snapshot_fetch), 1U);
  EXPECT_GT(count(Event::log_fetch), 0U);
  await_recovery(kReplica);
}

TEST_F(Loading, ASnapshotIsGivenUpIfItsWritesAreGone) {
  scenario.ring_bytes = 64 * 1024;
  scenario.timers.transfer_idle = 80 * kTimeout;
  scenario.checkpoint_after = scenario.retain_log = 8192;
  start();
  deafen_in_snapshot(kReplica);
  run(40);
  await_recovery(kReplica);
  EXPECT_TRUE(has_said("the writes that go with it are gone"));
}

TEST_F(Loading, SnapshotsSpliceInTheWritesOfANewEpoch) {
  scenario.transfer_step = 2 * kTimeout;
  scenario.nodes = kVoters + 2;
  start();
  const Epoch first = process(0).peer().epoch();
  damage(3);
  at_next(Event::snapshot_fetch, [] {});
  run_until([&] {
    return process(3).transfer(log::Transfer::snapshot)->fetched().position >
           log(3).end().position + sizeof(log::Point);
  });
  process(0).hand_over(1);
  run_until([&] { return count(Event::reload) == 1; });
  EXPECT_EQ(count(Event::snapshot_fetch), 1U);
  EXPECT_GT(log(3).applied().epoch, first);
  run_until([&] { return log(3).commands_done(); });
  restart_voters();  // Its checkpoint is the snapshot with those writes in place.
  trial->settle();
}

TEST_F(Loading, AGapThatNeverFillsIsFetchedFromAStandby) {
  scenario.send_gap = 500us;
  start();
  impose(fault::Rule{nodes({kReplica}), nodes({0}), 1});
  impose(fault::Burst{.to = nodes({kReplica}), .frames = 2});
  run(4);
  const Position committed = log(0).committed();
  ASSERT_LT(log(kReplica).end().position, committed);
  EXPECT_EQ(count(Event::log_fetch), 0U);
  run_until([&] { return log(kReplica).applied().position >= committed; });
  EXPECT_EQ(count(Event::log_fetch), 1U);
  await_recovery(kReplica);
}

}  // namespace
}  // namespace tidecast::sim
