#include "freshness/proof.hpp"

#include <algorithm>
#include <utility>

namespace tidecast::freshness {

Instant Proof::Bound::earliest(Stamp stamp) const {
  constexpr std::int64_t kFar = std::int64_t{1} << 60;
  const Duration since(std::clamp(static_cast<std::int64_t>(stamp - answer), -kFar, kFar));
  return asked + since - abs(since) / kDriftDivisor - 1ns;
}

void Proof::bound_clock(Instant asked, Stamp answer) {
  // Every bound is true, so the one that reaches latest is the best.
  const Bound offered{asked, answer};
  const Stamp probe = std::max(answer, newest_);
  if (!bound_ || offered.earliest(probe) > bound_->earliest(probe)) bound_ = offered;
}

void Proof::on_mark(const Mark& mark) {
  if (mark.vouched <= newest_) return;
  newest_ = mark.vouched;
  (oldest_waiting_ ? newest_waiting_ : oldest_waiting_) = mark;
}

std::optional<Instant> Proof::advance(Position applied) {
  std::optional<Instant> proven;
  while (bound_ && oldest_waiting_ && oldest_waiting_->committed <= applied) {
    proven = bound_->earliest(oldest_waiting_->vouched);
    oldest_waiting_ = std::exchange(newest_waiting_, std::nullopt);
  }
  return proven;
}

}  // namespace tidecast::freshness
