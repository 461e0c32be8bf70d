#include "replication/opening_pace.hpp"

#include <cmath>

#include "log/calendar.hpp"
#include "log/lineage.hpp"
#include "table/spans.hpp"

namespace tidecast::replication {
namespace {

// More than any passing fault leaves.
constexpr std::uint64_t kFreeOpenings = 64;
constexpr double kDoublings = 32;
constexpr std::chrono::duration<double> kLongestWait = std::chrono::years(10);

Sequence number_at(std::int64_t unix_ns) {
  return {log::numbers_in(log::WallTime(Duration(unix_ns)) - log::kOrigin)};
}

}  // namespace

Duration OpeningPace::wait_for_room(std::uint64_t unopened, std::uint64_t room, Duration timeout) {
  if (unopened <= kFreeOpenings) return {};
  const auto counted = static_cast<double>(unopened - kFreeOpenings);
  const double share = counted / (counted + static_cast<double>(room));
  const std::chrono::duration<double> wait = timeout * (std::exp2(kDoublings * share) - 1);
  return std::chrono::duration_cast<Duration>(std::min(wait, kLongestWait));
}

std::int64_t OpeningPace::skips_from(Instant now, const log::Point& end) const {
  const bool was_restored = end.epoch.value >> log::kRestoreEpochBits != 0;
  if (!was_restored || has_waited(now, log::time_for(table::kAllFiveNumbers))) return INT64_MIN;
  return (log::kOrigin + log::time_for(end.sequence.value)).time_since_epoch() / 1ns;
}

std::uint64_t OpeningPace::skip(const log::Point& end, std::int64_t unix_ns) {
  // With an empty log, no opening ever reached all five, so no number was ever seen.
  if (end.position == Position{}) return 0;
  const Sequence now = number_at(unix_ns);
  const bool is_late =
      log::is_unused(end.history) && end.sequence < now && now.value + table::kAllFiveNumbers < kMaxSequence;
  return table::kAllFiveNumbers + (is_late ? now - end.sequence : 0);
}

}  // namespace tidecast::replication
