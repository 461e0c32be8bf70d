#include "replication/snapshot_gate.hpp"

#include <gtest/gtest.h>

namespace tidecast::replication {
namespace {

constexpr Instant kStart{1000s};
constexpr Timers kTimers{.probe = 1s, .transfer_idle = 10s};
constexpr double kLog = 50e6;

Probe loading(double bytes) {
  return {
      .report = {.catchup_bytes = static_cast<std::uint64_t>(bytes), .condition = table::Condition::loading}};
}

Probe asking() {
  Probe probe = loading(0);
  probe.wants_snapshot = SnapshotWish::at_once;
  return probe;
}

// Grants to nodes from `first` on for as long as it may, and returns the next.
NodeId grant_all(SnapshotGate& gate, Instant now, NodeId first, double log = kLog) {
  for (; first < 100 && gate.admits(now, first, log); first++) gate.on_granted(now, first);
  return first;
}

TEST(SnapshotGate, StartsAsManyAsTheMeasuredRateCarries) {
  SnapshotGate gate(kTimers);
  ASSERT_EQ(grant_all(gate, kStart, 0), 4);
  for (NodeId node = 0; node < 4; node++) gate.on_probe(kStart + 1s, node, loading(7.5 * kLog));
  ASSERT_EQ(grant_all(gate, kStart + 1s, 4), 10);
  // The ten turn out to share what the four had.
  for (NodeId node = 0; node < 10; node++)
    gate.on_probe(kStart + 2s, node, loading(3 * kLog + (node < 4 ? 7.5 * kLog : 0)));
  EXPECT_FALSE(gate.admits(kStart + 2s, 10, kLog));
}

TEST(SnapshotGate, ANodeThatEndsFailsOrFallsSilentMakesRoom) {
  SnapshotGate gate(kTimers);
  grant_all(gate, kStart, 0);
  gate.on_probe(kStart + 1s, 0, {});
  EXPECT_EQ(grant_all(gate, kStart + 1s, 4), 5);
  gate.on_probe(kStart + 1s, 1, asking());
  EXPECT_EQ(grant_all(gate, kStart + 1s, 5), 6);
  EXPECT_EQ(grant_all(gate, kStart + 2500ms, 6), 8);
}

TEST(SnapshotGate, NodesThatKeepFailingKeepNoOtherWaiting) {
  SnapshotGate gate(kTimers);
  const auto fail_and_retry = [&](NodeId node) {
    gate.on_probe(kStart, node, asking());
    ASSERT_TRUE(gate.admits(kStart, node, kLog));
    gate.on_granted(kStart, node);
  };
  gate.on_granted(kStart, 9);
  gate.on_probe(kStart, 9, asking());  // Its donor died.
  grant_all(gate, kStart, 0);
  for (NodeId node = 0; node < 4; node++) fail_and_retry(node);
  EXPECT_TRUE(gate.admits(kStart, 8, kLog));
  EXPECT_FALSE(gate.admits(kStart, 9, kLog));
  fail_and_retry(0);
  EXPECT_TRUE(gate.admits(kStart, 9, kLog));
}

TEST(SnapshotGate, SlowNodesKeepOthersWaitingOnlyForATimeThatDoubles) {
  SnapshotGate gate(kTimers);
  NodeId next = grant_all(gate, kStart, 0);
  std::vector<int> admitted_at;
  for (int second = 1; second <= 100; second++) {
    const Instant now = kStart + second * 1s;
    for (NodeId node = 0; node < next; node++) gate.on_probe(now, node, loading(second * 1e6));
    if (!gate.admits(now, next, kLog)) continue;
    gate.on_granted(now, next++);
    admitted_at.push_back(second);
  }
  EXPECT_EQ(admitted_at, (std::vector{10, 30, 70}));
}

TEST(SnapshotGate, FewWritesSetNoLimit) {
  SnapshotGate gate(kTimers);
  EXPECT_EQ(grant_all(gate, kStart, 0, 1e6), 100);
}

// How long a node waits for its turn at a voter, up to five minutes, while another fetches.
Duration wait_behind(table::Condition fetching) {
  SnapshotGate gate(kTimers);
  Directory directory;
  Instant now = kStart;
  for (; now < kStart + 5min; now += kTimers.probe) {
    directory[5] = {{.catchup_bytes = 1, .condition = fetching}, now};
    if (gate.take_turn(now, directory)) break;
  }
  return now - kStart;
}

TEST(SnapshotGate, ATurnWaitsForASnapshotToEndAndForALogOnlyAWhile) {
  EXPECT_EQ(wait_behind(table::Condition::loading), 5min);
  EXPECT_EQ(wait_behind(table::Condition::catching_up), 10 * kTimers.transfer_idle);
}

TEST(SnapshotGate, AWaitThatWasAbandonedDoesNotCountForTheNext) {
  SnapshotGate gate(kTimers);
  Directory directory;
  for (const Instant now : {kStart, kStart + 1h}) {
    directory[5] = {{.catchup_bytes = 1, .condition = table::Condition::catching_up}, now};
    EXPECT_FALSE(gate.take_turn(now, directory));
  }
}

}  // namespace
}  // namespace tidecast::replication
