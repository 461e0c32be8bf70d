#include "link/loss_meter.hpp"

#include <gtest/gtest.h>

namespace tidecast::link {
namespace {

class Losses : public testing::Test {
 protected:
  // Side A brings every message, and side B all but each `lost`th.
  void hear(NodeId node, Duration gap, Duration length, int lost = INT32_MAX) {
    for (int message = 1; message <= length / gap; message++) {
      meter.count(now += gap, node, 0, false);
      if (message % lost != 0) meter.count(now, node, 1, true);
    }
  }

  LossMeter meter{1s};
  Instant now{1s};
};

TEST_F(Losses, AFifthIsReportedUntilItEndsAndATwentiethIsNot) {
  for (const Duration gap : {Duration(100us), Duration(100ms)}) {
    hear(3, gap, 5s, 5);
    EXPECT_EQ(meter.lossy_sender(now, 1), 3);
    EXPECT_FALSE(meter.lossy_sender(now, 0));
    hear(3, gap, 5s, 20);
    EXPECT_FALSE(meter.lossy_sender(now, 1));
  }
}

TEST_F(Losses, OfARareSenderOneLostMessageIsNotReportedAndTwoAreAtOnce) {
  hear(3, 500ms, 1500ms, 3);
  hear(3, 500ms, 1s);
  EXPECT_FALSE(meter.lossy_sender(now, 1));
  hear(3, 500ms, 1s, 1);
  EXPECT_EQ(meter.lossy_sender(now, 1), 3);
}

TEST_F(Losses, ABusySenderDoesNotHideAMuteOneWhichIsForgottenOnceItStops) {
  for (int report = 0; report < 30; report++) {
    hear(0, 100us, 100ms);
    meter.count(now, 68, 0, false);
  }
  EXPECT_EQ(meter.lossy_sender(now, 1), 68);
  hear(0, 100us, 3s);
  EXPECT_FALSE(meter.lossy_sender(now, 1));
  hear(68, 100ms, 100ms);
  EXPECT_FALSE(meter.lossy_sender(now, 1));
}

TEST_F(Losses, ASideThatIsOnlyLateLosesNothing) {
  for (int message = 0; message < 50'000; message++) {
    meter.count(now += 100us, 0, 0, false);
    if (message >= 500) meter.count(now, 0, 1, true);
    ASSERT_FALSE(meter.lossy_sender(now, 1));
  }
}

}  // namespace
}  // namespace tidecast::link
