#include "disk/fresh_start.hpp"

#include "base/cluster_id.hpp"
#include "base/error.hpp"
#include "base/random.hpp"
#include "log/lineage.hpp"

namespace tidecast::disk {
namespace {

constexpr int kEpochBits = log::kRestoreEpochBits;

// How far the old cluster may have gone on after what was seen, if no date bounds that.
constexpr std::uint64_t kBlindSkip = 1ULL << 32;

// An era for each second since 2025, so that as a rule a later cluster has the higher epochs.
Epoch epoch_after(Epoch seen, WallTime now) {
  const std::uint64_t seconds = (std::max(now, log::kOrigin) - log::kOrigin) / 1s;
  const std::uint64_t era = std::max(seconds, (seen.value >> kEpochBits) + 2);
  return {era << kEpochBits | unpredictable<std::uint64_t>() >> (64 - kEpochBits)};
}

}  // namespace

FreshStart plan_fresh_start(const Seen& seen, WallTime now, bool ignores_dates) {
  if (ignores_dates && now < log::kOrigin)
    fail("this machine's clock shows a date before 2025: set it first");
  const Sequence sequence = seen.sequence + (ignores_dates ? kBlindSkip : 0) + 2;
  if (sequence > Sequence{kMaxSequence}) fail("sequence numbers would pass 2^53");
  return {epoch_after(seen.epoch, now), sequence,
          ignores_dates ? now : std::max(seen.time, seen.calendar.date_of(sequence))};
}

log::Site site_of_seed(const log::Point& point, ClusterId backed_up) {
  if (point.site.bond == log::Bond::yielded)
    fail("this backup is of a site that has yielded: back up the live site, {}",
         to_string(point.site.partner));
  return point.site ? point.site
                    : log::Site{.book = backed_up, .live = backed_up, .capacity = point.capacity};
}

}  // namespace tidecast::disk
