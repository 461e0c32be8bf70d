#include "bench/schedule.hpp"

#include <algorithm>
#include <bit>

namespace tidecast::bench {

Schedule::Schedule(Instant start, bool sudden, Duration silence)
    : silence_(silence), pace_(to_seconds(kBurst) / to_seconds(kBurst - silence)) {
  constexpr Duration kStep = 200ms;
  const std::vector<double> shares = sudden ? std::vector{0.0, 0.0, 1.0} : std::vector{0.0, 0.1, 0.5, 1.0};
  double before = 0;
  for (const double share : shares) {
    steps_.push_back({start, share, before});
    start += kStep;
    before += share * to_seconds(kStep);
  }
}

std::uint64_t Schedule::due_by(Instant time, double rate) const {
  time = std::clamp(time, start(), measured().to);
  auto step = steps_.rbegin();
  while (step->from > time) ++step;
  return static_cast<std::uint64_t>((step->before + step->share * to_seconds(time - step->from)) * rate);
}

Instant Schedule::time_of(std::uint64_t request, double rate) const {
  const double load = static_cast<double>(request) / rate;
  auto step = steps_.rbegin();
  while (step->before > load) ++step;
  return step->from + Duration(static_cast<std::int64_t>((load - step->before) / step->share * 1e9));
}

std::uint64_t Schedule::writes_due_by(Instant time, double rate) const {
  time = std::min(time, measured().to);
  const Duration into = (time - measured().from) % kBurst;
  if (into <= 0s) return due_by(time, rate);
  const auto spent = std::chrono::duration_cast<Duration>(std::max(into - silence_, Duration{}) * pace_);
  return due_by(time - into + spent, rate);
}

Instant Schedule::time_of_write(std::uint64_t write, double rate) const {
  const Instant even = time_of(write, rate);
  const Duration spent = (even - measured().from) % kBurst;
  if (spent <= 0s) return even;
  return even - spent + silence_ + std::chrono::duration_cast<Duration>(spent / pace_);
}

// A hand is the requests of a few microseconds, since each moves a cache line between cores.
Dealer::Dealer(const Schedule& schedule, double rate)
    : schedule_(schedule), rate_(rate), hand_size_(std::bit_ceil(static_cast<std::uint64_t>(rate * 4e-6))) {}

Dealer::Hand Dealer::take(Instant now) {
  const std::uint64_t due = schedule_.due_by(now, rate_);
  for (std::uint64_t first = dealt_; first + hand_size_ <= due;)
    if (dealt_.compare_exchange_weak(first, first + hand_size_)) return {first, first + hand_size_};
  return {};
}

}  // namespace tidecast::bench
