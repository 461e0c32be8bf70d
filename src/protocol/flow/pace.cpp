#include "flow/pace.hpp"

#include <utility>

#include "base/coverage.hpp"
#include "base/error.hpp"

namespace tidecast::flow {

void Pace::on_written(Instant now, std::uint64_t bytes) {
  written_ += bytes;
  if (rate_) budget_.spend(now, time_for(bytes, *rate_));
}

void Pace::on_repaired(Instant now, std::uint64_t bytes, bool is_charged) {
  if (is_charged) return on_written(now, bytes);
  written_ += bytes;
}

void Pace::end_round(Instant began, Instant now, std::span<const double> capacities, std::size_t tolerated) {
  require(now > began && std::ranges::is_sorted(capacities),
          "a round has a length, and its reports an order");
  const double written = static_cast<double>(std::exchange(written_, 0)) / to_seconds(now - began);
  const bool is_reached = rate_ && last_reached_ >= began;
  // Replicas that take more than is written are gaining, and need no help.
  if (capacities.size() > tolerated &&
      (is_reached || written > std::max(kHeadroom * capacities[tolerated], kFloor))) {
    on_overload(now, capacities[tolerated]);
  }
  if (!rate_) return;

  if (is_reached) *rate_ *= 1 + kRaise * ++raises_;
  const auto slowest = std::ranges::lower_bound(capacities, least_capacity_);
  if (now <= follows_slowest_until_ && slowest != capacities.end() && kHeadroom * *slowest < *rate_) {
    cover<"flow: the pace is cut">();
    rate_ = std::max(kHeadroom * *slowest, kFloor);
    raises_ = 0;
  }
  // One that no link could carry is as good as none.
  if (now - last_reached_ > timing_.memory() || *rate_ > kFloor * kFloor) rate_.reset();
}

// Whether a slow replica is healthy shows only beside the others' capacity, which shows only when they are
// late too. So the pace follows a few for as long as the overload has lasted, and then rises to look again.
void Pace::on_overload(Instant now, double capacity) {
  if (!rate_) {
    cover<"flow: a pace begins">();
    rate_ = std::max(capacity, kFloor);
    started_ = last_reached_ = now;
  }
  least_capacity_ = kOutlier * capacity;
  follows_slowest_until_ = now + std::min(now - started_, timing_.memory());
}

}  // namespace tidecast::flow
