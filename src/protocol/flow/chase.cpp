#include "flow/chase.hpp"

#include <utility>

namespace tidecast::flow {

void Chase::on_turn(Instant now, const std::optional<Progress>& progress) {
  if (!progress || now < rests_until_) {
    earlier_.reset();
    vain_spans_ = 0;
    wants_room_ = false;
    return;
  }
  if (earlier_ && now < span_ends_) return;
  span_ends_ = now + span_;
  const auto earlier = std::exchange(earlier_, progress);
  if (!earlier) return;
  const auto grown = static_cast<double>(std::max(progress->sent, earlier->sent) - earlier->sent);
  const auto gain = static_cast<double>(earlier->owed - progress->owed);
  const bool has_gained = gain >= kLeastGain * grown;
  // At this rate, it would use over half of its room.
  const bool is_too_slow = progress->room && gain * static_cast<double>(*progress->room) <
                                                 2 * grown * static_cast<double>(progress->owed);
  vain_spans_ = has_gained ? 0 : vain_spans_ + 1;
  wants_room_ |= vain_spans_ > 1 || is_too_slow;  // One span may have gone on starting a transfer.
  if (vain_spans_ > kVainSpans) rests_until_ = now + kRestSpans * span_;
}

}  // namespace tidecast::flow
