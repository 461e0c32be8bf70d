#include "flow/pace.hpp"

#include <cmath>
#include <utility>

#include "base/coverage.hpp"
#include "base/error.hpp"

namespace tidecast::flow {

void Pace::on_written(Instant now, std::uint64_t bytes) {
  written_ += bytes;
  if (rate_) budget_.spend(now, time_for(bytes, std::min(*rate_, drain_rate_)));
}

bool Pace::allows_repair(Instant now) {
  if (!rate_ || repairs_.allows(now)) return true;
  cover<"flow: a repair waits for the pace">();
  on_reached(now);
  return false;
}

void Pace::on_repaired(Instant now, std::uint64_t bytes, bool is_urgent) {
  written_ += bytes;
  if (!rate_) return;
  budget_.spend(now, time_for(bytes, *rate_));
  // New writes are of no use before an urgent repair, so it need leave them nothing.
  repairs_.spend(now, time_for(bytes, (is_urgent ? 1 : kRecoveryShare) * *rate_));
}

void Pace::end_round(Instant began, Instant now, const Summary& summary) {
  require(now > began && std::ranges::is_sorted(summary.late, {}, &Late::capacity),
          "a round has a length, and its reports an order");
  const double written = static_cast<double>(std::exchange(written_, 0)) / to_seconds(now - began);
  const bool is_reached = was_reached_since(began);
  if (is_reached) *rate_ *= 1 + (raise_ += kRaise);
  drain_rate_ = kNone;

  // Replicas that take more than is written are gaining, and need no help.
  const auto needs_help = [&](double capacity) { return is_reached || written > kHeadroom * capacity; };
  const bool is_overload = summary.late_capacity && needs_help(*summary.late_capacity);
  if (is_overload && !rate_) {
    cover<"flow: a pace begins">();
    rate_ = std::max(kHeadroom * *summary.late_capacity, kFloor);
    raise_ = 1 - kHeadroom;  // One stall may have caused it, so it rises fast until cuts confirm it.
    last_reached_ = now;
  }
  if (!rate_) return;
  if (summary.busy_capacity) {
    least_capacity_ = kBusyShare * *summary.busy_capacity;
    follows_slowest_until_ = now + timing_.longest_drain();
  }
  const auto slowest = std::ranges::find_if(summary.late, [&](const Late& late) {
    return late.is_new && late.capacity >= least_capacity_ && late.wait < timing_.longest_drain();
  });
  double suited = *rate_;
  if (now < follows_slowest_until_ && slowest != summary.late.end() && needs_help(slowest->capacity))
    suited = follow(*slowest, now - began);
  if (is_overload && std::ranges::any_of(summary.late, &Late::is_new))
    suited = std::min(suited, kHeadroom * *summary.late_capacity);
  if (suited < *rate_) cut_towards(suited);
  if (now - last_reached_ > timing_.memory() || *rate_ > kNone) rate_.reset();
}

// The lowest of many noisy figures is too low, so it has its full effect for one round only.
double Pace::follow(const Late& replica, Duration round) {
  const double backlog = to_seconds(replica.wait) / to_seconds(kRoundsHeld * round);
  drain_rate_ = std::max(replica.capacity * (1 - std::min(backlog, kRecoveryShare)), kFloor);
  return std::lerp(*rate_, kHeadroom * replica.capacity, kGain);
}

// A stall spoils the reports of a round or two, so no round takes much off the pace.
void Pace::cut_towards(double rate) {
  cover<"flow: the pace is cut">();
  rate_ = std::max({rate, (1 - kGain) * *rate_, kFloor});
  raise_ /= 2;
}

}  // namespace tidecast::flow
