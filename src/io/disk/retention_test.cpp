#include "disk/retention.hpp"

#include <gtest/gtest.h>

namespace tidecast::disk {
namespace {

constexpr std::uint64_t kGiB = 1 << 30, kSegment = 64 << 20;

// Full segments that take `bytes`, of which one part in `padded` is records.
wal::Catalog log_of(std::uint64_t bytes, std::uint64_t padded = 1) {
  wal::Survey log;
  for (std::uint64_t number = 0; number < bytes / kSegment; ++number) {
    log.segments.push_back({.number = number, .size = kSegment, .used = kSegment, .start = log.end});
    log.end = log.end + kSegment / padded;
  }
  return {std::filesystem::temp_directory_path(), log, {}};
}

TEST(RetentionTest, TheDefaultSuitsTheDisk) {
  const wal::Catalog log = log_of(100 * kGiB);
  const Retention retention({}, kSegment);
  EXPECT_EQ(retention.bytes(log, 4 * kGiB), kGiB);
  EXPECT_EQ(retention.bytes(log, 200 * kGiB), 25 * kGiB);
  EXPECT_EQ(retention.bytes(log, 4000 * kGiB), 64 * kGiB);
  EXPECT_EQ(Retention({.largest_share = 3 * kGiB}, kSegment).bytes(log, 200 * kGiB), 3 * kGiB);
  EXPECT_EQ(Retention({.largest_share = 0}, kSegment).bytes(log, 200 * kGiB), kGiB);
}

TEST(RetentionTest, ASettingCountsRecordsWhileTheirPaddingFitsTheShare) {
  const Retention retention({.retain_log = kGiB}, kSegment);
  EXPECT_EQ(retention.bytes(log_of(40 * kGiB), 800 * kGiB), kGiB);
  EXPECT_EQ(retention.bytes(log_of(40 * kGiB, 32), 800 * kGiB), 32 * kGiB);
  EXPECT_EQ(retention.bytes(log_of(40 * kGiB, 32), 80 * kGiB), 10 * kGiB);
  EXPECT_EQ(retention.bytes(log_of(2 * kGiB, 32), 4 * kGiB), kGiB);
}

TEST(RetentionTest, HowLongTheLogLastsFollowsTheLastMinute) {
  Retention by_default({}, kSegment), by_setting({.retain_log = kGiB}, kSegment);
  Instant now;
  wal::Catalog::Written written;
  const auto write_for_two_minutes = [&](std::uint64_t records_a_second) {
    for (int second = 0; second < 120; ++second) {
      written = {written.records + records_a_second, written.padded + 2 * records_a_second};
      by_default.note_written(now += 1s, written);
      by_setting.note_written(now, written);
    }
  };
  write_for_two_minutes(kGiB / 64);
  write_for_two_minutes(kGiB / 8);
  EXPECT_EQ(by_default.lasts(80 * kGiB), 40s);
  EXPECT_EQ(by_default.lasts(kGiB / 2), 2s);
  EXPECT_EQ(by_setting.lasts(80 * kGiB), 8s);
  write_for_two_minutes(0);
  EXPECT_EQ(by_default.lasts(80 * kGiB), 0s);
}

}  // namespace
}  // namespace tidecast::disk
