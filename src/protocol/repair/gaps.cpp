#include "repair/gaps.hpp"

#include <bit>
#include <cmath>
#include <utility>

#include "base/coverage.hpp"
#include "base/error.hpp"
#include "base/random.hpp"

namespace tidecast::repair {

Gaps::Gaps(const Timing& timing, NodeId node) : timing_(timing), node_(node) {
  gaps_.reserve(kMostGaps + 1);
  asking_.reserve(kMostRanges);
}

void Gaps::reset(Position end) {
  known_ = end;
  joined_at_.reset();
  gaps_.clear();
}

void Gaps::skip_to(Position end) {
  known_ = std::max(known_, end);
  std::erase_if(gaps_, [&](const Gap& gap) { return gap.range.to <= end; });
  if (!gaps_.empty()) gaps_.front().range.from = std::max(gaps_.front().range.from, end);
}

bool Gaps::expect(Position end) {
  if (!joined_at_) joined_at_ = end;
  if (end <= known_) return false;
  if (gaps_.empty()) {
    ask_at_ = retry_at_ = Instant::max();
    unanswered_ = 0;
  }
  const bool extends = gaps_.size() >= kMostGaps ||
                       (!gaps_.empty() && gaps_.back().range.to == known_ && !gaps_.back().is_coming);
  if (extends) {
    gaps_.back().range.to = end;
  } else {
    gaps_.push_back({{known_, end}});
    new_gaps_++;
  }
  known_ = end;
  return !extends;
}

void Gaps::fill(Instant now, const Range& range, Arrival arrival) {
  const bool is_repair = arrival == Arrival::unicast_repair || arrival == Arrival::broadcast_repair;
  require(range.from <= known_, "bytes are expected before they are filled in");
  known_ = std::max(known_, range.to);
  if (arrival == Arrival::original && range.to > newest_)
    followed_gaps_ = 2 * followed_gaps_ + (range.from > std::exchange(newest_, range.to));
  auto gap = std::ranges::upper_bound(gaps_, range.from, {}, [](const Gap& each) { return each.range.to; });
  while (gap != gaps_.end() && gap->range.from < range.to) {
    if (is_repair) on_repair(now, *gap, arrival);
    // Repairs come in order. So one that is under way will reach the rest, and what it skipped is lost.
    const Gap below{
        {gap->range.from, range.from}, gap->is_coming && !is_repair, gap->was_asked && !is_repair};
    const Gap above{{range.to, gap->range.to}, gap->is_coming || is_repair, gap->was_asked};
    if (below.range.empty() && above.range.empty()) {
      // Such a gap drew no repair, so it is no reason to turn to a donor.
      if (arrival == Arrival::rebuilt && !gap->was_asked && !is_chronic_) new_gaps_--;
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

void Gaps::on_repair(Instant now, const Gap& gap, Arrival arrival) {
  if (!gap.was_asked) cover<"repair: another's NACK spares this one">();
  const bool is_private = arrival == Arrival::unicast_repair && gap.range.from >= joined_at_;
  private_until_ = is_private ? now + kLossMemory * timing_.retry : Instant{};
  // Most tries then fail by chance. Backing off is for a dead path, which this is not.
  if (is_loss_heavy()) unanswered_ = 0;
  // Repairs of later gaps must not put off the retry for the first, which holds up everything.
  if (&gap != &gaps_.front() && retry_at_ != Instant::max()) return;
  retry_at_ = now + retry();
  unanswered_ = 0;
}

std::uint64_t Gaps::missing_under(Position limit) const {
  std::uint64_t missing = 0;
  for (const Gap& gap : gaps_) missing += gap.range.within({{}, limit}).size();
  return missing;
}

bool Gaps::has_arrived(const Range& range) const {
  const auto gap =
      std::ranges::upper_bound(gaps_, range.from, {}, [](const Gap& each) { return each.range.to; });
  return range.to <= (gap == gaps_.end() ? known_ : gap->range.from);
}

// It counts from the oldest gap that it remembers, so that loss which has just begun shows in full.
double Gaps::loss() const {
  const int gaps = std::popcount(followed_gaps_) - 2;
  return gaps > 0 ? gaps / static_cast<double>(std::bit_width(followed_gaps_) - 2) : 0;
}

// Frames that are lost in a row make one gap. So a silence counts for little, or heavy loss would look light.
void Gaps::on_frame(Instant now) {
  losses_ -= std::min({losses_, now - std::exchange(last_frame_, now), timing_.retry / kChronicFrames});
}

bool Gaps::is_loss_chronic(Instant now, bool is_fresh, bool is_congested) {
  is_congested_ = is_congested;
  if (losses_ == Duration{}) is_chronic_ = false;
  const Duration most = kLossMemory * timing_.retry;
  if (is_chronic_ || !is_fresh) counts_until_ = now + most;
  if (const int found = std::exchange(new_gaps_, 0); now < counts_until_ && !is_congested)
    losses_ = std::clamp(losses_ + found * timing_.retry, {}, most);
  return is_chronic_ |= losses_ == most;
}

// Replicas that share a gap ask in turn, in an order that the gap decides. The wait grows as the logarithm of
// the rank, as in RFC 5401, so however many of them lack it, few ask before the first repair is seen.
Duration Gaps::holdoff(Instant now, const Gap& gap, std::size_t plain_replicas) const {
  // This rides out reordering, and makes a receiver with many gaps ask for them together.
  const Duration least = timing_.holdoff * std::min(gaps_.size(), kMostRanges) / kMostRanges;
  if (node_ < kVoters || plain_replicas < 2) return least;  // A commit may be waiting for a standby.
  if (gap.was_asked || now < private_until_ || is_loss_heavy()) {
    cover<"repair: private loss is asked for at once">();
    return least;
  }
  const std::size_t rank = (node_ + Random(gap.range.from.value).below(plain_replicas)) % plain_replicas;
  const double share = std::log(std::max<std::size_t>(rank, 1)) / std::log(plain_replicas);
  return std::max(least, std::chrono::duration_cast<Duration>(timing_.holdoff * share));
}

std::span<Range> Gaps::due(Instant now, Position limit, std::size_t plain_replicas, Position from) {
  const auto start = [](const Gap& gap) { return gap.range.from; };
  const std::span rest(std::ranges::lower_bound(gaps_, from, {}, start), gaps_.end());
  const auto first = rest.first(std::min(rest.size(), kMostRanges));
  const std::span open(first.begin(), std::ranges::lower_bound(first, limit, {}, start));
  const bool is_retry = now >= retry_at_;
  if (is_retry) {
    retry_at_ = Instant::max();
    unanswered_++;
    for (Gap& gap : gaps_) gap.is_coming = false;
  }
  if (const auto news = std::ranges::find(open, false, &Gap::is_coming); news == open.end()) {
    ask_at_ = Instant::max();
  } else if (is_retry || ask_at_ == Instant::max()) {
    ask_at_ = std::min(ask_at_, now + holdoff(now, *news, plain_replicas));
  }
  asking_.clear();
  if (now < ask_at_ || (node_ >= kVoters && now < last_asked_ + quiet_)) return asking_;
  last_asked_ = now;

  // It names them all. The primary knows which of them are on their way.
  for (Gap& gap : open) {
    asking_.push_back(gap.range);
    gap.is_coming = gap.was_asked = true;
  }
  if (unanswered_ > 0) cover<"repair: a NACK is repeated">();
  ask_at_ = Instant::max();
  retry_at_ = now + retry() * std::min(1 + unanswered_ / 2, kMostBackoff);
  return asking_;
}

}  // namespace tidecast::repair
