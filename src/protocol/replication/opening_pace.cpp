#include "replication/opening_pace.hpp"

#include <fmt/format.h>

#include <cmath>

#include "base/books.hpp"
#include "log/lineage.hpp"
#include "table/spans.hpp"

namespace tidecast::replication {
namespace {

// More than any passing fault leaves.
constexpr std::uint64_t kFreeOpenings = 64;
constexpr double kDoublings = 32;
constexpr std::chrono::duration<double> kLongestWait = std::chrono::years(10);
// By which the clocks that dated a restore's input may have been ahead.
constexpr Duration kDateSlack = 5min;

std::int64_t to_unix_ns(log::WallTime date) { return date.time_since_epoch() / 1ns; }

election::Dates founding_dates(const log::Point& end, log::WallTime restore) {
  // Numbers beyond the restore's date are those of failed elections, or were declared to be ahead.
  return {to_unix_ns(std::clamp(end.calendar.date_of(end.sequence), restore - kDateSlack, restore)),
          to_unix_ns(end.calendar.date_of(Sequence{kMaxSequence} - 2 * table::kAllFiveNumbers))};
}

}  // namespace

Duration OpeningPace::wait_for_room(std::uint64_t unopened, std::uint64_t room, Duration timeout) {
  if (unopened <= kFreeOpenings) return {};
  const auto counted = static_cast<double>(unopened - kFreeOpenings);
  const double share = counted / (counted + static_cast<double>(room));
  const std::chrono::duration<double> wait = timeout * (std::exp2(kDoublings * share) - 1);
  return std::chrono::duration_cast<Duration>(std::min(wait, kLongestWait));
}

election::Dates OpeningPace::skip_dates(Instant now, const log::Point& end,
                                        std::optional<log::WallTime> restore) const {
  election::Dates dates = restore ? founding_dates(end, *restore) : election::Dates{};
  const bool was_restored = end.epoch.value >> log::kRestoreEpochBits != 0;
  if (!was_restored) return dates;
  const log::WallTime reached = end.calendar.date_of(end.sequence);
  if (!has_waited(now, end.calendar.date_of(end.sequence + table::kAllFiveNumbers) - reached))
    dates.from_ns = std::max(dates.from_ns, to_unix_ns(reached));
  return dates;
}

std::optional<std::string> OpeningPace::explain(const log::Point& end, log::WallTime restore,
                                                std::int64_t unix_ns) {
  const election::Dates dates = founding_dates(end, restore);
  if (unix_ns > dates.until_ns)
    return "the restored cluster cannot start, since most voters' dates would take its numbers past 2^53: "
           "set their clocks";
  // Right clocks may be one skip behind the old cluster's numbers.
  if (unix_ns >= dates.from_ns - log::time_for(table::kAllFiveNumbers) / 1ns) return std::nullopt;
  return fmt::format(
      "the restored cluster waits, since most voters' dates are {} s behind the dates or numbers in the old "
      "cluster's files, so numbers could be used again: set their clocks. If they are right and the files "
      "are not, stop the voters, and repeat the restore or the recovery with --ignore-dates, on a machine "
      "whose date is right",
      restore.time_since_epoch() / 1s - Duration(unix_ns) / 1s);
}

std::uint64_t OpeningPace::skip(const log::Point& end, std::optional<log::WallTime> restore,
                                std::int64_t unix_ns) {
  // With an empty log, no opening ever reached all five, so no number was ever seen.
  if (end.position == Position{}) return 0;
  if (!restore) return table::kAllFiveNumbers;
  const Sequence dated = end.calendar.number_at(log::WallTime(Duration(unix_ns)));
  return std::max({dated, Sequence{kFirstRestoredNumber}, end.sequence}) - end.sequence +
         table::kAllFiveNumbers;
}

}  // namespace tidecast::replication
