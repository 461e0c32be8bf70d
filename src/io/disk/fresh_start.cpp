#include "disk/fresh_start.hpp"

#include "base/error.hpp"
#include "base/random.hpp"
#include "log/lineage.hpp"

namespace tidecast::disk {
namespace {

using log::kOrigin;
using log::numbers_in;

constexpr int kEpochBits = log::kRestoreEpochBits;

// How far the old cluster may have gone on after what was seen, if that was ahead of the clock.
constexpr std::uint64_t kMostSkip = 1ULL << 32;
constexpr Duration kMostWait = 5min;

WallTime time_of(Sequence sequence) { return kOrigin + log::time_for(sequence.value); }

WallTime time_of_era(std::uint64_t era) { return kOrigin + std::chrono::seconds(era); }

}  // namespace

FreshStart plan_fresh_start(const Seen& seen, WallTime now, bool ignores_dates) {
  if (now < kOrigin) fail("this machine's clock shows a date before 2025: set it first");
  const std::uint64_t old_era = seen.epoch.value >> kEpochBits;
  // A cluster that was itself restored a moment ago has had no time to use many numbers.
  const std::uint64_t skip =
      ignores_dates ? kMostSkip : std::min(kMostSkip, numbers_in(now - time_of_era(old_era)));
  const Sequence least = seen.sequence + skip + 2;
  const std::uint64_t least_era = old_era + 2;

  const WallTime time = ignores_dates ? now : std::max({now, time_of(least), time_of_era(least_era)});
  if (const Duration behind = std::max(time, seen.time) - now; behind > kMostWait && !ignores_dates) {
    fail(
        "this machine's clock is {} s behind the dates or numbers in the old cluster's files, so numbers "
        "could be "
        "used again: set it first. If it is right and they are not, give --ignore-dates",
        behind / 1s);
  }
  const std::uint64_t era = std::max<std::uint64_t>((time - kOrigin) / 1s, least_era);
  const Sequence sequence = std::max(least, Sequence{numbers_in(time - kOrigin)});
  if (sequence > Sequence{kMaxSequence})
    fail("sequence numbers would pass 2^53: is this machine's clock right?");
  return {Epoch{era << kEpochBits | unpredictable<std::uint64_t>() >> (64 - kEpochBits)}, sequence, time};
}

}  // namespace tidecast::disk
