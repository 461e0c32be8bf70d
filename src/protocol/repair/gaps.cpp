#include "repair/gaps.hpp"

#include <cmath>
#include <utility>

#include "base/coverage.hpp"
#include "base/error.hpp"

namespace tidecast::repair {

Gaps::Gaps(const Timing& timing, bool eager, std::uint64_t seed)
    : timing_(timing), is_eager_(eager), random_(seed) {
  gaps_.reserve(kMostGaps + 1);
  asking_.reserve(kMostRanges);
}

void Gaps::reset(Position end) {
  known_ = end;
  gaps_.clear();
}

void Gaps::skip_to(Position end) {
  known_ = std::max(known_, end);
  std::erase_if(gaps_, [&](const Gap& gap) { return gap.range.to <= end; });
  if (!gaps_.empty()) gaps_.front().range.from = std::max(gaps_.front().range.from, end);
}

bool Gaps::expect(Position end) {
  if (end <= known_) return false;
  const bool extends = !gaps_.empty() && (gaps_.back().range.to == known_ || gaps_.size() >= kMostGaps);
  if (extends) {
    gaps_.back().range.to = end;
  } else {
    gaps_.push_back({{known_, end}});
    new_gaps_++;
  }
  known_ = end;
  return !extends;
}

void Gaps::fill(Instant now, const Range& range, bool is_repair) {
  require(range.from <= known_, "bytes are expected before they are filled in");
  known_ = std::max(known_, range.to);
  auto gap = std::ranges::upper_bound(gaps_, range.from, {}, [](const Gap& each) { return each.range.to; });
  if (is_repair && gap != gaps_.end() && gap->range.from < range.to)
    postpone_retries(now, {gap, gaps_.end()});
  while (gap != gaps_.end() && gap->range.from < range.to) {
    Gap below{{gap->range.from, range.from}, gap->due, gap->nacks};
    Gap above{{range.to, gap->range.to}, gap->due, gap->nacks};
    if (is_repair) {
      if (gap->nacks == 0) cover<"repair: another's NACK spares this one">();
      private_until_ = gap->nacks > 0 ? now + kLossMemory * timing_.retry : Instant{};
      // Repairs come in order. So one that is under way will reach the rest, and what it skipped is lost.
      above.due = now + timing_.retry + draw_holdoff(now);
      if (!below.range.empty()) below = {below.range};
    }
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

// The primary repairs in order, so it has yet to reach the gaps after one that it is repairing.
void Gaps::postpone_retries(Instant now, std::span<Gap> later) const {
  for (Gap& gap : later.first(std::min(later.size(), kMostAskedFor))) {
    if (gap.nacks > 0) gap.due = std::max(gap.due, now + timing_.retry);
  }
}

std::uint64_t Gaps::missing_under(Position limit) const {
  std::uint64_t missing = 0;
  for (const Gap& gap : gaps_) missing += gap.range.within({{}, limit}).size();
  return missing;
}

bool Gaps::is_loss_chronic(Instant now, bool is_serving) {
  if (now >= losses_until_) is_chronic_ = false;
  const Instant most = now + kLossMemory * timing_.retry;
  if (const int found = std::exchange(new_gaps_, 0); found > 0 && (is_chronic_ || !is_serving))
    losses_until_ = std::min(std::max(losses_until_, now) + found * timing_.retry, most);
  return is_chronic_ |= losses_until_ == most;
}

Duration Gaps::draw_holdoff(Instant now) {
  if (is_eager_) return timing_.holdoff / kShortHoldoff;
  if (now < private_until_) {
    cover<"repair: private loss is asked for at once">();
    return timing_.holdoff / kShortHoldoff;
  }
  const double share = std::log1p(random_.fraction() * std::expm1(kSteepness)) / kSteepness;
  return std::chrono::duration_cast<Duration>(timing_.holdoff * share);
}

std::span<Range> Gaps::due(Instant now, Position limit) {
  asking_.clear();
  if (now < quiet_until_) return asking_;
  for (Gap& gap : std::span(gaps_).first(std::min(gaps_.size(), kMostAskedFor))) {
    if (gap.range.from >= limit || asking_.size() == kMostRanges) break;
    if (gap.due == Instant::max()) gap.due = now + draw_holdoff(now);
    if (gap.due > now) continue;
    if (gap.nacks > 0) cover<"repair: a NACK is repeated">();
    asking_.push_back(gap.range);
    gap.due = now + timing_.retry * std::min(1 + gap.nacks++ / 2, kMostBackoff);
  }
  if (!asking_.empty() && !is_eager_ && gaps_.size() >= kManyGaps) quiet_until_ = now + timing_.holdoff;
  return asking_;
}

Instant Gaps::next_wakeup(Instant now) const {
  if (now < quiet_until_) return quiet_until_;
  Instant next = Instant::max();
  for (const Gap& gap : gaps_) {
    if (gap.due > now) next = std::min(next, gap.due);
  }
  return next;
}

}  // namespace tidecast::repair
