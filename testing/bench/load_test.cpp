// The load's shape: when requests are due, which keys they name, and where its threads run.
#include <gmock/gmock.h>

#include <cmath>
#include <sstream>

#include "bench/last_turn.hpp"
#include "bench/record.hpp"
#include "bench/schedule.hpp"
#include "bench/seating.hpp"
#include "bench/steal.hpp"

namespace tidecast::bench {
namespace {

using testing::ElementsAre;

double share_of_hottest(const Shape& shape) {
  const Plan plan(shape);
  double hits = 0;
  for (std::uint64_t index = 1; index <= plan.period(); ++index) hits += plan.write(0, index)[0].key == 0;
  return hits / static_cast<double>(plan.period());
}

TEST(Plan, FollowsZipfWithAHotKeyOnTop) {
  double harmonic = 0;
  for (int rank = 1; rank <= 10'000; ++rank) harmonic += std::pow(rank, -0.99);
  EXPECT_NEAR(share_of_hottest({.keys = 10'000}), 1 / harmonic, 0.002);
  EXPECT_NEAR(share_of_hottest({.keys = 10'000, .hot_share = 0.5}), 0.5 + 0.5 / harmonic, 0.004);
}

TEST(KeyText, IsSixteenBytes) {
  EXPECT_EQ(KeyText(0x09abcf12).view(), std::string(simple_layout(0x09abcf12).prefix) + "09abcf12");
}

TEST(Schedule, StartsSilentAndARequestIsDueAtItsTime) {
  for (const bool sudden : {false, true}) {
    Schedule schedule(Instant(1h), sudden);
    schedule.end_at(schedule.measured().from + 2s);
    EXPECT_EQ(schedule.due_by(schedule.start() + 199ms, 1e6), 0);
    EXPECT_EQ(schedule.due_by(schedule.measured().from, 1e6) == 0, sudden);
    EXPECT_NEAR(schedule.due_by(Instant(2h), 1e6) - schedule.due_by(schedule.measured().from, 1e6), 2e6, 1);
    for (std::uint64_t request = 1; request < 2'000'000; request += 997) {
      ASSERT_EQ(schedule.due_by(schedule.time_of(request, 1e6) + 2ns, 1e6), request);
      ASSERT_EQ(schedule.due_by(schedule.time_of(request, 1e6) - 2ns, 1e6), request - 1);
    }
  }
}

TEST(Steal, IsAShareOfAllTimeButTheGuestsWhichIsCountedTwice) {
  const Steal before =
      Steal::read(std::istringstream("cpu  10 0 10 70 0 0 0 10 0 0\ncpu0 1 1 1 1 1 1 1 1 1 1"));
  const Steal after =
      Steal::read(std::istringstream("cpu  50 5 20 85 1 2 2 35 30 0\ncpu0 1 1 1 1 1 1 1 1 1 1"));
  EXPECT_DOUBLE_EQ(after.share_since(before), 0.25);
  EXPECT_EQ(after.share_since(after), 0);
}

TEST(Seating, ReadersNeverShareWithTheWriterOrObserverWhileCoresLast) {
  const Target target{.spare_cores = {1, 2, 3, 4}, .shared_cores = {1, 2, 3, 4}, .idle = Idle::yield};
  const Seating seating({.readers = 3}, target, true);
  EXPECT_THAT(seating.writers.at(0).cores, ElementsAre(1));
  EXPECT_THAT(seating.observers.at(0).cores, ElementsAre(2));
  EXPECT_EQ(seating.observers.at(0).idle, Idle::spin);
  EXPECT_THAT(seating.readers.at(2).cores, ElementsAre(3));
  EXPECT_EQ(seating.readers.at(2).idle, Idle::yield);
}

TEST(Seating, TheObserverKeepsOffTheLabsBackgroundCores) {
  const Target target{.spare_cores = {3, 4, 1, 2}, .background_cores = {1, 2}, .idle = Idle::yield};
  const Seating seating({.shape = {.workload = Workload::trading, .lanes = 8}, .writes = 1.5e6}, target,
                        true);
  ASSERT_EQ(seating.writers.size(), 1);
  EXPECT_THAT(seating.observers.at(0).cores, ElementsAre(4));
  EXPECT_EQ(seating.readers.size(), 1);
}

TEST(Seating, AMillionTradingReadsTakeThreeThreadsIfThatLeavesTwoBackgroundCores) {
  const Options options{
      .shape = {.workload = Workload::trading, .lanes = 8}, .writes = 1.5e6, .reads = 1e6, .writers = 2};
  const Target roomy{.spare_cores = {4, 5, 6, 7, 8, 1, 2, 3}, .background_cores = {1, 2, 3}};
  EXPECT_EQ(Seating(options, roomy, true).readers.size(), 3);
  const Target tight{.spare_cores = {3, 4, 5, 6, 7, 1, 2}, .background_cores = {1, 2}};
  EXPECT_EQ(Seating(options, tight, true).readers.size(), 2);
}

TEST(Seating, ReadersJoinCrowdedReplicasOnlyIfTheyMustAndReadTheirNeighbours) {
  const Target target{.nodes = {{.core = 5}, {.core = 6}, {.core = 7}, {.core = 8}, {.core = 7}},
                      .spare_cores = {1, 2, 3},
                      .crowded_cores = {7, 8}};
  EXPECT_THAT(Seating({.reads = 1e6}, target, true).readers.at(0).cores, ElementsAre(3));
  const Seating seating({.reads = 2e7}, target, true);
  EXPECT_THAT(seating.readers.at(0).cores, ElementsAre(7));
  EXPECT_THAT(seating.share_out(std::vector<std::size_t>{1, 2, 3, 4}, target),
              ElementsAre(ElementsAre(2, 4), ElementsAre(3, 1)));
  EXPECT_THAT(seating.share_out(std::vector<std::size_t>{2}, target),
              ElementsAre(ElementsAre(2), ElementsAre(2)));
}

TEST(Dealer, DealsEachRequestOnceAndNoneEarly) {
  const Schedule schedule(Instant{1s}, false);
  for (const double rate : {100.0, 2e7}) {
    Dealer dealer(schedule, rate);
    std::uint64_t dealt = 0;
    for (Instant now{1s}; now < Instant{3s}; now += 7ms) {
      for (Dealer::Hand hand; (hand = dealer.take(now)).size() > 0; dealt = hand.end)
        ASSERT_EQ(hand.next, dealt);
      ASSERT_LE(dealt, schedule.due_by(now, rate));
      ASSERT_GE(dealt, schedule.due_by(now - 100us, rate));
    }
  }
}

TEST(LastTurn, GivesWayToAFrameUnlessReadsAreLateOrItHasMadeNoneForLong) {
  const auto rounds = std::make_unique<lab::Rounds>();
  const Instant began{1s}, long_ago = began - 5ms;
  LastTurn turn(*rounds, 3, 2);
  rounds->cores[3].began = began;
  rounds->broadcasts = rounds->cores[3].broadcasts = 1;
  turn.on_resumed(began, began + 20us);
  EXPECT_TRUE(turn.may_read(began + 20us, began));
  rounds->broadcasts = 2;
  EXPECT_FALSE(turn.may_read(began + 30us, began));
  EXPECT_TRUE(turn.may_read(began + 30us, long_ago));
  turn.on_resumed(began, began + 40us);  // This round brought no frame.
  EXPECT_FALSE(turn.may_read(began + 40us, long_ago));
  rounds->broadcasts = 1;
  EXPECT_FALSE(turn.may_read(began + 100us, long_ago));
  EXPECT_TRUE(turn.may_read(began + 300us, began));
}

TEST(LastTurn, NapsOnlyIfANodeComesAfterIt) {
  constexpr Duration kSwitch = 2us;
  const auto rounds = std::make_unique<lab::Rounds>();
  for (const Duration each : {1us, 30us}) {
    for (int nodes = 1; nodes <= 4; ++nodes) {
      for (int after = 0; after <= nodes; ++after) {
        LastTurn turn(*rounds, 0, nodes);
        const Instant yielded{1s};
        const Instant began = rounds->cores[0].began = yielded + kSwitch + after * (each + kSwitch);
        const Instant ended = rounds->cores[0].ended = began + 8us;
        int naps = 0;
        for (int round = 0; round < 10; ++round)
          naps += turn.on_resumed(yielded, ended + kSwitch + (nodes - after) * (each + kSwitch)).has_value();
        EXPECT_EQ(naps, after > 0 ? 1 : 0) << nodes << " " << after;
      }
    }
  }
}

TEST(Seating, NothingSpinsOnTooFewCores) {
  const Seating seating({}, {.spare_cores = {1, 2}, .shared_cores = {1, 2}, .idle = Idle::yield}, true);
  EXPECT_THAT(seating.writers.at(0).cores, ElementsAre(1, 2));
  EXPECT_EQ(seating.writers.at(0).idle, Idle::yield);
}

}  // namespace
}  // namespace tidecast::bench
