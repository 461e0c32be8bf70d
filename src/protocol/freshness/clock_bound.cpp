#include "freshness/clock_bound.hpp"

#include <algorithm>
#include <utility>

namespace tidecast::freshness {
namespace {

// Slow round trips to try before settling for the best of them.
constexpr int kMostLooseSamples = 4;

Duration between(Stamp from, Stamp to) {
  constexpr std::int64_t kFar = std::int64_t{1} << 60;
  return Duration(std::clamp(static_cast<std::int64_t>(to - from), -kFar, kFar));
}

Duration drift_over(Duration time) { return abs(time) / kDriftDivisor + 1ns; }

}  // namespace

Instant ClockBound::Sample::earliest(Stamp stamp) const {
  const Duration since = between(answer, stamp);
  return asked + since - drift_over(since);
}

Instant ClockBound::Sample::latest(Stamp stamp) const {
  const Duration since = between(answer, stamp);
  return answered + since + drift_over(since);
}

std::optional<Instant> ClockBound::proven(Stamp stamp) const {
  if (!is_known() || is_in_doubt_) return std::nullopt;
  std::optional<Instant> best;
  for (const Sample& sample : recent_) {
    if (sample.answer <= stamp)
      best = std::max<std::optional<Instant>>(best, std::min(sample.earliest(stamp), sample.reaches));
  }
  return best;
}

Instant ClockBound::asked_before(Stamp stamp) const {
  const auto found = std::find_if(recent_.rbegin(), recent_.rend(),
                                  [&](const Sample& each) { return each.answer <= stamp; });
  return found == recent_.rend() ? Instant{} : found->asked;
}

void ClockBound::on_answer(Instant asked, Stamp answer, Duration reach) {
  if (asked <= asked_after_) return;
  asked_after_ = asked;
  offered_ = Sample{.asked = asked, .answer = answer, .reaches = asked + reach};
}

std::optional<Duration> ClockBound::check(Instant now, Stamp newest) {
  const std::optional<Duration> error = contradiction(now, newest);
  if (error) distrust(now);
  if (promptest_.answer == Stamp{} || latest(newest) > now) promptest_ = {.answered = now, .answer = newest};
  if (const auto sample = std::exchange(offered_, std::nullopt))
    keep({sample->asked, now, sample->answer, sample->reaches});
  while (is_known() && samples_.front().asked + timing_.life < now) samples_.erase(samples_.begin());
  // A probe in the turn that finds a fault could not be told from one that was sent before a hold.
  wants_probe_ = !error && (!is_known() || now >= renew_at_);
  if (is_known() && now >= trusted_from_) is_in_doubt_ = false;
  return error;
}

std::optional<Duration> ClockBound::contradiction(Instant now, Stamp newest) const {
  if (!is_known()) return std::nullopt;
  // A stamp cannot have been taken after it arrived, nor an answer before its probe was sent.
  if (const Instant taken = earliest(newest); taken > now) return now - taken;
  if (!offered_) return std::nullopt;
  const Instant taken = samples_.back().latest(offered_->answer);
  return taken < offered_->asked ? std::optional(offered_->asked - taken) : std::nullopt;
}

void ClockBound::distrust(Instant now) {
  // One fault is a step, and the next bound is sound. Another soon after is drift, which would spoil that
  // too.
  const bool is_repeated = last_fault_ && now - *last_fault_ < timing_.life;
  trusted_from_ = is_repeated ? now + timing_.life : now;
  last_fault_ = asked_after_ = renew_at_ = now;
  is_in_doubt_ = true;
  offered_.reset();
  recent_.clear();
  promptest_ = {};
  samples_.clear();
}

void ClockBound::keep(const Sample& sample) {
  std::erase_if(recent_, [&](const Sample& old) { return old.reaches < sample.asked; });
  recent_.push_back(sample);
  // The bound that reaches latest is the best. A worse one is kept only if it will outlive the better ones.
  while (is_known() && samples_.back().earliest(sample.answer) <= sample.earliest(sample.answer))
    samples_.pop_back();
  samples_.push_back(sample);
  // One that leaves reads too little of their bound is never settled for: a new primary is slowest at first.
  const bool is_of_use = samples_.front().round_trip() < 2 * timing_.tight;
  loose_samples_ = std::min(loose_samples_ + 1, kMostLooseSamples);
  if (sample.round_trip() < timing_.tight || (is_of_use && loose_samples_ == kMostLooseSamples)) {
    loose_samples_ = 0;
    renew_at_ = sample.answered + timing_.renewal;
  }
}

}  // namespace tidecast::freshness
