#include "bench/lags.hpp"

#include <algorithm>

#include "base/histogram.hpp"

namespace tidecast::bench {

Lags::Lags(std::span<const std::size_t> watched, Duration staleness, Findings& findings, Sinks sinks)
    : watched_(watched.begin(), watched.end()),
      staleness_(staleness),
      findings_(findings),
      sinks_(std::move(sinks)),
      nodes_(watched.empty() ? 0 : std::ranges::max(watched) + 1) {}

const Sighting* Lags::Node::first_with(Sequence sequence) {
  while (!sightings.empty() && sightings.front().sequence < sequence) sightings.pop_front();
  return sightings.empty() ? nullptr : &sightings.front();
}

void Lags::add_sample(Sequence sequence, Instant scheduled) {
  Pending sample{{sequence, scheduled, std::nullopt, Instant::max()}};
  for (const std::size_t node : watched_) {
    std::deque<trace::Note>& notes = nodes_[node].notes;
    while (!notes.empty() && notes.front().last < sequence) notes.pop_front();
    // Round a change of primary, two nodes can have noted one number. The earlier gives the longer lag.
    if (notes.empty() || notes.front().sequenced_at >= sample.sequenced) continue;
    sample.primary = node;
    sample.sequenced = notes.front().sequenced_at;
  }
  sample.applied = sample.sequenced = sample.primary ? std::max(sample.sequenced, scheduled) : scheduled;
  samples_.push_back(sample);
}

void Lags::advance() {
  find_apply_times();
  std::size_t complete = applied_;
  for (const std::size_t node : watched_) {
    report(node);
    complete = std::min(complete, nodes_[node].reported);
  }
  for (const std::size_t node : watched_) nodes_[node].reported -= complete;
  applied_ -= complete;
  for (; complete > 0; --complete, samples_.pop_front()) {
    const Pending& sample = samples_.front();
    if (sample.last_served != Instant::min()) sinks_.last_replica(sample, sample.last_served);
  }
}

void Lags::find_apply_times() {
  for (; applied_ < samples_.size(); ++applied_) {
    Pending& sample = samples_[applied_];
    if (!sample.primary) continue;
    const std::deque<Sighting>& sightings = nodes_[*sample.primary].sightings;
    const auto shown = std::ranges::lower_bound(sightings, sample.sequence, {}, &Sighting::sequence);
    if (shown == sightings.end()) return;
    sample.applied = std::max(sample.sequenced, shown->not_before);
    sample.primary_seen = shown->seen;
  }
}

void Lags::report(std::size_t node) {
  for (std::size_t& next = nodes_[node].reported; next < applied_; ++next) {
    Pending& sample = samples_[next];
    const Sighting* shown = nodes_[node].first_with(sample.sequence);
    if (!shown) return;
    if (shown->sequence == Sighting::kNever) ++unserved_;
    if (node == sample.primary) continue;
    if (shown->not_before - staleness_ > sample.primary_seen) {
      findings_.add("stale: node {} served a state without write {}, {} us after the primary showed it", node,
                    sample.sequence.value, to_microseconds(shown->not_before - sample.primary_seen));
    }
    sinks_.each_replica(sample, node, shown->seen);
    sample.last_served = std::max(sample.last_served, shown->seen);
  }
}

std::uint64_t Lags::finish(Instant end) {
  for (const std::size_t node : watched_) add_sighting({node, Sighting::kNever, Instant{}, end});
  advance();
  return unserved_;
}

}  // namespace tidecast::bench
