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

}  // namespace

Duration OpeningPace::wait_for_room(std::uint64_t unopened, std::uint64_t room, Duration timeout) {
  if (unopened <= kFreeOpenings) return {};
  const auto counted = static_cast<double>(unopened - kFreeOpenings);
  const double share = counted / (counted + static_cast<double>(room));
  const std::chrono::duration<double> wait = timeout * (std::exp2(kDoublings * share) - 1);
  return std::chrono::duration_cast<Duration>(std::min(wait, kLongestWait));
}

bool OpeningPace::may_skip(Instant now, const log::Point& end, std::int64_t unix_ns) const {
  const bool was_restored = end.epoch.value >> log::kRestoreEpochBits != 0;
  return !was_restored ||
         end.sequence.value <= log::numbers_in(log::WallTime(Duration(unix_ns)) - log::kOrigin) ||
         has_waited(now, log::time_for(table::kAllFiveNumbers));
}

}  // namespace tidecast::replication
