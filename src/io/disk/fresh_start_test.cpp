#include "disk/fresh_start.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace tidecast::disk {
namespace {

constexpr WallTime kToday = std::chrono::sys_days(std::chrono::year(2027) / 1 / 5);
constexpr Seen kFirstBackup{Epoch{3}, Sequence{1000}, kToday};

TEST(FreshStart, OnlyItsEpochDependsOnThisMachinesDate) {
  for (const WallTime now : {WallTime{}, kToday - 1h, kToday, kToday + std::chrono::years(30)}) {
    const FreshStart start = plan_fresh_start(kFirstBackup, now, false);
    EXPECT_EQ(start.sequence, Sequence{1002});
    EXPECT_EQ(start.time, kToday);
    EXPECT_GT(start.epoch - kFirstBackup.epoch, 1 << 20);
  }
  EXPECT_EQ(plan_fresh_start(kFirstBackup, kToday, false).epoch.value >> 20, 734 * 86400);
}

TEST(FreshStart, TakesTheLatestDateOrNumberOfItsInputUnlessTheyAreWrong) {
  const Epoch later = plan_fresh_start(kFirstBackup, kToday + 1h, false).epoch;
  for (const Seen& seen :
       {Seen{Epoch{3}, Sequence{1000}, kToday + 1h}, Seen{later, log::number_at(kToday + 1h), kToday}}) {
    EXPECT_EQ((plan_fresh_start(seen, kToday, false).time - kToday) / 1s, 3600);
    const FreshStart start = plan_fresh_start(seen, kToday, true);
    EXPECT_EQ(start.time, kToday);
    EXPECT_GE(start.sequence, seen.sequence + (1ULL << 32));
    EXPECT_GT(start.epoch.value, seen.epoch.value + (1 << 20));
    EXPECT_THROW(plan_fresh_start(seen, WallTime{}, true), Error);
  }
}

}  // namespace
}  // namespace tidecast::disk
