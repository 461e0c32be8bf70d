#include "base/clock.hpp"

#include <gtest/gtest.h>

namespace tidecast {
namespace {

TEST(Suspends, AThreadThatWasMeasuringDuringOneDoesNotHideItFromTheOthers) {
  for (int frozen_after = 1; frozen_after <= 4; ++frozen_after) {
    Suspends suspends;
    Duration awake = 1h, suspended{};
    const auto read = [&](clockid_t clock) { return clock == CLOCK_MONOTONIC ? awake : awake + suspended; };
    int readings = 0;
    suspends.sum([&](clockid_t clock) {
      const Duration time = read(clock);
      if (++readings == frozen_after) {
        awake += 100us;
        suspended = 1min;
        EXPECT_EQ(suspends.sum(read), 1min) << "the thread that wakes first";
      }
      return time;
    });
    EXPECT_EQ(suspends.sum(read), 1min) << "after reading " << frozen_after;
  }
}

}  // namespace
}  // namespace tidecast
