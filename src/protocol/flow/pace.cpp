#include "flow/pace.hpp"

#include <cmath>

#include "base/coverage.hpp"
#include "base/error.hpp"

namespace tidecast::flow {
namespace {

// The first of `loads` that is one more than may be tolerated.
auto first_of_many(std::span<Load> loads, std::size_t plain_replicas) {
  std::size_t all = 0, standbys = 0;
  return std::ranges::find_if(loads, [&](const Load& load) {
    standbys += load.node < kVoters;
    return ++all > tolerated(plain_replicas) || standbys > kToleratedStandbys;
  });
}

bool is_outlier(const Load& load, double common_capacity) {
  return load.capacity < (load.node < kVoters ? kOutlyingStandby : kOutlyingReplica) * common_capacity;
}

}  // namespace

void Pace::on_written(Instant now, std::uint64_t bytes) {
  if (!rate_) return;
  written_ += bytes;
  budget_.spend(now, time_for(bytes, *rate_));
}

bool Pace::allows_repair(Instant now) {
  if (!rate_ || repairs_.allows(now)) return true;
  cover<"flow: a repair waits for the pace">();
  on_reached(now);
  return false;
}

void Pace::on_repaired(Instant now, std::uint64_t bytes, double share) {
  on_written(now, bytes);
  if (rate_) repairs_.spend(now, time_for(bytes, share * *rate_));
}

std::optional<double> Pace::law(std::span<Load> loads, std::size_t plain_replicas) const {
  std::ranges::sort(loads, {}, &Load::capacity);
  const auto common = first_of_many(loads, plain_replicas);
  if (common == loads.end()) return std::nullopt;
  const double common_capacity = common->capacity;

  const double drain_time = to_seconds(kRoundsHeld * timing_.round(plain_replicas));
  const auto rate = [&](const Load& load) {
    return load.capacity * std::max(1 - to_seconds(load.wait - timing_.aim()) / drain_time, kLeastShare);
  };
  const auto is_heeded = [&](const Load& load) {
    return !load.is_far_behind && !is_outlier(load, common_capacity);
  };
  std::ranges::sort(loads, {}, rate);
  const auto many = first_of_many(loads, plain_replicas);
  require(many != loads.end(), "followers are many in any order");
  const auto slowest = std::find_if(loads.begin(), many, is_heeded);
  return std::max(rate(*slowest), kFloor);
}

void Pace::measure_overload(Instant now, bool was_reached) {
  const Duration round = std::min(now - std::exchange(round_began_, now), timing_.patience());
  const std::uint64_t written = std::exchange(written_, 0);
  overload_ =
      std::clamp(overload_ + (was_reached ? round : -round / kOverloadMemory), {}, 2 * timing_.patience());
  if (is_making_room_ || !rate_) return;
  held_.fade(std::exp(-to_seconds(round) / to_seconds(timing_.patience())));
  held_.add(round, written);
}

void Pace::make_room(Instant now, std::span<const Load> askers) {
  is_making_room_ = false;
  if (overload_ <= timing_.patience() || held_.seconds() <= 0) return;
  const double common_capacity = held_.bytes_per_second() / kHeldShare;
  for (const Load& asker : askers) {
    if (is_outlier(asker, common_capacity)) continue;
    cover<"flow: writers make room for a follower that does not gain">();
    is_making_room_ = true;
    limit_to(now, kLeastShare * std::min(asker.capacity, common_capacity));
  }
}

void Pace::end_round(Instant now, bool was_reached, Summary& summary, std::size_t plain_replicas) {
  measure_overload(now, was_reached);
  if (const auto rate = law(summary.loads, plain_replicas)) {
    cover<"flow: followers set a pace">();
    set_rate(now, *rate);
    last_set_ = now;
  } else if (now - last_set_ > timing_.memory()) {
    rate_.reset();
  } else if (was_reached) {
    cover<"flow: the pace rises while followers are silent">();
    set_rate(now, *rate_ * (1 + kRise));
  }
  make_room(now, summary.askers);
}

// What is owed is bytes. As a time, one large write at a low pace would hold up the next for seconds after
// the pace had risen.
void Pace::set_rate(Instant now, double rate) {
  for (Budget* budget : {&budget_, &repairs_}) budget->scale_debt(now, rate_.value_or(0) / rate);
  rate_ = rate;
}

void Pace::limit_to(Instant now, double bytes_per_second) {
  set_rate(now, std::max(std::min(rate_.value_or(bytes_per_second), bytes_per_second), kFloor));
  last_set_ = now;
}

}  // namespace tidecast::flow
