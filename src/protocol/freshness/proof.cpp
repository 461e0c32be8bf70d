#include "freshness/proof.hpp"

#include <utility>

namespace tidecast::freshness {

void Proof::on_mark(const Mark& mark) {
  if (mark.vouched <= newest_) return;
  newest_ = mark.vouched;
  (oldest_waiting_ ? newest_waiting_ : oldest_waiting_) = mark;
}

std::optional<Instant> Proof::advance(Position applied, const ClockBound& clock) {
  if (!clock.is_known() || clock.is_in_doubt()) return std::nullopt;
  std::optional<Instant> proven;
  while (oldest_waiting_ && oldest_waiting_->committed <= applied) {
    proven = clock.earliest(oldest_waiting_->vouched);
    oldest_waiting_ = std::exchange(newest_waiting_, std::nullopt);
  }
  return proven;
}

}  // namespace tidecast::freshness
