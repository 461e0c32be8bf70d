#include "flow/monitor.hpp"

#include <utility>

#include "base/coverage.hpp"
#include "base/error.hpp"
#include "freshness/proof.hpp"

namespace tidecast::flow {

void Monitor::on_frame(freshness::Stamp stamp, const Advice& advice, std::size_t bytes) {
  if (lateness_) lateness_->received += bytes;
  if (stamp < newest_) return;
  newest_ = stamp;
  advice_ = advice;
}

std::optional<Report> Monitor::on_turn(Instant now, const State& state) {
  if (newest_ > timed_) on_newest_frame(now, state);
  if (sample_) time_sample(now, state);
  if (lateness_) {
    lateness_->ran_dry |= state.applied >= state.applicable;
    lateness_->had_gaps |= state.has_gaps;
  }
  return now < round_ends_ ? std::nullopt : end_round(now, state);
}

void Monitor::on_newest_frame(Instant now, const State& state) {
  timed_ = newest_;
  const Duration since_base(std::min<std::uint64_t>(newest_ - base_stamp_, timing_.memory().count()));
  // It allows for a clock that runs fast, which would otherwise pass for a growing queue.
  const Instant due = base_arrival_ + since_base + since_base / freshness::kDriftDivisor;
  const bool starts_again = since_base == timing_.memory() || rounds_only_delayed_ >= kRoundsToRebase;
  if (starts_again) rounds_only_delayed_ = 0;
  base_stamp_ = newest_;
  base_arrival_ = starts_again ? now : std::min(due, now);
  if (sample_) return;
  sample_ = Sample{base_arrival_, state.applicable, state.applicable > sampled_};
  sampled_ = state.applicable;
}

void Monitor::time_sample(Instant now, const State& state) {
  const Duration wait = now - sample_->due;
  const bool is_done = state.applied >= sample_->applicable;
  if (wait > timing_.late()) {
    if (!lateness_) lateness_ = Lateness{now, state.applied};
  } else if (is_done) {
    lateness_.reset();
    rounds_only_delayed_ = 0;
  }
  if (!is_done) return;
  if (sample_->has_work) {
    // Clipped, so that one stall does not pass for a busy processor.
    waits_ += std::min<Duration>(wait, 2 * Duration(advice_.gap_ns) + timing_.frame_gap);
    samples_++;
  }
  sample_.reset();
}

std::optional<Report> Monitor::end_round(Instant now, const State& state) {
  const Duration round = timing_.round(advice_.plain_replicas);
  round_ends_ = now + round;
  Report report{.is_far_behind = state.is_far_behind};
  if (samples_ > 0) {
    const Duration mean = std::exchange(waits_, {}) / std::exchange(samples_, 0);
    report.gap_ns = static_cast<std::uint32_t>(std::min<double>(kSpacing * mean.count(), UINT32_MAX));
  }
  if (lateness_ && now - lateness_->since >= round / 2) {
    report.capacity = measure_capacity(now, state);
    report.is_late = 1;
    report.is_overrun = lateness_->ran_dry && lateness_->had_gaps;
    // If no frame is waiting, the next one decides whether it is still late.
    lateness_ = sample_ ? std::optional(Lateness{now, state.applied}) : std::nullopt;
  }
  const bool needs_wider_gap = report.gap_ns > advice_.gap_ns && Duration(advice_.gap_ns) < timing_.heartbeat;
  return report.is_late || report.is_far_behind || needs_wider_gap ? std::optional(report) : std::nullopt;
}

std::uint64_t Monitor::measure_capacity(Instant now, const State& state) {
  require(now > lateness_->since, "a capacity is measured over some time");
  std::uint64_t bytes = lateness_->received;
  if (lateness_->ran_dry) {
    cover<"flow: late for want of bandwidth">();
  } else {
    cover<"flow: late for want of CPU">();
    bytes = std::max(state.applied, lateness_->applied) - lateness_->applied;
  }
  rounds_only_delayed_ = lateness_->ran_dry && !lateness_->had_gaps ? rounds_only_delayed_ + 1 : 0;
  return static_cast<std::uint64_t>(static_cast<double>(bytes) / to_seconds(now - lateness_->since));
}

}  // namespace tidecast::flow
