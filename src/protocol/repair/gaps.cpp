#include "repair/gaps.hpp"

#include <bit>
#include <cmath>
#include <utility>

namespace tidecast::repair {
namespace {

constexpr std::uint64_t kLargeGap = 64 * 1024;
// Later gaps wait their turn, or they would crowd the first out of the primary's queue.
constexpr std::size_t kMostAskedFor = 4 * kMostRanges;
constexpr std::size_t kOverrunGaps = 8;
constexpr std::size_t kOverrunFrames = 32;

}  // namespace

// The scouts are nodes 5, 7, 11, 19, 35 and so on: a few, in a cluster of any size.
Gaps::Gaps(const Timing& timing, NodeId node, std::uint64_t seed)
    : timing_(timing), is_scout_(std::has_single_bit(node + 2U - kVoters)), random_(seed) {
  gaps_.reserve(kMostGaps + 1);
  asking_.reserve(kMostRanges);
}

void Gaps::reset(Position end) {
  known_ = end;
  gaps_.clear();
}

bool Gaps::expect(Position end) {
  if (end <= known_) return false;
  const bool extends = !gaps_.empty() && (gaps_.back().range.to == known_ || gaps_.size() >= kMostGaps);
  if (extends) {
    gaps_.back().range.to = end;
  } else {
    gaps_.push_back({{known_, end}});
  }
  known_ = end;
  return !extends;
}

void Gaps::fill(Instant now, const Range& range, bool is_repair) {
  known_ = std::max(known_, range.to);
  auto gap = std::ranges::upper_bound(gaps_, range.from, {}, [](const Gap& each) { return each.range.to; });
  while (gap != gaps_.end() && gap->range.from < range.to) {
    if (is_repair) asked_alone_ = gap->requests > 0 ? now : Instant::min();
    Gap below{{gap->range.from, range.from}, gap->due, gap->requests, gap->is_large};
    Gap above{{range.to, gap->range.to}, gap->due, gap->requests, gap->is_large};
    // A repair under way will reach the rest: seeing it is what suppresses everyone else's request.
    if (is_repair) above.due = now + timing_.retry + draw_holdoff(now, above, false);
    if (below.range.empty() && above.range.empty()) {
      gap = gaps_.erase(gap);
    } else if (below.range.empty() || above.range.empty()) {
      *gap++ = below.range.empty() ? above : below;
    } else {
      if (gaps_.size() >= kMostGaps) return;
      *gap = above;
      gaps_.insert(gap, below);
      return;
    }
  }
}

void Gaps::on_repair_delay(Duration delay) { overtaken_by_ = std::min(2 * delay, 8 * timing_.retry); }

std::uint64_t Gaps::missing_under(Position limit) const {
  std::uint64_t missing = 0;
  for (const Gap& gap : gaps_) missing += gap.range.within({{}, limit}).size();
  return missing;
}

bool Gaps::is_overrun(std::size_t frame_bytes) const {
  return gaps_.size() >= kOverrunGaps && missing_under(known_) >= kOverrunFrames * frame_bytes;
}

Duration Gaps::draw_holdoff(Instant now, const Gap& gap, bool eager) {
  // Loss that nobody else repaired is probably private again, and waiting would gain nothing.
  if (eager || (gap.is_large && is_scout_) || asked_alone_ > now - 50 * timing_.holdoff)
    return timing_.holdoff / 32;
  // Exponentially more receivers wait longer, so that few of any number go first (RFC 5401).
  constexpr double kSteepness = 5;
  const double share = std::log1p(random_.fraction() * std::expm1(kSteepness)) / kSteepness;
  // After a large loss receivers are busy, so the scouts' repair needs time to be seen.
  return std::chrono::duration_cast<Duration>(timing_.holdoff * (gap.is_large ? 2 + share : share));
}

// A primary that stalls sends no repair either. Its next stamp would end every receiver's wait at once.
void Gaps::excuse_silence(Instant heard) {
  const Duration counted = timing_.holdoff / 2;
  const Duration silence = heard - std::exchange(last_heard_, heard) - counted;
  if (silence <= 0s) return;
  // No further than a wait that began now, since the silence may be older than the gap.
  const Instant latest = heard + 6 * counted;
  for (Gap& gap : gaps_) {
    if (gap.is_large && (gap.requests > 0 || !is_scout_) && gap.due < latest)
      gap.due = std::min(gap.due + silence, latest);
  }
}

std::span<Range> Gaps::due(Instant now, Instant heard, Position limit, bool eager) {
  asking_.clear();
  excuse_silence(heard);
  // Many gaps would each draw a request of their own.
  if (!eager && gaps_.size() >= kOverrunGaps && now < last_asked_ + timing_.holdoff / 2) return asking_;
  for (Gap& gap : std::span(gaps_).first(std::min(gaps_.size(), kMostAskedFor))) {
    if (gap.range.from >= limit || asking_.size() == kMostRanges) break;
    if (gap.due == Instant::max()) {
      gap.is_large = !eager && gap.range.size() >= kLargeGap;
      gap.due = now + draw_holdoff(now, gap, eager);
    }
    const Instant first_by = gap.is_large && !is_scout_ ? heard : now;
    if (gap.due > (gap.requests > 0 ? std::min(heard, now - overtaken_by_) : first_by)) continue;
    asking_.push_back(gap.range);
    gap.due = now + timing_.retry * (1 + std::min(gap.requests++ / 2, 8));
  }
  if (!asking_.empty()) last_asked_ = now;
  return asking_;
}

Instant Gaps::next_wakeup(Instant now) const {
  Instant next = Instant::max();
  for (const Gap& gap : gaps_) {
    if (gap.requests == 0 && gap.due > now) next = std::min(next, gap.due);
  }
  return next;
}

}  // namespace tidecast::repair
