#include "health/handicaps.hpp"

#include <gtest/gtest.h>

namespace tidecast::health {
namespace {

TEST(Handicaps, NeitherSideOfASplitClientNetworkIsTakenForTheBetter) {
  Handicaps handicaps(0, 1s, 3s);
  for (Instant now(1s); now <= Instant(10s); now += 1s) {
    for (const NodeId voter : {2, 3, 4}) handicaps.on_beacon(now, voter, {.reaches = 0b11100});
    for (const NodeId voter : {1, 0}) handicaps.on_beacon(now, voter, {.reaches = 0b00011});
  }
  EXPECT_TRUE(std::is_eq(handicaps.compare(Instant(10s), 2)));
}

}  // namespace
}  // namespace tidecast::health
