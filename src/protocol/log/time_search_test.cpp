#include "log/time_search.hpp"

#include <gtest/gtest.h>

#include <random>

#include "log/point.hpp"
#include "log/stamper.hpp"

namespace tidecast::log {
namespace {

// One primary's log, read ten records at a time.
class TimeSearch : public ::testing::Test {
 protected:
  static constexpr std::int64_t kLatestUs = 4000;

  // A clock that is set back twice.
  void fill(const std::function<std::int64_t(std::int64_t)>& stamp) {
    for (const auto& [from, to] : {std::pair{2000, 2500}, {1000, 3000}, {500, kLatestUs}}) {
      for (int unix_us = from; unix_us < to; ++unix_us) {
        log.push_back({.size = sizeof(RecordHeader),
                       .kind = RecordKind::writes,
                       .epoch = {1},
                       .previous = {log.size()},
                       .count = 1,
                       .unix_ns = stamp(unix_us)});
      }
    }
  }

  // Returns the most records that one search read.
  std::size_t expect_what_a_scan_finds() {
    std::size_t most = 0;
    for (std::int64_t unix_ns = 0; unix_ns <= 1000 * kLatestUs; unix_ns += 1000) {
      std::size_t at = 0, read = 0;
      const auto go_to = [&](const IsEarly& is_early) {
        at = std::ranges::partition_point(log, is_early) - log.begin();
        at -= std::min<std::size_t>(at, 25);
      };
      const auto next = [&] {
        const auto records = std::span(log).subspan(at, std::min<std::size_t>(10, log.size() - at));
        at += records.size();
        most = std::max(most, read += records.size());
        return std::as_bytes(records);
      };
      const auto first = std::ranges::find_if(log, [&](const auto& each) { return each.unix_ns >= unix_ns; });
      EXPECT_EQ(find_time(unix_ns, go_to, next).value().value, first - log.begin()) << unix_ns;
      if (HasFailure()) break;
    }
    return most;
  }

  // In a log that lacks the records from `from` to `to`.
  std::optional<Sequence> find_without(std::ptrdiff_t from, std::ptrdiff_t to, std::int64_t unix_us,
                                       decltype(find_time)& find = find_time) const {
    std::vector<RecordHeader> rest = log;
    rest.erase(rest.begin() + from, rest.begin() + to);
    Bytes all = std::as_bytes(std::span(rest));
    return find(1000 * unix_us, [](const IsEarly&) {}, [&] { return std::exchange(all, {}); });
  }

  void fill_as_a_primary() {
    fill([stamper = Stamper(), latest = std::int64_t{}](std::int64_t unix_us) mutable {
      const std::int64_t stamp = stamp_after(latest, stamper.stamp(unix_us));
      latest = std::max(latest, stamp);
      return stamp;
    });
    for (RecordHeader& record : log) seal(std::as_writable_bytes(std::span(&record, 1)));
  }

  std::vector<RecordHeader> log;
};

TEST_F(TimeSearch, SeeksTheFirstOccurrenceThoughTheClockWasSetBack) {
  fill_as_a_primary();
  EXPECT_LT(expect_what_a_scan_finds(), 250U);
}

TEST_F(TimeSearch, APartOfALogShowsItsOwnFirstLateRecord) {
  fill_as_a_primary();
  for (std::int64_t unix_us = 0; unix_us <= kLatestUs; unix_us += 100) {
    for (std::ptrdiff_t from = 0; from < std::ssize(log); from += 700) {
      for (std::ptrdiff_t to = from; to < std::ssize(log); to += 300) {
        std::optional<Sequence> right;
        for (std::ptrdiff_t at = 0; !right && at < std::ssize(log); ++at) {
          if ((at < from || at >= to) && log[at].unix_ns >= 1000 * unix_us) right = log[at].previous;
        }
        ASSERT_EQ(find_without(from, to, unix_us, find_time_in_part), right)
            << unix_us << " without " << from << " to " << to;
      }
    }
  }
}

TEST_F(TimeSearch, APartOfALogFindsTheSameWriteOrNone) {
  fill_as_a_primary();
  for (std::int64_t unix_us = 0; unix_us <= kLatestUs; unix_us += 100) {
    const std::optional<Sequence> right = find_without(0, 0, unix_us);
    for (std::ptrdiff_t from = 0; from < std::ssize(log); from += 700) {
      for (std::ptrdiff_t to = from; to < std::ssize(log); to += 300) {
        const std::optional<Sequence> found = find_without(from, to, unix_us);
        ASSERT_TRUE(!found || found == right) << unix_us << " without " << from << " to " << to;
      }
    }
  }
  EXPECT_EQ(find_without(0, 600, 2800), Sequence{2300});
}

TEST_F(TimeSearch, FindsItInTheLogOfAnEarlierVersion) {
  std::mt19937 random(1);
  fill([&](std::int64_t unix_us) { return 1000 * unix_us + random() % 1000; });
  expect_what_a_scan_finds();
  log.clear();
  fill([](std::int64_t unix_us) { return 1000 * unix_us; });
  expect_what_a_scan_finds();
}

TEST_F(TimeSearch, APartOfAnEarlierVersionsLogFindsTheSameWriteOrNone) {
  fill([stamper = Stamper()](std::int64_t unix_us) mutable { return stamper.stamp(unix_us); });
  ASSERT_EQ(find_without(0, 0, 2200), Sequence{200});
  EXPECT_EQ(find_without(0, 600, 2200), std::nullopt);
}

TEST_F(TimeSearch, AfterAnUpgradeWithinAStepOnlyALaterRecordVouchesForTheOlderWrites) {
  constexpr std::size_t kOlder = 600;
  fill([stamper = Stamper()](std::int64_t unix_us) mutable { return stamper.stamp(unix_us); });
  for (RecordHeader& header : log) header.previous_epoch = header.epoch;
  Point end{
      .sequence = {kOlder}, .epoch = {1}, .latest_unix_ns = log[kOlder - 1].unix_ns, .lacks_older_times = 1};
  for (RecordHeader& header : std::span(log).subspan(kOlder)) {
    header.unix_ns = stamp_after(end.latest_unix_ns, header.unix_ns);
    seal(std::as_writable_bytes(std::span(&header, 1)));
    end.advance({header, {}});
  }
  EXPECT_EQ(find_without(0, 0, 2200), Sequence{200});
  EXPECT_EQ(find_without(0, kOlder, log[kOlder].unix_ns / 1000), std::nullopt);
  EXPECT_EQ(find_without(0, kOlder, 2800), Sequence{2300});
  EXPECT_FALSE(end.lacks_older_times);
}

TEST_F(TimeSearch, FindsItOnceTheStretchesHaveRunOut) {
  Stamper stamper;
  for (std::int64_t unix_us = 2000; unix_us > 0; --unix_us) stamper.stamp(unix_us);
  fill([&](std::int64_t unix_us) { return stamper.stamp(unix_us); });
  expect_what_a_scan_finds();
}

}  // namespace
}  // namespace tidecast::log
