#include "flow/monitor.hpp"

#include <utility>

#include "base/coverage.hpp"
#include "base/error.hpp"
#include "freshness/proof.hpp"

namespace tidecast::flow {

void Monitor::on_frame(freshness::Stamp stamp, const Advice& advice, std::size_t bytes, bool is_repair) {
  received_ += bytes;
  if (lateness_ && !is_repair) lateness_->lost -= static_cast<std::int64_t>(bytes);
  if (stamp < newest_) return;
  newest_ = stamp;
  advice_ = advice;
}

std::optional<Report> Monitor::on_turn(Instant now, const State& state) {
  if (lateness_) (was_busy_ ? lateness_->busy : lateness_->idle) += now - last_turn_;
  last_turn_ = now;
  was_busy_ = state.applied > last_.applied;
  if (was_busy_ || newest_ > timed_) count_progress(now, state);
  if (newest_ > timed_) on_newest_frame(now, state);
  if (sample_) time_sample(now, state);
  return now < round_ends_ ? std::nullopt : end_round(now, state);
}

void Monitor::count_progress(Instant now, const State& state) {
  if (lateness_) {
    const std::uint64_t sent = std::max(state.sent, last_.sent) - last_.sent;
    Progress step{now - last_progress_, static_cast<double>(received_),
                  static_cast<double>(std::max(state.applied, last_.applied) - last_.applied)};
    if (step.time > lateness_->slowest.time) std::swap(step, lateness_->slowest);
    Progress& sum = lateness_->sum;
    sum = {sum.time + step.time, sum.received + step.received, sum.applied + step.applied};
    lateness_->had_backlog &= state.applied < state.applicable;
    lateness_->sent += sent;
    lateness_->lost += static_cast<std::int64_t>(sent);
  }
  received_ = 0;
  last_ = state;
  last_progress_ = now;
}

void Monitor::on_newest_frame(Instant now, const State& state) {
  timed_ = newest_;
  const Duration since_base(std::min<std::uint64_t>(newest_ - base_stamp_, timing_.memory().count()));
  // It allows for a clock that runs fast, which would otherwise pass for a growing queue.
  const Instant due = base_arrival_ + since_base + since_base / freshness::kDriftDivisor;
  base_stamp_ = newest_;
  base_arrival_ = since_base == timing_.memory() ? now : std::min(due, now);
  if (sample_) return;
  sample_ = Sample{base_arrival_, state.applicable, state.applicable > sampled_};
  sampled_ = state.applicable;
}

void Monitor::time_sample(Instant now, const State& state) {
  const Duration wait = now - sample_->due;
  const bool is_done = state.applied >= sample_->applicable;
  wait_ = is_done ? wait : std::max(wait_, wait);
  if (wait > timing_.late()) {
    if (!lateness_) lateness_ = Lateness{.worst_wait = wait_};
  } else if (is_done) {
    lateness_.reset();
  }
  if (!is_done) return;
  if (sample_->has_work) {
    // Clipped, so that one stall does not pass for a busy processor.
    waits_ += std::min<Duration>(wait_, 2 * Duration(advice_.gap_ns) + timing_.frame_gap);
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
  if (lateness_) judge_lateness(round, report);
  const bool needs_wider_gap = report.gap_ns > advice_.gap_ns && Duration(advice_.gap_ns) < timing_.heartbeat;
  return report.is_late || report.is_far_behind || needs_wider_gap ? std::optional(report) : std::nullopt;
}

// What it takes while late is all that it can take, unless it is late because its path is long. That does not
// grow worse, so a replica with time to spare speaks only while it does, or while frames overflow on their
// way.
void Monitor::judge_lateness(Duration round, Report& report) {
  Lateness& late = *lateness_;
  if (late.sum.time < round / 2) return;
  const bool is_worse = wait_ > late.worst_wait + late.slowest.time + timing_.late() / 4;
  const bool is_losing = static_cast<double>(late.lost) > (1 - kHeadroom) * static_cast<double>(late.sent);
  const bool has_time = late.idle > (1 - kHeadroom) * (late.idle + late.busy);
  if (!has_time) cover<"flow: late for want of CPU">();
  if (has_time && is_worse) cover<"flow: late for want of bandwidth">();
  if (!has_time || is_worse || is_losing) {
    report.is_late = 1;
    report.is_overrun = has_time && late.lost > 0;
    report.is_unsteady = late.slowest.time > 2 * timing_.staleness;
    report.wait_us = static_cast<std::uint32_t>(std::min<std::int64_t>(wait_ / 1us, UINT32_MAX));
    const double taken = !has_time && late.had_backlog ? late.sum.applied : late.sum.received;
    report.capacity = static_cast<std::uint64_t>(taken / to_seconds(late.sum.time));
    late.worst_wait = std::max(late.worst_wait, wait_);
  }
  const auto fade = [by = late.sum.time > kRoundsMeasured * round ? 2 : 1](const Progress& progress) {
    return Progress{progress.time / by, progress.received / by, progress.applied / by};
  };
  late = {fade(late.sum), fade(late.slowest), late.worst_wait};
}

}  // namespace tidecast::flow
