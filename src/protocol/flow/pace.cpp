#include "flow/pace.hpp"

#include <cmath>
#include <utility>

#include "base/coverage.hpp"
#include "base/error.hpp"

namespace tidecast::flow {

namespace {

double suiting(const Report& report) {
  return std::max(kHeadroom * static_cast<double>(report.capacity), kFloor);
}

}  // namespace

void Pace::on_written(Instant now, std::uint64_t bytes) {
  written_ += bytes;
  if (rate_) budget_.spend(now, time_for(bytes, std::min(*rate_, drain_rate_)));
}

bool Pace::allows_repair(Instant now) {
  if (!covers_repairs_ || repairs_.allows(now)) return true;
  cover<"flow: a repair waits for the pace">();
  on_reached(now);
  return false;
}

void Pace::on_repaired(Instant now, std::uint64_t bytes) {
  if (!covers_repairs_) return;
  repairs_.spend(now, time_for(bytes, kRepairShare * rate_.value()));
  on_written(now, bytes);
}

void Pace::end_round(Instant began, Instant now, const Summary& summary) {
  require(now > began && std::ranges::is_sorted(summary.late, {}, &Report::capacity),
          "a round has a length, and its reports an order");
  const double written = static_cast<double>(std::exchange(written_, 0)) / to_seconds(now - began);
  const bool is_reached = was_reached_since(began);
  if (is_reached) *rate_ *= 1 + kRaise * std::exp(++raises_ / kRaiseRounds);
  drain_rate_ = kNone;

  // Replicas that take more than is written are gaining, and need no help. Repairs alone can overrun a link.
  if (summary.many_are_late() &&
      (is_reached || summary.many_are_overrun || written > suiting(summary.late[summary.tolerated]))) {
    on_overload(now, summary);
  }
  if (!rate_) return;
  const auto slowest = std::ranges::find_if(summary.late, [&](const Report& report) {
    return !report.is_unsteady && static_cast<double>(report.capacity) >= least_capacity_;
  });
  if (now <= follows_slowest_until_ && slowest != summary.late.end()) suit(*slowest);
  if (now - last_reached_ > timing_.memory() || *rate_ > kNone) {
    rate_.reset();
    covers_repairs_ = false;
  }
}

// Whether a slow replica is healthy shows only beside the others' capacity, which shows only when they are
// late too. So the pace follows a few for as long as the overload has lasted, and then rises to look again.
void Pace::on_overload(Instant now, const Summary& summary) {
  const Report& report = summary.late[summary.tolerated];
  if (!rate_) {
    cover<"flow: a pace begins">();
    rate_ = suiting(report);
    started_ = last_reached_ = now;
  }
  covers_repairs_ |= summary.many_are_overrun;
  suit(report);
  least_capacity_ = kOutlier * static_cast<double>(report.capacity);
  follows_slowest_until_ = now + std::min(now - started_, timing_.memory());
}

void Pace::suit(const Report& report) {
  const Duration wait = report.wait_us * 1us;
  if (wait > timing_.staleness && wait < timing_.longest_drain() && !covers_repairs_)
    drain_rate_ = std::min(drain_rate_, std::max(kDrain * static_cast<double>(report.capacity), kFloor));
  if (suiting(report) > *rate_) return;
  cover<"flow: the pace is cut">();
  rate_ = suiting(report);
  raises_ = 0;
}

}  // namespace tidecast::flow
