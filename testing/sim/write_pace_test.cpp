// How a primary with `write_gap` takes, repairs and commits a backlog.
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

TEST_F(Directed, WhatPilesUpWhileStandbysAreDeafIsCommittedAtThePaceOfWrites) {
  constexpr Duration kPace = 100us;
  scenario.nodes = kVoters + 1;
  scenario.send_gap = 20 * kPace;
  scenario.largest_value = 16;
  scenario.timers.write_gap = kPace;
  scenario.timers.election = 20 * kTimeout;
  start();
  impose(fault::Rule{.to = nodes({1, 2, 3, 4, 5}), .drop = 1});
  run_until([&] { return waiting() >= 30; });
  const Sequence first = log(0).applied().sequence;
  cluster().network.heal();
  const auto time_of = [&](Sequence write) {
    while (log(0).applied().sequence < write && world.now() < Instant{1s}) trial->run_for(kPace / 4);
    return world.now();
  };

  // It may start with half the staleness bound in hand, and a record of a few writes passes whole.
  const Instant began = time_of(first + 1);
  EXPECT_GE(time_of(first + 30) - began, 20 * kPace);
  EXPECT_TRUE(process(5).is_serving());
  run_until([&] { return waiting() == 0; });
  trial->settle();
}

// Single writes keep coming faster than the pace, and the standbys have just missed 6 ms of them.
class Backlog : public Directed {
 protected:
  static constexpr Duration kPace = 50us;

  void SetUp() override {
    scenario.timers.write_gap = kPace;
    scenario.timers.election = 20 * kTimeout;
    start();
    trial->stop_writing();
    // Each counts as more than one write and less than two. None becomes a patch.
    for (int i = 0; i < 2000; i++)
      submit({.steps = {{writes::Verb::put, 0, {.size = 140, .fill = static_cast<char>('a' + i % 2)}}}});
    cluster().network.impose(fault::Rule{.to = nodes({1, 2, 3, 4}), .drop = 1}, 3 * kTimeout);
    run(3);
    ASSERT_GT(waiting(), 50U);
  }
};

TEST_F(Backlog, GrowsAtThePaceAndEndsThoughWritesKeepComing) {
  EXPECT_LE(waiting(), 3 * kTimeout / kPace);
  run(25);
  EXPECT_LT(waiting(), 10U);
}

TEST_F(Backlog, IsRepairedNoFasterThanItCouldCommit) {
  const Position lost_to = log(0).end().position;
  run(1);
  EXPECT_LT(log(1).end().position, lost_to);
  run(2);
  EXPECT_GT(log(1).end().position, lost_to);
}

TEST_F(Backlog, SpacesFramesByAHeartbeat) {
  run(4);
  const std::uint64_t before = process(0).peer().counters().frames_sent;
  run(2);
  ASSERT_GT(waiting(), 10U);
  EXPECT_LE(process(0).peer().counters().frames_sent - before, 2 * kTimeout / scenario.timers.heartbeat + 1);
}

// The old primary may have applied more than the pace would reach, so a stamp for less would be stale.
TEST_F(Backlog, IsCommittedAtOnceByTheNextPrimary) {
  run(4);
  ASSERT_GT(log(1).end().sequence - log(1).applied().sequence, 50U);
  kill(0);
  while (!cluster().primary() || cluster().primary()->peer().log().acknowledged() == Position{}) {
    ASSERT_LT(world.now(), Instant{10s});
    trial->run_for(kPace);
  }
  const replication::Log& next = cluster().primary()->peer().log();
  EXPECT_EQ(next.committed(), next.end().position);
}

// Otherwise clients that give up on a long queue and send again would lengthen it for ever.
TEST_F(Directed, WritesThatAreSentAgainTakeNothingFromThePace) {
  scenario.timers.write_gap = 50us;
  start();
  trial->stop_writing();
  run(5);
  const Write write{1, cluster().oracle.newest().last_requests[1] + 1, {{writes::Verb::remove, 0, {}}}};
  std::shared_ptr<Batch> last;
  for (int i = 0; i < 1000; i++) last = submit(write);
  run(2);
  EXPECT_EQ(last->state, Batch::State::answered);
}

}  // namespace
}  // namespace tidecast::sim
