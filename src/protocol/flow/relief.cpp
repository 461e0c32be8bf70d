#include "flow/relief.hpp"

#include <cmath>
#include <utility>

#include "flow/pace.hpp"

namespace tidecast::flow {

bool Relief::allows(Instant now) {
  was_reached_ |= !budget_.allows(now);
  return budget_.allows(now);
}

void Relief::on_repaired(Instant now, std::uint64_t bytes) { budget_.spend(now, time_for(bytes, rate_)); }

// Where links set the pace, it follows their queues, and is at least kLeastShare of their figure.
double Relief::most(const Round& round) const {
  const double applied = round.pace / kHeldShare;
  if (!round.link) return applied;
  const double spare = std::max(round.pace, kLeastShare * *round.link) - write_rate_;
  return std::min(applied, std::max(spare, (1 - kRepairShare) * *round.link));
}

void Relief::end_round(const Summary& summary, const Round& round) {
  const double seconds = to_seconds(std::max(round.length, 1ns));
  write_rate_ += kGain * (static_cast<double>(std::exchange(written_, 0)) / seconds - write_rate_);
  is_on_ = summary.many_are_behind || (is_on_ && summary.many_are_returning);
  is_outrun_ =
      summary.many_drop_frames && (is_outrun_ || (round.link && most(round) < kLeastRelief * write_rate_));
  const bool was_reached = std::exchange(was_reached_, false);
  if (!is_on_) {
    rate_ = std::max(rate_ * (1 - kGain), first_rate());  // A crowd may count as one only by turns.
    return;
  }
  const double steps = std::max(seconds / to_seconds(kReliefStep * timing_.heartbeat), 1.0);
  rate_ = std::min(was_reached ? rate_ * std::pow(1 + kRise, steps) : rate_, most(round));
}

}  // namespace tidecast::flow
