#include "client/pace.hpp"

#include <gtest/gtest.h>

namespace tidecast::client {
namespace {

using enum Pace::Verdict;

constexpr Duration kWait = 100ms;
constexpr Pace::Progress kCurrent{.backlog = 0, .is_at_tail = true};

// A link on a fake clock, for each round trip and each time between the consumer's looks.
class PaceTest : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  // Returns the time until the node was given up, or at least `time`.
  Duration wait(Duration time, bool bytes_trickle = false) {
    const Instant began = now;
    for (; now < began + time && pace.verdict() == sound; now += look) pace.on_look(now, bytes_trickle);
    return now - began;
  }
  void reply_after(Duration time, const Pace::Progress& progress) {
    const Instant due = now + time;
    wait(time, progress.is_large);
    now = std::max(now, due);
    pace.on_reply(now, progress);
  }

  const Duration trip = std::get<0>(GetParam()) * 1ms, look = std::get<1>(GetParam()) * 1ms;
  Instant now{};
  Pace pace{{.wait = kWait, .round_trip = trip, .patience = Pace::kLeastPatience}, now};
};

INSTANTIATE_TEST_SUITE_P(Links, PaceTest,
                         testing::Combine(testing::Values(0, 20, 250, 300, 600), testing::Values(1, 10, 50)));

TEST_P(PaceTest, AHealthyNodeIsNeverLeftWhateverTheSyncsTake) {
  for (const Duration sync : {0ms, 150ms, 400ms, 1000ms}) {
    for (int write = 0; write < 20; ++write) {
      reply_after(trip + kWait, kCurrent);
      for (const Instant acknowledged = now + 2 * sync; now < acknowledged;)
        reply_after(trip + kWait, {.backlog = 1});
      reply_after(trip, {.backlog = 1, .has_moved = true});
    }
    EXPECT_EQ(pace.verdict(), sound) << sync / 1ms;
  }
}

TEST_P(PaceTest, AFrozenNodeIsLeftInTime) {
  reply_after(trip, kCurrent);
  EXPECT_LE(wait(1min), kWait + 250ms + 2 * trip + 2 * look);
  EXPECT_EQ(pace.verdict(), dead);
}

TEST_P(PaceTest, APausedConsumerDoesNotBlameTheNode) {
  reply_after(trip, kCurrent);
  pace.on_look(now, true);
  pace.on_look(now += 1min, true);
  pace.on_reply(now += 1min, kCurrent);
  EXPECT_EQ(pace.verdict(), sound);
}

TEST_P(PaceTest, ASlowConsumerDoesNotBlameTheNode) {
  for (std::uint64_t backlog = 1; backlog < 1000; ++backlog, now += 1s)
    reply_after(100ms, {.backlog = backlog, .has_moved = true, .is_large = true});
  EXPECT_EQ(pace.verdict(), sound);
}

TEST_P(PaceTest, ARouteIsSlowOnlyOnceTheFeedStopsGaining) {
  std::uint64_t backlog = 1000;
  while (backlog > 500)
    reply_after(trip + kWait, {.backlog = --backlog, .has_moved = true, .is_large = true});
  ASSERT_EQ(pace.verdict(), sound);
  for (const Instant limit = now + 1500ms + 18 * trip; now < limit;)
    reply_after(trip + kWait, {.backlog = ++backlog, .has_moved = true, .is_large = true});
  EXPECT_EQ(pace.verdict(), slow);
}

TEST_P(PaceTest, ATrickleIsLeftBeforeItsReplyIsWhole) {
  EXPECT_LE(wait(1min, true), 500ms + 8 * trip + 2 * look);
  EXPECT_EQ(pace.verdict(), slow);
}

TEST_P(PaceTest, ANodeThatIsNotCurrentIsLeft) {
  for (int reply = 0; reply < 3; ++reply) reply_after(trip + kWait, {.has_moved = true});
  EXPECT_EQ(pace.verdict(), behind);
}

}  // namespace
}  // namespace tidecast::client
