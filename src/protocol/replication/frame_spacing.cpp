#include "replication/frame_spacing.hpp"

#include <algorithm>

namespace tidecast::replication {
namespace {

// One replica that catches up disturbs those that share its processor, and must not slow the rest.
constexpr std::size_t kReplicas = 3;
// In which the gap narrows to a half.
constexpr int kNoticesToHalve = 200;

}  // namespace

FrameSpacing::FrameSpacing(const Timers& timers)
    : timers_(timers), clumping_(kReplicas, timers.behind_notice()) {}

bool FrameSpacing::on_clumping(Instant now, NodeId node, Clumping clumping) {
  clumping_.add(now, node);
  if (!clumping_.is_reached(now) || now < widened_at_ + timers_.behind_notice()) return false;
  const Duration before = gap(now);
  const int factor = std::clamp<int>(clumping.frames_a_turn, Clumping::kOne, 2 * Clumping::kOne);
  const Duration least = timers_.frame_slack / 16;  // For a frame_gap of zero.
  // Heartbeats wait for the gap too.
  const Duration most = std::min(timers_.frame_gap + timers_.frame_slack, timers_.heartbeat);
  widened_to_ = std::min(std::max(before * factor / Clumping::kOne, least), most);
  widened_at_ = now;
  return widened_to_ > before;
}

Duration FrameSpacing::gap(Instant now) const {
  const std::int64_t notices = (now - widened_at_) / timers_.behind_notice();
  return std::max(timers_.frame_gap, widened_to_ * kNoticesToHalve / (kNoticesToHalve + notices));
}

}  // namespace tidecast::replication
