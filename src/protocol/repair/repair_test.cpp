#include <gtest/gtest.h>

#include <map>

#include "repair/gaps.hpp"
#include "repair/scheduler.hpp"

namespace tidecast::repair {
namespace {

constexpr Instant kStart{1000s};
constexpr Gaps::Timing kAsking{400us, 600us};
constexpr Scheduler::Timing kSending{10us, 400us, 450us};
constexpr Position kFar{1'000'000};

Range range(std::uint64_t from, std::uint64_t to) { return {{from}, {to}}; }

// Bytes sent to each receiver within 20 ms.
std::map<NodeId, std::uint64_t> drain(Scheduler& scheduler, Instant from) {
  std::map<NodeId, std::uint64_t> sent;
  for (Instant now = from; now < from + 20ms; now += 5us) {
    while (const auto piece = scheduler.next(now, {})) sent[piece->to] += piece->range.size();
  }
  return sent;
}

TEST(Gaps, AgreesWithABitmapUnderAnyOrderOfArrival) {
  for (std::uint64_t seed = 0; seed < 100; seed++) {
    Random random(seed);
    Gaps gaps(kAsking, 6, seed);
    std::vector<bool> arrived(2100);
    for (int step = 0; step < 400; step++) {
      const std::uint64_t from = random.below(2000);
      const std::uint64_t to = from + 1 + random.below(40);
      gaps.expect({from});
      gaps.fill(kStart, range(from, to), random.chance(0.5));
      std::fill(arrived.begin() + from, arrived.begin() + to, true);
      ASSERT_EQ(gaps.contiguous().value, std::find(arrived.begin(), arrived.end(), false) - arrived.begin());
      ASSERT_EQ(gaps.missing_under(kFar),
                std::count(arrived.begin(), arrived.begin() + gaps.known().value, false));
    }
  }
}

TEST(Gaps, AsksForAWholeGapThatBeginsUnderTheLimitAndAgainIfNothingComes) {
  Gaps gaps(kAsking, 6, 1);
  gaps.expect({500});
  EXPECT_TRUE(gaps.due(kStart, kStart, {0}, false).empty());
  EXPECT_TRUE(gaps.due(kStart + 1s, kStart + 1s, {200}, false).empty());
  EXPECT_EQ(gaps.due(kStart + 1s + 400us, kStart + 1s + 400us, {200}, false).front(), range(0, 500));
  EXPECT_TRUE(gaps.due(kStart + 1s + 900us, kStart + 1s + 900us, kFar, false).empty());
  EXPECT_EQ(gaps.due(kStart + 1s + 1ms, kStart + 1s + 1ms, kFar, false).front(), range(0, 500));
}

TEST(Gaps, SeeingARepairSuppressesTheRequest) {
  Gaps gaps(kAsking, 6, 1);
  gaps.expect({500});
  EXPECT_TRUE(gaps.due(kStart, kStart, kFar, false).empty());
  gaps.fill(kStart + 1us, range(0, 100), true);
  EXPECT_TRUE(gaps.due(kStart + 600us, kStart + 600us, kFar, false).empty());
}

TEST(Gaps, DoesNotAskAgainWhileTheRepairMayBeQueued) {
  Gaps gaps(kAsking, 6, 1);
  gaps.expect({500});
  gaps.due(kStart, kStart, kFar, false);
  const Instant asked = gaps.next_wakeup(kStart);
  EXPECT_LE(asked, kStart + kAsking.holdoff);
  EXPECT_FALSE(gaps.due(asked, kStart, kFar, false).empty());
  EXPECT_EQ(gaps.next_wakeup(asked), Instant::max());
  EXPECT_TRUE(gaps.due(asked + 1s, asked + 599us, kFar, false).empty());
  EXPECT_FALSE(gaps.due(asked + 1s, asked + 600us, kFar, false).empty());
}

// When it first asks, if a frame arrives each 100 us from `from` on.
Duration first_request(Gaps& gaps, Instant from) {
  Instant now = from;
  while (now < from + 1s && gaps.due(now, now, kFar, false).empty()) now += 100us;
  return now - from;
}

TEST(Gaps, OnlyScoutsAskForALargeGapBeforeLaterFramesHaveCome) {
  std::vector<NodeId> early;
  for (NodeId node = kVoters; node < 65; node++) {
    Gaps gaps(kAsking, node, node);
    gaps.expect({200'000});
    gaps.due(kStart, kStart, kFar, false);
    if (!gaps.due(kStart + 1s, kStart, kFar, false).empty()) {
      early.push_back(node);
    } else {
      const Duration waited = first_request(gaps, kStart);
      EXPECT_GT(waited, 2 * kAsking.holdoff);
      EXPECT_LE(waited, 3 * kAsking.holdoff);
    }
  }
  EXPECT_EQ(early, (std::vector<NodeId>{5, 7, 11, 19, 35}));
}

TEST(Gaps, AStallOfThePrimaryDoesNotEndTheWaitForALargeGap) {
  Gaps gaps(kAsking, 6, 1);
  gaps.expect({200'000});
  gaps.due(kStart, kStart, kFar, false);
  EXPECT_GE(first_request(gaps, kStart + 20ms), kAsking.holdoff);
}

TEST(Gaps, ASilenceFromBeforeTheWaitDoesNotLengthenIt) {
  Gaps gaps(kAsking, 6, 1);
  gaps.expect({200'000});
  gaps.due(kStart + 1s, kStart, kFar, false);  // Woken after a pause, it finds the gap among old frames.
  EXPECT_LE(first_request(gaps, kStart + 1s), 3 * kAsking.holdoff);
}

TEST(Gaps, AsksForALargeGapAndAgainWithNoHoldOff) {
  Gaps gaps({.holdoff = 0us, .retry = 600us}, 6, 1);
  gaps.expect({200'000});
  gaps.due(kStart + 20us, kStart, kFar, false);
  EXPECT_EQ(first_request(gaps, kStart + 100us), 0us);
  EXPECT_EQ(first_request(gaps, kStart + 200us), 500us);
}

TEST(Scheduler, IgnoresARequestThatWasMadeBeforeItsRepairCouldArrive) {
  Scheduler scheduler(kSending, 1000);
  scheduler.on_nack(kStart, 7, range(0, 1000), false);
  ASSERT_TRUE(scheduler.next(kStart, {}));
  scheduler.on_nack(kStart + 1s, 7, range(0, 1000), false, kStart - 1us);
  EXPECT_TRUE(scheduler.idle());
  scheduler.on_nack(kStart + 1s, 7, range(0, 1000), false, kStart + 1us);
  EXPECT_FALSE(scheduler.idle());
}

TEST(Scheduler, BroadcastsAllThatACrowdSharesWithinHalfOfTheLimit) {
  Scheduler scheduler(kSending, 1000);
  scheduler.set_conditions(true, 20e6);
  for (const NodeId node : {7, 8}) scheduler.on_nack(kStart, node, range(0, 10'000'000), false);
  const auto sent = drain(scheduler, kStart);
  EXPECT_EQ(sent.size(), 1U);
  EXPECT_NEAR(sent.at(kEveryone), 200'000, 3000);
}

TEST(Scheduler, BroadcastsOneFrameOnlyIfManyLostIt) {
  for (const NodeId nodes : {6, 60}) {
    Scheduler scheduler(kSending, 1000);
    for (NodeId node = 5; node < 5 + nodes; node++) scheduler.on_nack(kStart, node, range(0, 1000), false);
    const auto sent = drain(scheduler, kStart);
    EXPECT_EQ(sent.size(), nodes == 6 ? 6 : 1);
    EXPECT_EQ(sent.contains(kEveryone), nodes == 60);
  }
}

TEST(Scheduler, BroadcastsSharedLossOnce) {
  Scheduler scheduler(kSending, 1000);
  for (NodeId node = 5; node < 65; node++)
    scheduler.on_nack(kStart + node * 1us, node, range(0, 200'000), false);
  EXPECT_EQ(drain(scheduler, kStart + 100us), (std::map<NodeId, std::uint64_t>{{kEveryone, 200'000}}));
}

TEST(Scheduler, TwoNodesThatKeepLosingCannotKeepDrawingBroadcasts) {
  Scheduler scheduler(kSending, 1000);
  std::uint64_t broadcast = 0;
  for (std::uint64_t round = 0; round < 50; round++) {
    const Instant now = kStart + round * 20ms;
    for (const NodeId node : {7, 8})
      scheduler.on_nack(now, node, range(round * 600'000, (round + 1) * 600'000), false);
    broadcast += drain(scheduler, now)[kEveryone];
  }
  EXPECT_GE(broadcast, 1'800'000U);
  EXPECT_LE(broadcast, 12'200'000U);
}

TEST(Scheduler, UnicastsPrivateLoss) {
  Scheduler scheduler(kSending, 1000);
  scheduler.on_nack(kStart, 7, range(0, 50'000), false);
  scheduler.on_nack(kStart, 8, range(60'000, 61'000), false);
  EXPECT_EQ(drain(scheduler, kStart), (std::map<NodeId, std::uint64_t>{{7, 50'000}, {8, 1000}}));
}

TEST(Scheduler, LingersThenSendsAgain) {
  Scheduler scheduler(kSending, 1000);
  scheduler.on_nack(kStart, 1, range(0, 1000), true);
  ASSERT_TRUE(scheduler.next(kStart, {}));
  scheduler.on_nack(kStart + 100us, 2, range(0, 1000), true);
  EXPECT_TRUE(scheduler.idle());
  scheduler.on_nack(kStart + 600us, 2, range(0, 1000), true);
  EXPECT_FALSE(scheduler.idle());
}

TEST(Scheduler, LingersForASlowRoundTrip) {
  Scheduler scheduler(kSending, 1000);
  scheduler.on_round_trip(2ms);
  scheduler.on_nack(kStart, 7, range(0, 1000), false);
  ASSERT_TRUE(scheduler.next(kStart, {}));
  scheduler.on_nack(kStart + 1900us, 7, range(0, 1000), false);
  EXPECT_TRUE(scheduler.idle());
  scheduler.on_nack(kStart + 2100us, 7, range(0, 1000), false);
  EXPECT_FALSE(scheduler.idle());
}

TEST(Scheduler, LossIsWidespreadOnlyWhileManyNodesAsk) {
  Scheduler scheduler(kSending, 1000);
  for (int i = 0; i < 100; i++) scheduler.on_nack(kStart, 7, range(0, 1000), false);
  EXPECT_FALSE(scheduler.is_loss_widespread(kStart));
  for (NodeId node = 5; node < 35; node++) scheduler.on_nack(kStart, node, range(0, 1000), false);
  EXPECT_TRUE(scheduler.is_loss_widespread(kStart));
  EXPECT_FALSE(scheduler.is_loss_widespread(kStart + 10ms));
}

TEST(Scheduler, UnicastsEvenUrgentSmallLossWhileRoundTripsAreSlow) {
  Scheduler scheduler(kSending, 1000);
  scheduler.on_round_trip(2ms);
  scheduler.on_nack(kStart, 1, range(0, 3000), true);
  scheduler.on_nack(kStart, 1, range(10'000, 60'000), true);
  EXPECT_EQ(drain(scheduler, kStart), (std::map<NodeId, std::uint64_t>{{1, 3000}, {kEveryone, 50'000}}));
}

TEST(Scheduler, PutsWhatACommitWaitsForFirstAndCapsOneNode) {
  Scheduler scheduler(kSending, 1000);
  scheduler.on_nack(kStart, 9, range(0, 10'000'000), false);
  scheduler.on_nack(kStart + 1ms, 1, range(20'000'000, 20'001'000), true);
  EXPECT_EQ(scheduler.next(kStart + 1ms, {})->to, kEveryone);
  EXPECT_LE(drain(scheduler, kStart + 1ms)[9], 1000 * (20ms / 30us + 10));
}

TEST(Scheduler, SurchargesOnlyWhatACommitWaitsFor) {
  for (const bool urgent : {false, true}) {
    Scheduler scheduler(kSending, 1000);
    scheduler.set_urgent_surcharge(190us);
    for (const NodeId node : {1, 2}) scheduler.on_nack(kStart, node, range(0, 500'000), urgent);
    EXPECT_NEAR(drain(scheduler, kStart)[kEveryone], urgent ? 100'000 : 500'000, 1000);
  }
}

}  // namespace
}  // namespace tidecast::repair
