#include "health/handicaps.hpp"

#include <gtest/gtest.h>

namespace tidecast::health {
namespace {

std::uint8_t others_in(unsigned voters, NodeId own) { return voters & ~(1U << own); }

TEST(Handicaps, NeitherSideOfASplitClientNetworkIsTakenForTheBetter) {
  Handicaps handicaps(0, 1s, 3s);
  for (Instant now(1s); now <= Instant(10s); now += 1s) {
    for (const NodeId voter : {2, 3, 4})
      handicaps.on_beacon(now, voter, {.reaches = others_in(0b11100, voter)});
    for (const NodeId voter : {1, 0}) handicaps.on_beacon(now, voter, {.reaches = others_in(0b00011, voter)});
  }
  EXPECT_TRUE(std::is_eq(handicaps.compare(Instant(10s), 2)));
}

TEST(Handicaps, AVoterThatOnlyAnOperatorReachesIsNoWorseButStillWarns) {
  Handicaps handicaps(0, 1s, 3s);
  for (Instant now(1s); now <= Instant(10s); now += 1s) {
    for (const NodeId voter : {1, 2, 3, 4})
      handicaps.on_beacon(now, voter, {.reaches = others_in(0b11110, voter)});
    handicaps.on_beacon(now, 0, {.reaches = 0b00001});
  }
  EXPECT_TRUE(std::is_eq(handicaps.compare(Instant(10s), 2)));
  EXPECT_TRUE(handicaps.is_unreached(Instant(10s)));
}

// The first second at which the standby counts as better, given in which seconds each lacks the other site.
std::optional<int> outdone_at(bool (*own_lacks)(int), bool (*standby_lacks)(int)) {
  Handicaps handicaps(0, 1s, 3s);
  for (int second = 1; second < 200; second++) {
    const Instant now(second * 1s);
    handicaps.on_beacon(now, 1, {.lacks_other_site = standby_lacks(second)});
    handicaps.on_beacon(now, 0, {.lacks_other_site = own_lacks(second)});
    if (std::is_lt(handicaps.compare(now, 1))) return second;
  }
  return std::nullopt;
}

TEST(Handicaps, LuckOnABadLinkBetweenTheSitesIsNoEdge) {
  const auto never = [](int) { return false; };
  const auto at_times = [](int second) { return second % 14 >= 7; };
  const auto for_good = [](int second) { return second > 100; };
  EXPECT_EQ(outdone_at(at_times, never), std::nullopt);
  EXPECT_EQ(outdone_at(for_good, at_times), std::nullopt);
  EXPECT_EQ(outdone_at(for_good, never), 109);
}

}  // namespace
}  // namespace tidecast::health
