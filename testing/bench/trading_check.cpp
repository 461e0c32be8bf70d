#include "bench/trading_check.hpp"

namespace tidecast::bench {

void TradingCheck::add(const Claim& claim, KeyNumber key, std::optional<std::string_view> value) {
  if (!value) return missing_.push_back(key);
  const std::optional<Version> version = TradingRecord::version_of(key, *value);
  if (!version) return report(claim, "torn", key);
  if (TradingDay::is_very_hot(key)) return add_very_hot(key, *value) ? void() : report(claim, "torn", key);
  if (record_.make(key, *version) != *value) return report(claim, "torn", key);
  seen_.push_back({key, *version});
}

// Two stamps of a very hot account. Of any other, its stamp and the write that last patched it.
void TradingCheck::add_range(const Claim& claim, KeyNumber key, std::optional<std::string_view> range) {
  if (!range) return missing_.push_back(key);
  if (range->size() != kRangeBytes) return report(claim, "torn", key);
  const auto [first, second] = load<std::array<std::int64_t, 2>>(to_bytes(*range).data());
  const std::uint64_t changed = TradingRecord::index_in(first);
  const std::uint64_t other = TradingRecord::index_in(second);
  const bool is_very_hot = TradingDay::is_very_hot(key);
  const bool has_two_lanes = is_very_hot && day_.lanes() > 1;
  if (first != TradingRecord::stamp(changed) ||
      (is_very_hot && second != TradingRecord::stamp(has_two_lanes ? other : 0)))
    return report(claim, "torn", key);
  seen_.push_back({key, {changed, is_very_hot ? 0 : static_cast<std::uint64_t>(second)}, false});
  if (has_two_lanes) seen_.push_back({key + 1, {other}});
}

bool TradingCheck::add_very_hot(KeyNumber key, std::string_view value) {
  std::array<std::int64_t, kMaxLanes> last_writes{};
  for (KeyNumber lane = 0; lane < day_.lanes(); ++lane) {
    const std::uint64_t changed = TradingRecord::version_of(key + lane, value).value_or(Version{}).changed;
    last_writes[lane] = static_cast<std::int64_t>(changed);
    seen_.push_back({key + lane, {changed}});
  }
  return record_.make_very_hot(key, last_writes) == value;
}

void TradingCheck::narrow(Claim& claim) {
  for (const Seen& seen : seen_) day_.prefetch(seen.key, seen.version.changed);
  for (const Seen& seen : seen_)
    __builtin_prefetch(day_.write(day_.lane_of(seen.key), seen.version.changed).data());
  for (const Seen& seen : seen_) narrow(claim, seen);
  std::array<std::uint64_t, kMaxLanes>& shown = shown_[claim.node];
  for (std::size_t lane = 0; lane < kMaxLanes; ++lane)
    shown[lane] = std::max(shown[lane], claim.lanes[lane].least);
  // A missing key names no write. It implies its first removal that no write already shown has undone.
  for (const KeyNumber key : missing_) {
    const std::size_t lane = day_.lane_of(key);
    const std::uint64_t removal = day_.next_missing(key, shown[lane]);
    if (removal == TradingDay::kNever) {
      report(claim, "lost", key);
    } else if (removal > shown[lane]) {
      claim.lanes[lane].least = std::max(claim.lanes[lane].least, removal);
    }
  }
  seen_.clear();
  missing_.clear();
}

void TradingCheck::narrow(Claim& claim, const Seen& seen) const {
  Claim::Progress& progress = claim.lanes[day_.lane_of(seen.key)];
  const std::uint64_t index = seen.version.changed;
  if (index == 0) {
    if (seen.version != Version{} || !day_.starts_present(seen.key)) report(claim, "torn", seen.key);
    progress.beyond = std::min(progress.beyond, day_.first_write(seen.key));
    return;
  }
  const TradingDay::Leg* leg = day_.find(seen.key, index);
  if (!leg || leg->verb == TradingDay::Verb::remove) return report(claim, "lost or doubled", seen.key);
  Version expected = day_.version(*leg, index);
  if (!seen.names_put) expected.put = 0;
  if (expected != seen.version) return report(claim, "lost or doubled", seen.key);
  progress.least = std::max(progress.least, index);
  progress.beyond = std::min(progress.beyond, day_.next(*leg, index));
}

void TradingCheck::report(const Claim& claim, const char* what, KeyNumber key) const {
  findings_.add("{}: {} on node {} at {}", what, KeyText::varied(TradingDay::stored_under(key)).view(),
                claim.node, claim.sequence.value);
}

}  // namespace tidecast::bench
