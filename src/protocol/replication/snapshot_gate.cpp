#include "replication/snapshot_gate.hpp"

#include <algorithm>
#include <ranges>

namespace tidecast::replication {
namespace {

constexpr int kAlwaysAllowed = 4;
constexpr int kMostDoublings = 6;
// Each should get this many times the rate of the log.
constexpr double kHeadroom = 3;
// Any network carries this to each node.
constexpr double kNegligibleBytesPerSecond = 2e6;

}  // namespace

void SnapshotGate::on_probe(Instant now, NodeId node, const Probe& probe) {
  if (probe.wants_snapshot != SnapshotWish::none) {
    if (running_.erase(node) > 0) failures_[node]++;
    return;
  }
  if (probe.report.condition != table::Condition::loading) {
    running_.erase(node);
    failures_.erase(node);
    return;
  }
  const std::uint64_t bytes = probe.report.catchup_bytes;
  Transfer& transfer = running_.try_emplace(node, now, now, bytes).first->second;
  if (now <= transfer.heard) return;
  const auto gained = static_cast<double>(bytes - std::min(bytes, transfer.bytes));
  transfer = {transfer.began, now, bytes, gained / to_seconds(now - transfer.heard)};
}

void SnapshotGate::on_granted(Instant now, NodeId node) { running_[node] = {now, now}; }

int SnapshotGate::failures(NodeId node) const { return failures_.contains(node) ? failures_.at(node) : 0; }

bool SnapshotGate::admits(Instant now, NodeId asker, double log_bytes_per_second) const {
  int count = 0;
  double carried = 0;
  Instant last_began = Instant::min();
  for (const auto& [node, transfer] : running_) {
    if (transfer.heard < now - timers_.report_life() || failures(node) > failures(asker)) continue;
    count++;
    carried += transfer.bytes_per_second;
    last_began = std::max(last_began, transfer.began);
  }
  if (count < kAlwaysAllowed || log_bytes_per_second < kNegligibleBytesPerSecond) return true;
  if (carried >= (count + 1) * kHeadroom * log_bytes_per_second) return true;
  // Their own links may be what is slow, so another tries now and then: too seldom to swamp a shared one.
  return (now - last_began) / timers_.transfer_idle >=
         std::int64_t{1} << std::min(count - kAlwaysAllowed, kMostDoublings);
}

bool SnapshotGate::take_turn(Instant now, const Directory& directory) {
  const Instant lately = now - timers_.report_life();
  if (last_refused_ < lately) waiting_since_ = now;
  // A snapshot ends or fails. A replica that keeps losing frames follows a log for good.
  const bool waits_for_logs = now < waiting_since_ + 10 * timers_.transfer_idle;
  const auto is_in_the_way = [&](const Directory::Entry& each) {
    return each.heard >= lately && each.report.catchup_bytes > 0 &&
           (each.report.condition == table::Condition::loading || waits_for_logs);
  };
  const bool must_wait =
      last_turn_ >= lately || std::ranges::any_of(std::views::values(directory.entries()), is_in_the_way);
  last_refused_ = must_wait ? now : Instant::min();
  if (!must_wait) last_turn_ = now;
  return !must_wait;
}

}  // namespace tidecast::replication
