#include "sim/surge.hpp"

#include <gtest/gtest.h>

#include "sim/test_seed.hpp"

namespace tidecast::sim {
namespace {

// A small tree, with links and frames at about a sixteenth of the full size's rates.
constexpr Surge kSmall{.nodes = 20,
                       .mtu = 1400,
                       .ring_bytes = 2 << 20,
                       .repair_slot = 600us,
                       .voters_link = 7e6,
                       .slowest_link = 3.5e6,
                       .fastest_link = 3.5e6,
                       .writes = 0.8e6,
                       .calm = 1s,
                       .stall = 3s,
                       .after = 7s};

void expect_recovery(const Surge& surge, std::uint64_t seed) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "it has one thread, and would take 20 s";
#endif
  const std::vector<SurgeSecond> seconds = measure_surge(seed, surge);
  EXPECT_GT(seconds.front().refusing, 0);
  EXPECT_EQ(seconds.back().refusing, 0);
  EXPECT_EQ(seconds.back().repair_frames, 0U);
  EXPECT_LT(seconds.back().owed, surge.writes / 10);
}

class SlowTree : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowTree, testing::Range(test_seed(), test_seed() + 2));

TEST_P(SlowTree, ATreeRecoversFromAWritersBacklog) { expect_recovery(kSmall, GetParam()); }

TEST_P(SlowTree, ATreeOf65RecoversFromAWritersBacklog) {
  Surge surge = kSmall;
  surge.nodes = 65;
  expect_recovery(surge, GetParam());
}

TEST_P(SlowTree, SixtyThatWereCutOffAreRepairedByBroadcast) {
  Surge surge = kSmall;
  surge.nodes = 65;
  surge.cut_off = 60;
  surge.stall = 1s;
  expect_recovery(surge, GetParam());
}

TEST_P(SlowTree, ACrowdThatWasCutOffIsRepairedByBroadcast) {
  Surge surge = kSmall;
  surge.cut_off = 12;
  surge.stall = 1s;
  expect_recovery(surge, GetParam());
}

}  // namespace
}  // namespace tidecast::sim
