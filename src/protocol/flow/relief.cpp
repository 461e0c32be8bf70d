#include "flow/relief.hpp"

#include "base/coverage.hpp"
#include "flow/pace.hpp"

namespace tidecast::flow {

bool Relief::admits(Instant now) {
  if (!rate_ || budget_.allows(now)) return true;
  last_reached_ = now;
  return false;
}

void Relief::on_written(Instant now, std::uint64_t bytes) {
  written_ += static_cast<double>(bytes);
  if (rate_) budget_.spend(now, time_for(bytes, *rate_));
}

void Relief::on_confirmed(Duration delay) {
  delay_ = (3 * delay_.value_or(delay) + delay) / 4;
  least_delay_ = std::min(least_delay_, delay);
}

void Relief::end_round(Instant now, Duration length, std::size_t plain_replicas) {
  seconds_ += to_seconds(length);
  // Once it has been buried, it must be kept well away from that.
  const bool is_late = delay_ && *delay_ - least_delay_ > (rate_ ? timing_.aim() / 2 : 2 * timing_.late());
  const bool is_buried = is_late && askers_.count() > tolerated(plain_replicas) && repaired_ > written_;
  buried_rounds_ = is_buried ? buried_rounds_ + 1 : 0;
  if (buried_rounds_ >= (rate_ ? 1 : kRoundsHeld)) {
    cover<"flow: writers wait for a primary that NACKs keep late">();
    set_rate(now, (1 - kGain) * std::min(rate_.value_or(kBoundless), written_ / seconds_));
    last_lowered_ = now;
    rise_ = 0;
  } else if (now - std::max(last_reached_, last_lowered_) > timing_.patience()) {
    rate_.reset();
    budget_.scale_debt(now, 0);
  } else if (rate_ && last_reached_ >= now - length) {
    rise_ = std::min(rise_ + kReliefRise, kRise);
    set_rate(now, *rate_ * (1 + rise_));
  }
  askers_.reset();
  delay_.reset();
  for (double* sum : {&written_, &repaired_, &seconds_}) *sum *= 1 - kGain;
}

void Relief::set_rate(Instant now, double rate) {
  rate = std::max(rate, kFloor);
  budget_.scale_debt(now, rate_.value_or(0) / rate);
  rate_ = rate;
}

}  // namespace tidecast::flow
