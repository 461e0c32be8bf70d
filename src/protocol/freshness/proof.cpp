#include "freshness/proof.hpp"

#include <algorithm>
#include <utility>

namespace tidecast::freshness {

void Proof::on_mark(const Mark& mark) {
  if (mark.vouched <= newest_) return;
  newest_ = mark.vouched;
  (oldest_waiting_ ? newest_waiting_ : oldest_waiting_) = mark;
}

std::optional<Instant> Proof::advance(Position applied, const ClockBound& clock) {
  if (!clock.is_known()) return std::nullopt;
  std::optional<Instant> proven;
  while (oldest_waiting_ && oldest_waiting_->committed <= applied) {
    proven = std::max(proven, clock.proven(oldest_waiting_->vouched));
    oldest_waiting_ = std::exchange(newest_waiting_, std::nullopt);
  }
  return proven;
}

}  // namespace tidecast::freshness
