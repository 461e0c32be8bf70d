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
  (was_busy_ ? busy_ : idle_) += now - last_turn_;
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
  if (!sample_) sample_ = Sample{base_arrival_, state.applicable};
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
  if (is_done) sample_.reset();
}

std::optional<Report> Monitor::end_round(Instant now, const State& state) {
  const Duration round = timing_.round(advice_.plain_replicas);
  round_ends_ = now + round;
  const double busy_share = to_seconds(busy_) / to_seconds(std::max(busy_ + idle_, 1ns));
  Report report{.is_far_behind = state.is_far_behind};
  if (busy_share > kBusyShare && state.applied > round_began_with_)
    report.capacity = static_cast<std::uint64_t>((state.applied - round_began_with_) / to_seconds(busy_));
  if (lateness_) judge_lateness(round, busy_share, report);
  busy_ = idle_ = {};
  round_began_with_ = state.applied;

  // Fewer frames cost less time, and fewer of them are lost.
  const bool is_in_trouble = std::exchange(has_asked_, false) || report.wait_us > 0;
  const auto widest = static_cast<double>(timing_.widest_gap().count());
  const double gap = is_in_trouble ? widest : std::min(advice_.gap_ns * busy_share / kBusyShare, widest);
  report.gap_ns = static_cast<std::uint32_t>(std::min<double>(gap, UINT32_MAX));
  const bool is_urgent = report.wait_us > 0 || report.is_far_behind || report.gap_ns > advice_.gap_ns;
  if (!is_urgent && (report.capacity == 0 || now < reported_ + kRoundsHeld * round)) return std::nullopt;
  reported_ = now;
  return report;
}

// What it takes while late is all that it can take, unless it is late because its path is long. That does not
// grow worse, so a replica with time to spare speaks only while it does, or while frames overflow on their
// way.
void Monitor::judge_lateness(Duration round, double busy_share, Report& report) {
  Lateness& late = *lateness_;
  const bool has_time = busy_share < kHeadroom;
  // A queue on the way takes longer to tell from a stall than its own backlog does.
  if (late.sum.time < (has_time ? round : round / 2)) return;
  const bool is_worse = wait_ > late.worst_wait + late.slowest.time + timing_.late() / 4;
  const bool is_losing = static_cast<double>(late.lost) > (1 - kHeadroom) * static_cast<double>(late.sent);
  if (!has_time) cover<"flow: late for want of CPU">();
  if (has_time && is_worse) cover<"flow: late for want of bandwidth">();
  if (!has_time || is_worse || is_losing) {
    report.wait_us = static_cast<std::uint32_t>(std::clamp<std::int64_t>(wait_ / 1us, 1, UINT32_MAX));
    const double taken = late.had_backlog ? late.sum.applied : std::max(late.sum.applied, late.sum.received);
    report.capacity = static_cast<std::uint64_t>(taken / to_seconds(late.sum.time));
    late.worst_wait = std::max(late.worst_wait, wait_);
  }
  const auto fade = [by = late.sum.time > round / kGain ? 2 : 1](const Progress& progress) {
    return Progress{progress.time / by, progress.received / by, progress.applied / by};
  };
  late = {fade(late.sum), fade(late.slowest), late.worst_wait};
}

}  // namespace tidecast::flow
