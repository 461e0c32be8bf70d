#include "log/epochs.hpp"

#include <algorithm>
#include <ranges>

namespace tidecast::log {
namespace {

// Of the epochs that are applied. With them, a node that has been away is spared a snapshot, and a deposed
// primary learns what became of its writes.
constexpr std::ptrdiff_t kRemembered = 65536;

}  // namespace

void Epochs::push(const EpochStart& start, Position applied) {
  if (std::ranges::lower_bound(starts_, applied, {}, &EpochStart::position) - starts_.begin() >=
      2 * kRemembered)
    starts_.erase(starts_.begin(), starts_.begin() + kRemembered);
  starts_.push_back(start);
}

void Epochs::truncate(Position end) {
  starts_.erase(std::ranges::lower_bound(starts_, end, {}, &EpochStart::position), starts_.end());
}

Excerpt Epochs::excerpt(Epoch about) const {
  const auto later =
      about == Epoch{} ? starts_.end() : std::ranges::upper_bound(starts_, about, {}, &EpochStart::epoch);
  const std::span<const EpochStart> starts(starts_.begin(), later + (later != starts_.end()));
  const std::size_t most = std::min(History::length, Excerpt::kMost);
  return {starts.last(std::min(starts.size(), most)), starts.size() <= most};
}

void Outline::add(const Excerpt& excerpt) {
  question_ = {};
  const auto starts = excerpt.starts;
  if (starts.empty()) return;
  if (excerpt.is_oldest) oldest_ = starts.front();
  if (excerpt.reign.start.epoch != Epoch{}) stretches_.try_emplace(excerpt.reign.start.epoch, excerpt.reign);
  for (std::size_t index = 0; index + 1 < starts.size(); index++)
    stretches_.try_emplace(starts[index].epoch, starts[index], starts[index + 1]);
  if (starts.back().epoch == epoch_)
    stretches_.try_emplace(epoch_, starts.back(), EpochStart{{UINT64_MAX}, {UINT64_MAX}});
}

std::optional<Shared> Outline::compare(std::span<const EpochStart> own, Position end) {
  for (const EpochStart& start : std::views::reverse(own)) {
    if (oldest_ && start.epoch < oldest_->epoch && !stretches_.contains(start.epoch)) {
      end = std::min(end, oldest_->position);
      break;
    }
    const auto later = stretches_.upper_bound(start.epoch);
    const Stretch* theirs = later == stretches_.begin() ? nullptr : &std::prev(later)->second;
    if (!theirs || theirs->next.epoch <= start.epoch) {
      question_ = start.epoch;
      return std::nullopt;
    }
    end = std::min(end, theirs->next.position);
    if (theirs->start == start) return Shared{end, true};
    end = std::min(end, start.position);
  }
  return Shared{end, end == Position{}};
}

}  // namespace tidecast::log
