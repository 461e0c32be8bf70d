#include "replication/opening_pace.hpp"

#include <gtest/gtest.h>

#include "log/calendar.hpp"
#include "log/lineage.hpp"
#include "table/spans.hpp"

namespace tidecast::replication {
namespace {

TEST(OpeningPace, NoFaultLastsLongEnoughToFillARing) {
  constexpr Duration kTimeout = 25ms;
  for (const std::uint64_t slots : {1'800, 30'000, 230'000}) {
    Duration fault{};
    for (std::uint64_t unopened = 0; fault < std::chrono::years(100); unopened++) {
      ASSERT_LT(unopened, slots);
      const Duration wait = OpeningPace::wait_for_room(unopened, slots - unopened, kTimeout);
      ASSERT_LE(wait, fault / static_cast<int>(slots / 25));
      fault += kTimeout + wait;
    }
  }
}

class Skips : public testing::Test {
 protected:
  // Returns by how much the numbers were at most ahead of the true time, under elections without pause.
  Duration lead_with(Duration clock_error) {
    Duration lead{};
    for (Instant now{}; now < Instant(1min); now += 10ms) {
      const log::WallTime today = kRestored + now.time_since_epoch();
      pace.on_log(now, end);
      if (!pace.skip_dates(now, end, {}).holds((today + clock_error).time_since_epoch() / 1ns)) continue;
      end.epoch = end.epoch.next();
      end.sequence = end.sequence + table::kAllFiveNumbers;
      lead = std::max(lead, log::kOrigin + log::time_for(end.sequence.value) - today);
      skips++;
    }
    return lead;
  }

  static constexpr log::WallTime kRestored = log::kOrigin + std::chrono::days(700);
  log::Point end{.sequence = {log::numbers_in(kRestored - log::kOrigin)},
                 .epoch = {2 << log::kRestoreEpochBits}};
  OpeningPace pace;
  int skips = 0;
};

TEST_F(Skips, StayWithinOneOfTheClock) {
  EXPECT_LE(lead_with({}), log::time_for(table::kAllFiveNumbers));
  EXPECT_EQ(skips, 15);
}

TEST_F(Skips, GoOnUnderAClockThatIsFarBehind) {
  EXPECT_LE(lead_with(-std::chrono::years(50)), log::time_for(table::kAllFiveNumbers));
  EXPECT_EQ(skips, 14);
}

TEST_F(Skips, OfAFoundingNeedADateThatFitsTheRestoresInput) {
  const auto founds = [&](log::WallTime restore, log::WallTime date) {
    return pace.skip_dates(Instant(1h), end, restore).holds(date.time_since_epoch() / 1ns);
  };
  EXPECT_TRUE(founds(kRestored, kRestored));
  EXPECT_FALSE(founds(kRestored, kRestored - 1s)) << "behind its numbers";
  EXPECT_TRUE(founds(kRestored + 1h, kRestored + 56min));
  EXPECT_FALSE(founds(kRestored + 1h, kRestored + 54min)) << "far behind its dates";
  EXPECT_TRUE(founds(kRestored - 1h, kRestored - 1h)) << "its numbers were declared to be ahead";
  EXPECT_FALSE(founds(kRestored, log::date_of({kMaxSequence})));
}

TEST_F(Skips, NeedNoClockInAClusterThatWasNeverRestored) {
  end = {.sequence = {1000}, .epoch = {3}};
  lead_with(-std::chrono::years(50));
  EXPECT_EQ(skips, 6000);
}

}  // namespace
}  // namespace tidecast::replication
