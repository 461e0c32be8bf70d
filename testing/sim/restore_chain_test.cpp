// The numbers of one restored cluster after another, from the command and the founding election together.
#include <gtest/gtest.h>

#include "base/books.hpp"
#include "disk/fresh_start.hpp"
#include "replication/opening_pace.hpp"
#include "sim/test_seed.hpp"
#include "site/rules.hpp"
#include "table/test_table.hpp"
#include "table/viewer.hpp"

namespace tidecast::sim {
namespace {

using disk::Seen;
using log::WallTime;
using replication::OpeningPace;

constexpr WallTime kToday = std::chrono::sys_days(std::chrono::year(2027) / 1 / 5);
constexpr Seen kFirstBackup{Epoch{3}, Sequence{1000}, kToday};

// Where and when the new cluster opens, if the voters' date is `date`.
Seen found(const Seen& backup, WallTime date, Duration restorers_error = {}) {
  const disk::FreshStart start = disk::plan_fresh_start(backup, date + restorers_error, false);
  EXPECT_GT(start.epoch.value, backup.epoch.value + (1 << 20));
  EXPECT_GT(start.sequence, backup.sequence);
  const log::Point end{
      .position = {1}, .sequence = start.sequence, .epoch = start.epoch, .calendar = backup.calendar};
  const auto unix_ns = [&] { return date.time_since_epoch() / 1ns; };
  for (Instant now{}; !OpeningPace().skip_dates(now, end, start.time).holds(unix_ns()); now += 10ms)
    date += 10ms;
  return {start.epoch.next(), end.sequence + OpeningPace::skip(end, start.time, unix_ns()), date,
          backup.calendar};
}

// Where that cluster goes on, if all its voters start again at `date`.
Seen restart(const Seen& seen, WallTime date) {
  const log::Point end{.position = {1}, .sequence = seen.sequence, .epoch = seen.epoch};
  const std::uint64_t skip = OpeningPace::skip(end, std::nullopt, date.time_since_epoch() / 1ns);
  return {seen.epoch.next(), end.sequence + skip, date};
}

// Its partner, after a promotion at `date`.
Seen promote(const Seen& seen, WallTime date) {
  const std::int64_t unix_ns = date.time_since_epoch() / 1ns;
  log::Point end{
      .sequence = seen.sequence, .epoch = seen.epoch, .numbered_unix_ns = unix_ns, .calendar = seen.calendar};
  const auto [site, count] = site::promoted(end, unix_ns);
  end.advance({{.kind = log::RecordKind::site,
                .epoch = end.epoch,
                .previous_epoch = end.epoch,
                .previous = end.sequence,
                .count = count,
                .unix_ns = unix_ns},
               bytes_of(site)});
  return {end.epoch, end.sequence, date, end.calendar};
}

// The cluster that opened so goes on to give `others`, another book's number, to a write of its own.
void expect_to_tell_apart(const Seen& opened, Sequence others) {
  ASSERT_LT(opened.sequence, others);
  table::Table table(4096);
  table.discard(kFirstBackup.sequence.next(), opened.sequence - 1);
  table.publish(others);
  table.publisher().set_book({1});
  serve(table);
  table::Viewer viewer(table.view());
  EXPECT_TRUE(viewer.read(Clock::now(), {others.value, 1}, {}));
  EXPECT_EQ(viewer.read(Clock::now(), {others.value, 2}, {}).refusal, Refusal::discarded);
  EXPECT_EQ(viewer.read(Clock::now(), others.value, {}).reason, "needs_book");
}

TEST(RestoreChain, NoDateGivesARestoredClusterANumberThatIsTakenBare) {
  const WallTime early = log::kOrigin + 1s;
  EXPECT_TRUE(needs_book(found({Epoch{3}, Sequence{1000}, early}, early).sequence.value));
}

TEST(RestoreChain, RestoresAfterAPromotionOpenAtOnceAndPassEachOther) {
  const Seen promoted = promote(found(kFirstBackup, kToday), kToday + 1min);
  Seen idle = promoted;
  idle.time += 1h;
  const Seen first = found(promoted, kToday + 2h), second = found(idle, kToday + 2h + 10s);
  EXPECT_EQ(first.time, kToday + 2h);
  EXPECT_GT(first.sequence, promoted.sequence + 119 * 60 * 16'000'000ULL);
  EXPECT_GT(second.sequence, first.sequence + 10 * 16'000'000ULL);
  const WallTime later = kToday + 25 * 24h;
  EXPECT_EQ(found(promoted, later).sequence, found(kFirstBackup, later).sequence);
}

TEST(RestoreChain, ARestoreFromBeforeAPromotionTakesNoNumberOfThePromotedSite) {
  const Seen first = found(kFirstBackup, kToday), promoted = promote(first, kToday + 1min);
  expect_to_tell_apart(found(first, kToday + 2min), promoted.sequence);
}

TEST(RestoreChain, AFirstOneOpensAtOnceFromTheNumberOfItsDate) {
  const Seen opened = found(kFirstBackup, kToday);
  EXPECT_EQ(opened.time, kToday);
  EXPECT_EQ(opened.sequence.value, (734ULL * 86400 << 24) + (1 << 26) + 2);
}

TEST(RestoreChain, GivesNoNumberToTwoWritesWhateverTheRestoringMachinesDate) {
  Random random(test_seed());
  std::vector<Seen> backups{kFirstBackup};
  Seen lost = kFirstBackup;
  for (int restore = 0; restore < 2000; ++restore) {
    const Seen backup = backups[backups.size() - 1 - random.below(std::min<std::size_t>(backups.size(), 5))];
    const Seen opened = found(backup, lost.time + 1ms, static_cast<int>(random.below(3)) * 1h - 1h);
    ASSERT_LT(opened.time - lost.time, 5s);
    ASSERT_GT(opened.sequence, lost.sequence);
    lost = opened;
    for (int step = 0; step < 2; ++step) {
      const std::uint64_t milliseconds = random.below(3000);
      lost.time += milliseconds * 1ms;
      lost.sequence = lost.sequence + milliseconds * random.below(16'000);
      if (step == 0) backups.push_back(lost);
    }
  }
}

TEST(RestoreChain, TakesNoNumberOfAnEarlierClusterUnderThreeDatesThatAreWrongButLaterThanTheBackup) {
  const Sequence first = found(kFirstBackup, kToday + 1h).sequence;
  expect_to_tell_apart(found(kFirstBackup, kToday + 30min), first);
}

TEST(RestoreChain, PassesAClusterWhoseDatesWereAheadAfterAPowerCut) {
  const Seen first = found(kFirstBackup, kToday), lost = restart(first, kToday + 24h + 2h);
  EXPECT_GT(found(first, kToday + 25h).sequence.value, lost.sequence.value);
}

TEST(RestoreChain, TwoClustersStayApartThroughAPowerCutOfBoth) {
  const Seen first = restart(found(kFirstBackup, kToday), kToday + 48h);
  const Seen second = restart(found(kFirstBackup, kToday + 24h), kToday + 48h + 2s);
  EXPECT_GE(second.sequence - first.sequence, log::numbers_in(24h));
}

TEST(RestoreChain, AClusterThatIsStartedAgainTakesNoNumberOfTheOneThatReplacedIt) {
  const Seen first = found(kFirstBackup, kToday), second = found(kFirstBackup, kToday + 1min);
  expect_to_tell_apart(restart(first, kToday + 2min), second.sequence);
}

TEST(RestoreChain, AClusterThatKeepsRunningTakesNoNumberOfTheOneThatReplacedIt) {
  constexpr std::uint64_t kWritesPerHour = 1'500'000ULL * 3600;
  const Seen first = found(kFirstBackup, kToday), second = found(kFirstBackup, kToday + 1h);
  EXPECT_LT(first.sequence + 11 * kWritesPerHour, second.sequence);
  expect_to_tell_apart(first, second.sequence);
}

}  // namespace
}  // namespace tidecast::sim
