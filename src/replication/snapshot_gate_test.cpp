#include "replication/snapshot_gate.hpp"

#include <gtest/gtest.h>

#include "table/table.hpp"

namespace tidecast::replication {
namespace {

constexpr Instant kStart{1000s};
constexpr double kLog = 50e6;

Probe loading(double bytes) {
  return {.report = {.catchup_bytes = static_cast<std::uint64_t>(bytes),
                     .condition = static_cast<std::uint8_t>(table::Condition::loading)}};
}

// Grants to nodes from `first` on for as long as it may, and returns the next.
NodeId grant_all(SnapshotGate& gate, Instant now, NodeId first, double log = kLog) {
  for (; first < 100 && gate.is_open(now, log); first++) gate.on_granted(now, first);
  return first;
}

TEST(SnapshotGate, StartsAsManyAsTheMeasuredRateCarries) {
  SnapshotGate gate(2s);
  ASSERT_EQ(grant_all(gate, kStart, 0), 4);
  for (NodeId node = 0; node < 4; node++) gate.on_probe(kStart + 1s, node, loading(7.5 * kLog));
  ASSERT_EQ(grant_all(gate, kStart + 1s, 4), 10);
  // The ten turn out to share what the four had.
  for (NodeId node = 0; node < 10; node++)
    gate.on_probe(kStart + 2s, node, loading(3 * kLog + (node < 4 ? 7.5 * kLog : 0)));
  EXPECT_FALSE(gate.is_open(kStart + 2s, kLog));
}

TEST(SnapshotGate, ANodeThatEndsFailsOrFallsSilentMakesRoom) {
  SnapshotGate gate(2s);
  grant_all(gate, kStart, 0);
  gate.on_probe(kStart + 1s, 0, {});
  EXPECT_EQ(grant_all(gate, kStart + 1s, 4), 5);
  Probe failed = loading(0);
  failed.wants_snapshot = SnapshotWish::at_once;
  gate.on_probe(kStart + 1s, 1, failed);
  EXPECT_EQ(grant_all(gate, kStart + 1s, 5), 6);
  EXPECT_EQ(grant_all(gate, kStart + 2500ms, 6), 8);
}

TEST(SnapshotGate, FewWritesSetNoLimit) {
  SnapshotGate gate(2s);
  EXPECT_EQ(grant_all(gate, kStart, 0, 1e6), 100);
}

}  // namespace
}  // namespace tidecast::replication
