#include "disk/fresh_start.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/random.hpp"
#include "base/test_open_bug.hpp"

namespace tidecast::disk {
namespace {

constexpr WallTime kToday = std::chrono::sys_days(std::chrono::year(2027) / 1 / 5);
constexpr Seen kFirstBackup{Epoch{3}, Sequence{1000}, kToday};
constexpr std::uint64_t kAllFiveOpening = (1 << 26) + 1;

TEST(FreshStart, AnOrdinaryOneWaitsForNothing) {
  const FreshStart start = plan_fresh_start(kFirstBackup, kToday, false);
  EXPECT_EQ(start.time, kToday);
  EXPECT_EQ(start.sequence.value, 734ULL * 86400 << 24);
  EXPECT_EQ(start.epoch.value >> 20, 734 * 86400);
}

TEST(FreshStart, NoChainOfRestoresGivesANumberToTwoWrites) {
  Random random(1);
  std::vector<Seen> backups{kFirstBackup};
  Seen highest = kFirstBackup;
  WallTime now = kToday;
  for (int restore = 0; restore < 2000; ++restore) {
    const Seen& backup = backups[backups.size() - 1 - random.below(std::min<std::size_t>(backups.size(), 5))];
    const FreshStart start = plan_fresh_start(backup, now, false);
    EXPECT_LT(start.time - now, 15s);
    EXPECT_GT(start.epoch - backup.epoch, 1 << 20);
    EXPECT_GT(start.sequence, backup.sequence);
    Sequence last = start.sequence + kAllFiveOpening;
    ASSERT_GE(last, highest.sequence);
    now = start.time + 1ms;
    for (int step = 0; step < 2; ++step) {
      const std::uint64_t milliseconds = random.below(3000);
      now += milliseconds * 1ms;
      last = last + milliseconds * random.below(16'000);
      highest = {start.epoch + 1, last, now};
      if (step == 0) backups.push_back(highest);
    }
  }
}

TEST(FreshStart, AClockThatIsBehindTheFilesIsRefusedUnlessTheyAreWrong) {
  const FreshStart later = plan_fresh_start(kFirstBackup, kToday + 1h, false);
  for (const Seen& seen :
       {Seen{Epoch{3}, Sequence{1000}, kToday + 1h}, Seen{later.epoch, later.sequence, kToday}}) {
    EXPECT_THAT([&] { plan_fresh_start(seen, kToday, false); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("clock is 360")));
    const FreshStart start = plan_fresh_start(seen, kToday, true);
    EXPECT_EQ(start.time, kToday);
    EXPECT_GE(start.sequence, seen.sequence + (1ULL << 32));
    EXPECT_GT(start.epoch - seen.epoch, 1 << 20);
  }
}

TEST(FreshStart, ItPassesAnEarlierOneUnderAClockThatIsWrongButLaterThanTheBackup) {
  const Sequence first = plan_fresh_start(kFirstBackup, kToday + 1h, false).sequence;
  const Sequence second = plan_fresh_start(kFirstBackup, kToday + 30min, false).sequence;
  expect_open_bug("K12", [&] { EXPECT_GT(second, first); });
}

}  // namespace
}  // namespace tidecast::disk
