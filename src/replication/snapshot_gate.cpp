#include "replication/snapshot_gate.hpp"

#include <ranges>

#include "table/table.hpp"

namespace tidecast::replication {
namespace {

// So many may always run, or a few slow nodes would keep the rest waiting.
constexpr int kAlwaysAllowed = 4;
// Each should get this many times the rate of the log.
constexpr double kHeadroom = 3;
// Any network carries this to each node.
constexpr double kNegligibleBytesPerSecond = 2e6;

}  // namespace

void SnapshotGate::on_probe(Instant now, NodeId node, const Probe& probe) {
  const bool is_loading = probe.report.condition == static_cast<std::uint8_t>(table::Condition::loading);
  if (!is_loading || probe.wants_snapshot != SnapshotWish::none) {
    running_.erase(node);
    return;
  }
  const std::uint64_t bytes = probe.report.catchup_bytes;
  Transfer& transfer = running_.try_emplace(node, now, bytes).first->second;
  if (now <= transfer.heard) return;
  const auto gained = static_cast<double>(bytes - std::min(bytes, transfer.bytes));
  transfer = {now, bytes, gained / to_seconds(now - transfer.heard)};
}

bool SnapshotGate::is_open(Instant now, double log_bytes_per_second) const {
  int count = 0;
  double carried = 0;
  for (const Transfer& transfer : std::views::values(running_)) {
    if (transfer.heard < now - report_life_) continue;
    count++;
    carried += transfer.bytes_per_second;
  }
  return count < kAlwaysAllowed || log_bytes_per_second < kNegligibleBytesPerSecond ||
         carried >= (count + 1) * kHeadroom * log_bytes_per_second;
}

}  // namespace tidecast::replication
