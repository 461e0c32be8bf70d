#include "flow/control.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "flow/monitor.hpp"

namespace tidecast::flow {
namespace {

constexpr Timing kTiming{1ms, 100us, 10us, 50us, 400e6};
constexpr Duration kStep = 10us;
constexpr std::uint32_t kAimUs = 125;
constexpr std::uint64_t kBatch = 2000;  // One in each step is 200 MB/s.

// A primary of 60 plain replicas, whose writers always have more.
class Flow : public testing::Test {
 protected:
  Flow() { control.set_plain_replicas(60); }

  // Returns the bytes a second that were admitted, while the first `count` replicas kept sending `report`.
  double run(Duration length, NodeId count = 0, const Report& report = {}, std::uint64_t written = kBatch) {
    std::uint64_t admitted = 0;
    for (const Instant end = now + length; now < end; now += kStep) {
      if (now.time_since_epoch() % 500us == 0s) {
        for (NodeId node = 0; node < count; node++) control.on_report(kVoters + node, report);
      }
      if (confirm_delay) control.on_confirmed(*confirm_delay);
      control.poll(now);
      if (control.admit(now, {.most_bytes = kBatch, .room = kBatch}) != Wait::none) continue;
      control.on_written(now, written);
      admitted += kBatch;
    }
    return static_cast<double>(admitted) / to_seconds(length);
  }
  static Report late(std::uint64_t capacity) {
    return {
        .capacity = capacity, .gap_ns = 500'000, .wait_us = kAimUs + 300};  // A tenth of four rounds over.
  }
  // The rate that is admitted while one replica sends `slowest`, and twenty can take 20 MB/s.
  double run_beside_busy_ones(const Report& slowest) {
    double rate = 0;
    for (int count = 0; count < 110; count++) {
      for (NodeId node = 10; node < 30; node++)
        control.on_report(node, {.capacity = 20'000'000, .wait_us = kAimUs});
      const double admitted = run(1ms, 1, slowest);
      if (count >= 10) rate += admitted / 100;
    }
    return rate;
  }

  Instant now{1000s};
  std::optional<Duration> confirm_delay;
  Statistics statistics;
  Control control{kTiming, statistics, now};
};

TEST_F(Flow, ATenthOfTheReplicasDelayNoWriteAndNoFrame) {
  EXPECT_DOUBLE_EQ(run(100ms, 6, late(1000)), 200e6);
  EXPECT_EQ(statistics.gap, kTiming.frame_gap);
}

TEST_F(Flow, ALargeWriteAtTheLowestPaceHoldsUpNoneOnceThePaceHasRisen) {
  run(10ms, 7, late(1000));
  control.on_written(now, 1 << 20);  // Four seconds of it.
  run(50ms);
  EXPECT_DOUBLE_EQ(run(10ms), 200e6);
}

TEST_F(Flow, MoreSetThePaceForAsLongAsTheyAreLateAndNoLonger) {
  run(5s, 7, late(20'000'000));
  EXPECT_NEAR(run(100ms, 7, late(20'000'000)), 0.9 * 20e6, 0.3e6);
  EXPECT_EQ(statistics.gap, kTiming.widest_gap());
  run(15ms);
  EXPECT_DOUBLE_EQ(run(10ms), 200e6);
  run(1100ms);
  EXPECT_EQ(statistics.pace, 0U);
  EXPECT_EQ(statistics.gap, kTiming.frame_gap);
}

TEST_F(Flow, ThePacePassesTheLastThatReportsSlowlyAndThenLeavesItBehind) {
  const Report full{.capacity = 20'000'000, .wait_us = kAimUs};
  run(10ms, 7, full);
  run(6ms, 1, full);
  EXPECT_GT(statistics.pace, 20'000'000);
  EXPECT_LT(statistics.pace, 22'000'000);
  run(30ms, 1, full);
  EXPECT_DOUBLE_EQ(run(10ms, 1, full), 200e6);
}

TEST_F(Flow, LateConfirmationsSpaceFramesAndDelayNoWrite) {
  confirm_delay = 400us;
  run(10ms);
  EXPECT_EQ(statistics.gap, kTiming.frame_gap);
  confirm_delay = 600us;
  EXPECT_DOUBLE_EQ(run(10ms), 200e6);
  EXPECT_EQ(statistics.gap, kTiming.widest_gap());
  confirm_delay.reset();  // Standbys that hear nothing are not helped by fewer frames.
  run(30ms);
  EXPECT_EQ(statistics.gap, kTiming.frame_gap);
}

TEST_F(Flow, RepairsKeepToThePaceOnlyForACrowdACommitOrFullLinks) {
  const auto repaired = [&](Report report, Repair repair) {
    report.capacity = 20'000'000;
    report.wait_us = kAimUs;
    run(10ms, 7, report);
    double bytes = 0;
    for (const Instant end = now + 100ms; now < end; now += kStep) {
      if (!control.may_repair(now)) continue;
      control.on_repaired(now, kBatch, repair);
      bytes += kBatch;
    }
    return bytes / 0.1;
  };
  EXPECT_DOUBLE_EQ(repaired({}, Repair::broadcast), 200e6);
  EXPECT_NEAR(repaired({}, Repair::urgent), 18e6, 0.2e6);
  EXPECT_NEAR(repaired({.is_far_behind = 1}, Repair::unicast), 18e6, 0.2e6);
  EXPECT_NEAR(repaired({.link_kb = 50'000}, Repair::broadcast), 45e6, 0.2e6);
  EXPECT_DOUBLE_EQ(repaired({.link_kb = 50'000}, Repair::unicast), 200e6);
}

// Seven replicas that can apply 400 MB/s are far behind, and get all the repairs that may leave.
class Crowd : public Flow {
 protected:
  struct Rates {
    double written = 0, repaired = 0;
  };
  Rates repair(Duration length, std::uint32_t link_kb = 0, std::uint64_t parity_bytes = 0) {
    const Report report{.capacity = link_kb > 0 ? link_kb * 1000ULL : 400'000'000,
                        .wait_us = link_kb > 0 ? kAimUs : 100'000,
                        .is_far_behind = 1,
                        .is_returning = 1,
                        .link_kb = link_kb};
    const auto steps = static_cast<double>(length / kStep);
    Rates rates;
    for (const Instant end = now + length; now < end;) {
      const double written = run(kStep, 7, report);
      rates.written += written / steps;
      if (written > 0 && parity_bytes > 0) control.on_repaired(now, parity_bytes, Repair::parity);
      for (; control.may_repair(now) && control.advice().many_are_behind;
           rates.repaired += kBatch / to_seconds(length))
        control.on_repaired(now, kBatch, Repair::broadcast);
    }
    return rates;
  }
};

TEST_F(Crowd, ItsRepairsStartSlowlyAndRiseToWhatItAppliesBesideTheWriters) {
  EXPECT_LT(repair(2ms).repaired, 30e6);
  repair(10ms);
  const Rates rates = repair(100ms);
  EXPECT_NEAR(rates.written, 200e6, 1);
  EXPECT_NEAR(rates.repaired, 400e6, 5e6);
}

TEST_F(Crowd, OnFullLinksItsRepairsTakeWhatWritersLeave) {
  repair(30ms, 300'000);
  const Rates rates = repair(100ms, 300'000);
  EXPECT_NEAR(rates.written, 200e6, 1);
  EXPECT_NEAR(rates.repaired, 100e6, 3e6);
}

TEST_F(Crowd, WritersThatLeaveNothingGiveWayToIt) {
  repair(60ms, 100'000);
  const Rates rates = repair(100ms, 100'000);
  EXPECT_NEAR(rates.written, 10e6, 2e6);
  EXPECT_NEAR(rates.repaired, 90e6, 2e6);
}

TEST_F(Crowd, ParityStarvesNoRepair) {
  repair(100ms, 0, 3 * kBatch);
  EXPECT_GT(repair(100ms, 0, 3 * kBatch).repaired, 20e6);
}

class PacedRepair : public Flow {
 protected:
  void expect_no_lead_and_writers_to_make_it_up(const Report& report, Repair repair) {
    run(100ms, 7, report);
    std::uint64_t bytes = 0;
    for (; control.may_repair(now) && bytes <= 2 * kBatch; bytes += kBatch)
      control.on_repaired(now, kBatch, repair);
    EXPECT_LE(bytes, 2 * kBatch);
    control.on_repaired(now, 460'000, repair);
    EXPECT_EQ(run(22ms, 7, report), 0);
    EXPECT_GT(run(5ms, 7, report), 0);
  }
};

TEST_F(PacedRepair, WritersMakeUpOneThatACommitWaitsFor) {
  expect_no_lead_and_writers_to_make_it_up({.capacity = 20'000'000, .wait_us = kAimUs}, Repair::urgent);
}

TEST_F(PacedRepair, WritersMakeUpItsTimeOnFullLinks) {
  expect_no_lead_and_writers_to_make_it_up({.capacity = 20'000'000, .wait_us = kAimUs, .link_kb = 20'000},
                                           Repair::broadcast);
}

TEST_F(Flow, FramesAreSpacedAtTheRateOfManyFullLinksAndNotAtALowerPace) {
  const Report full{.capacity = 20'000'000, .wait_us = 100'000, .link_kb = 20'000};
  run(10ms, 6, full);
  control.on_broadcast(now, 100'000);
  EXPECT_LE(control.links_free_at(), now);
  run(10ms, 7, full);
  control.on_broadcast(now, 100'000);
  EXPECT_EQ(control.links_free_at(), now + 5ms - kTiming.heartbeat);
  run(10ms);
  control.on_broadcast(now, 100'000);
  EXPECT_LE(control.links_free_at(), now);
}

TEST_F(Flow, ACrowdThatIsFarBehindHoldsThePaceToWhatRepairsCanOutrun) {
  run(10ms, 6, {.is_far_behind = 1});
  EXPECT_EQ(statistics.pace, 0U);
  run(10ms, 7, {.is_far_behind = 1});
  EXPECT_NEAR(statistics.pace, 360e6, 1e6);
  run(10ms, 7, {.capacity = 1'000'000'000, .is_far_behind = 1});
  EXPECT_NEAR(statistics.pace, 360e6, 1e6);
  run(50ms, 7, {.is_far_behind = 1}, 4 * kBatch);  // In an overload they share it with the writers.
  EXPECT_NEAR(statistics.pace, 444e6, 1e6);
}

TEST_F(Flow, TheSlowestOfACrowdThatIsFarBehindSetsThePace) {
  for (int count = 0; count < 10; count++) {
    control.on_report(40, {.capacity = 15'000'000, .wait_us = kAimUs, .is_far_behind = 1});
    run(1ms, 7, {.capacity = 20'000'000, .wait_us = kAimUs, .is_far_behind = 1});
  }
  EXPECT_EQ(statistics.pace, 15'000'000U);
}

TEST_F(Flow, FollowersThatWaitForLessThanTheAimAreGivenMoreThanTheirCapacity) {
  const Report prompt{.capacity = 20'000'000, .wait_us = kAimUs - 60};  // A fiftieth of four rounds.
  run(2ms, 7, prompt);
  EXPECT_NEAR(statistics.pace, 1.02 * 20e6, 1);
}

TEST_F(Flow, ManyThatAreFarBehindStillLowerThePace) {
  run(10ms, 60, late(100'000'000));
  const Report far_behind{.capacity = 20'000'000, .wait_us = 100'000};
  run(20ms, 60, far_behind);
  EXPECT_NEAR(run(100ms, 60, far_behind), kLeastShare * 20e6, 0.3e6);
}

TEST_F(Flow, OnlyPlainReplicasCountAsManyThatAreBehind) {
  for (NodeId standby = 1; standby < kVoters; standby++) control.on_report(standby, {.is_far_behind = 1});
  run(1ms, 6, {.is_far_behind = 1});
  EXPECT_EQ(control.advice().many_are_behind, 0);
  run(1ms, 7, {.is_far_behind = 1});
  EXPECT_EQ(control.advice().many_are_behind, 1);
}

TEST_F(Flow, OneRoundOfLowReportsIsSoonForgotten) {
  run(500us, 60, late(50'000'000));
  EXPECT_LT(run(2ms), 150e6);
  run(10ms);
  EXPECT_DOUBLE_EQ(run(10ms), 200e6);
}

TEST_F(Flow, NoBacklogHoldsBackALoadOfTwoThirdsOfTheCapacity) {
  EXPECT_DOUBLE_EQ(run(100ms, 60, {.capacity = 300'000'000, .wait_us = 100'000}), 200e6);
}

TEST_F(Flow, TheSlowestSetsThePaceOnlyWhileManyAreBusyAndUnlessItIsAnOutlier) {
  EXPECT_NEAR(run_beside_busy_ones(late(16'000'000)), 0.9 * 16e6, 0.3e6);
  EXPECT_NEAR(run_beside_busy_ones(late(9'000'000)), 20e6, 0.3e6);
  run(20ms, 1, late(16'000'000));
  EXPECT_DOUBLE_EQ(run(10ms, 1, late(16'000'000)), 200e6);
}

TEST_F(Flow, WritersMakeWayForAReplicaThatStalledButNotForOneThatIsFarBehind) {
  EXPECT_NEAR(run_beside_busy_ones({.capacity = 20'000'000, .wait_us = 9000}), kLeastShare * 20e6, 0.3e6);
  EXPECT_NEAR(run_beside_busy_ones({.capacity = 20'000'000, .wait_us = 5000}), kLeastShareInOverload * 20e6,
              0.3e6);
  EXPECT_NEAR(run_beside_busy_ones({.capacity = 20'000'000, .wait_us = 5000, .is_far_behind = 1}), 20e6,
              0.3e6);
}

TEST_F(Flow, WritersMakeRoomThoughThePaceHoldsThemBackOnlyAThirdOfTheTime) {
  Backlog backlog{.sent = 1, .owed = 100'000'000};
  for (int count = 0; count < 402; count++) {
    control.on_report(40, {.backlog = backlog});
    const double rate =
        run(1ms, 7, {.capacity = count % 6 < 2 ? 100'000'000U : 900'000'000U, .wait_us = kAimUs});
    backlog.sent += static_cast<std::uint64_t>(rate / 1000);
    backlog.owed += static_cast<std::int64_t>(rate / 1000) - 150'000;
  }
  EXPECT_NEAR(statistics.pace, kLeastShare * 150e6, 3e6);
}

TEST_F(Flow, ThreeStandbysAreManyAmongAnyNumberOfReplicas) {
  for (const NodeId standby : {1, 2}) control.on_report(standby, late(20'000'000));
  run(1ms);
  EXPECT_EQ(statistics.pace, 0U);
  control.on_report(3, late(20'000'000));
  run(1ms);
  EXPECT_NEAR(statistics.pace, 0.9 * 20e6, 1);
}

TEST_F(Flow, TwoPlainReplicasAreManyOnlyIfThereIsNoOther) {
  for (const auto& [replicas, slow] : {std::pair{1, 1}, {2, 1}, {3, 2}}) {
    control.set_plain_replicas(replicas);
    EXPECT_DOUBLE_EQ(run(10ms, slow, late(20'000'000)), 200e6) << replicas;
  }
  control.set_plain_replicas(2);
  run(10ms, 2, late(20'000'000));
  EXPECT_NEAR(statistics.pace, 0.85 * 20e6, 1);
}

TEST_F(Flow, AnInheritedPaceHoldsAtOnceAndRisesIfNoFollowerNeedsIt) {
  control.inherit(now, 20'000'000);
  EXPECT_EQ(statistics.pace, 20'000'000U);
  EXPECT_LT(run(1ms), 30e6);
  run(10ms);
  EXPECT_DOUBLE_EQ(run(10ms), 200e6);
}

TEST_F(Flow, AThousandTakeTurnsAndStillATenthOfThemIsTolerated) {
  control.set_plain_replicas(1000);
  const auto report_in_turns = [&](NodeId count) {
    for (NodeId node = 0; node < count; node++) {
      control.on_report(kVoters + node, {.capacity = 20'000'000U + node, .wait_us = 5000});
      run(120us);
    }
    run(1ms);
  };
  report_in_turns(100);
  EXPECT_EQ(statistics.pace, 0U);
  report_in_turns(101);
  EXPECT_NEAR(statistics.pace, kLeastShare * 20e6, 1000);
  // The oldest reports have the least capacity, but their backlogs have been drained.
  for (const NodeId node : control.advice().slowest) EXPECT_GT(node, 70);
}

// The whole loop, for any speed and with reports that take up to two rounds to come back.
TEST(Loop, SettlesNearTheCapacityWithAWaitInsideTheBound) {
  for (const double capacity : {2e6, 30e6, 1e9}) {
    for (const Duration delay : {0us, 500us, 1000us}) {
      const Instant start{1000s};
      Statistics statistics;
      Control control(kTiming, statistics, start);
      Monitor monitor(kTiming, kVoters);
      const freshness::Stamper stamper(0);
      const auto step_bytes = static_cast<std::uint64_t>(capacity * to_seconds(kStep));
      std::deque<std::pair<Instant, Report>> on_their_way;
      Position sent, applied, settled;
      std::uint64_t most_backlog = 0;
      for (Instant now = start; now < start + 200ms; now += kStep) {
        for (; !on_their_way.empty() && on_their_way.front().first <= now; on_their_way.pop_front()) {
          for (NodeId node = 1; node < kVoters; node++) control.on_report(node, on_their_way.front().second);
        }
        control.poll(now);
        const std::uint64_t bytes = control.admit(now, {}) == Wait::none ? 4 * step_bytes : 0;
        control.on_written(now, bytes);
        sent = sent + bytes;
        monitor.on_frame(stamper.at(now), control.advice(), bytes, false);
        const Position before = std::exchange(applied, std::min(sent, applied + step_bytes));
        if (const auto report = monitor.on_turn(now, {sent, sent, before, applied}))
          on_their_way.emplace_back(now + delay, *report);
        if (now == start + 100ms) settled = applied;
        if (now > start + 100ms) most_backlog = std::max(most_backlog, sent - applied);
      }
      EXPECT_GT(applied - settled, 0.9 * capacity * 0.1) << capacity << " " << delay.count();
      EXPECT_LT(time_for(most_backlog, capacity), kTiming.late()) << capacity << " " << delay.count();
    }
  }
}

TEST_F(Flow, ThePaceHasAFloorAndAnIdleConnectionPassesIt) {
  run(10ms, 60, late(1));
  EXPECT_NEAR(run(1s, 60, late(1)), kFloor, kFloor / 20);
  EXPECT_EQ(control.admit(now, {.most_bytes = 100, .room = 100}), Wait::replicas);
  EXPECT_EQ(control.admit(now, {.most_bytes = 100, .is_sparse = true, .room = 100}), Wait::none);
}

// Otherwise clients that give up on a long queue and send again would lengthen it for ever.
TEST_F(Flow, WritesThatAddNothingToTheLogTakeNothingFromThePace) {
  run(10ms, 60, late(20'000'000));
  run(1ms, 60, late(20'000'000), 0);
  EXPECT_DOUBLE_EQ(run(10ms, 60, late(20'000'000), 0), 200e6);
}

TEST_F(Flow, EachWaitIsCountedUnderItsReason) {
  EXPECT_EQ(control.admit(now, {.is_opening = true}), Wait::opening);
  EXPECT_EQ(control.admit(now += 1ms, {.most_bytes = 1, .uncommitted = kMostUncommitted}), Wait::standbys);
  EXPECT_EQ(control.admit(now += 2ms, {.most_bytes = 2, .room = 1}), Wait::disks);
  EXPECT_EQ(control.admit(now += 3ms, {.is_table_behind = true}), Wait::table);
  EXPECT_EQ(control.admit(now += 4ms, {.is_handing_over = true}), Wait::handover);
  EXPECT_EQ(control.admit(now += 5ms, {}), Wait::none);
  EXPECT_EQ(control.admit(now += 6ms, {}), Wait::none);
  const std::array<Duration, 7> expected{0ms, 1ms, 5ms, 2ms, 3ms, 4ms, 0ms};
  EXPECT_EQ(statistics.waited, expected);
}

TEST_F(Flow, FramesAreFewerOnlyWhileManyReplicasAskForThat) {
  run(5ms, 6, {.gap_ns = 80'000});
  EXPECT_EQ(control.next_frame(now, Cargo::news), now + kTiming.frame_gap);
  run(5ms, 7, {.gap_ns = 80'000});
  EXPECT_EQ(control.next_frame(now, Cargo::news), now + 80us);
  run(15ms);
  EXPECT_EQ(control.next_frame(now, Cargo::news), now + kTiming.frame_gap);
}

// A replica of `replicas` that gets 1,000 bytes in each step, and applies what `speed` says. Returns its
// reports.
std::vector<Report> follow(std::uint16_t replicas, const std::function<std::uint64_t(Duration)>& speed,
                           Position start = {}) {
  Monitor monitor(kTiming, kVoters);
  const freshness::Stamper stamper(0);
  std::vector<Report> reports;
  Position sent = start, applied = start;
  for (Duration time{}; time < 100ms; time += kStep) {
    const Instant now = Instant{1000s} + time;
    sent = sent + 1000;
    monitor.on_frame(stamper.at(now), {100'000, replicas}, 1000, false);
    if (speed(time) == 0) continue;  // It does not run.
    const Position before = std::exchange(applied, std::min(sent, applied + speed(time)));
    if (const auto report = monitor.on_turn(now, {sent, sent, before, applied})) reports.push_back(*report);
  }
  return reports;
}

TEST(Monitor, IsNotLateWhileItKeepsUp) {
  for (const Report& report : follow(60, [](Duration) { return 1000; }))
    EXPECT_LE(report.wait_us * 1us, kStep);
}

TEST(Monitor, IsSilentWithTimeToSpareUntilItSendsANack) {
  Monitor monitor(kTiming, kVoters);
  const freshness::Stamper stamper(0);
  Position sent;
  std::vector<Report> reports;
  for (Duration time{}; time < 10ms; time += kStep) {
    const Instant now = Instant{1000s} + time;
    if (time % (3 * kStep) == 0s) monitor.on_frame(stamper.at(now), {10'000, 60}, 1000, false);
    const Position before = sent;
    if (time % (3 * kStep) == 0s) sent = sent + 1000;
    if (time == 5ms) monitor.on_nack_sent();
    if (const auto report = monitor.on_turn(now, {sent, sent, before, sent})) reports.push_back(*report);
  }
  ASSERT_EQ(reports.size(), 1U);
  EXPECT_EQ(Duration(reports[0].gap_ns), kTiming.widest_gap());
}

// Each record takes 20 turns to receive, and one more to apply.
TEST(Monitor, CountsTheTurnsThatReceiveALargeRecord) {
  Monitor monitor(kTiming, kVoters);
  const freshness::Stamper stamper(0);
  std::optional<Report> last;
  Position sent, applied;
  for (int turn = 1; turn < 2000; ++turn) {
    const Instant now = Instant{1000s} + turn * 10us;
    const bool applies = turn % 21 == 0;
    const Position before = applied;
    if (applies) {
      applied = sent;
    } else {
      sent = sent + 9000;
      monitor.on_frame(stamper.at(now), {10'000, 60}, 9000, false);
    }
    const Monitor::State state{sent, applied, before, applied, false, true, false, !applies};
    if (const auto report = monitor.on_turn(now, state)) last = report;
    monitor.on_turn_ended(now + 10us);
  }
  EXPECT_NEAR(last.value_or(Report{}).capacity, 20 * 9000 / 210e-6, 5e7);
}

// A replica on a shared core has one turn of 10 us in every `round`, and a frame comes in every 60 us.
std::optional<Report> last_report_of_sharer(Duration round, bool is_paced) {
  Monitor monitor(kTiming, kVoters);
  const freshness::Stamper stamper(0);
  std::optional<Report> last;
  Position sent, applied;
  for (Duration time{}; time < 20ms; time += 60us) {
    const Instant now = Instant{1000s} + time;
    sent = sent + 1000;
    monitor.on_frame(stamper.at(now), {.gap_ns = 60'000, .plain_replicas = 60, .is_paced = is_paced}, 1000,
                     false);
    if (time % round != 0s) continue;
    if (const auto report = monitor.on_turn(now, {sent, sent, std::exchange(applied, sent), sent}))
      last = report;
    monitor.on_turn_ended(now + 10us);
  }
  return last;
}

TEST(Monitor, TheTurnsOfOthersCountOnlyWhileAFrameWaitsOrWritersArePaced) {
  EXPECT_FALSE(last_report_of_sharer(60us, false));
  const Report queued = last_report_of_sharer(240us, false).value();
  EXPECT_GT(queued.gap_ns, 60'000U);
  EXPECT_NEAR(queued.capacity, 4000 / 190e-6, 1e5);
  EXPECT_NEAR(last_report_of_sharer(60us, true).value().capacity, 1000 / 60e-6, 1e5);
}

TEST_F(Flow, FollowersHearWhileThePaceHoldsWritersBack) {
  run(10ms, 60, {.capacity = 300'000'000});
  EXPECT_EQ(control.advice().is_paced, 0);
  run(10ms, 60, late(20'000'000));
  EXPECT_EQ(control.advice().is_paced, 1);
  run(30ms);
  EXPECT_EQ(control.advice().is_paced, 0);
}

TEST(Monitor, AFrameOfNewRecordsIsConfirmedEarlyUnlessWritersArePaced) {
  const Instant now{1000s};
  Monitor monitor(kTiming, kVoters);
  monitor.on_turn(now, {});
  EXPECT_TRUE(monitor.may_confirm_early(8000));
  EXPECT_FALSE(monitor.may_confirm_early(1400));
  monitor.on_frame(freshness::Stamper(0).at(now), {.is_paced = 1}, 0, false);
  EXPECT_FALSE(monitor.may_confirm_early(8000));
}

TEST(Monitor, OneStallDoesNotLowerTheCapacityThatItReports) {
  const auto reports = follow(60, [](Duration time) { return time > 50ms && time < 53ms ? 0 : 500; });
  ASSERT_GT(reports.size(), 100U);
  for (const Report& report : reports) EXPECT_NEAR(report.capacity, 50e6, 1e6);
}

TEST(Monitor, WhatWasAppliedInEarlierEpochsIsNotTakenForItsCapacity) {
  const auto reports = follow(60, [](Duration) { return 500; }, Position{1'000'000'000});
  ASSERT_GT(reports.size(), 100U);
  for (const Report& report : reports) EXPECT_NEAR(report.capacity, 50e6, 1e6);
}

TEST(Monitor, ReportsFromAllReplicasAreNoMoreInALargeCluster) {
  for (const std::uint16_t replicas : {16, 64, 1000}) {
    const std::size_t in_all = replicas * follow(replicas, [](Duration) { return 500; }).size();
    EXPECT_GT(in_all, 0U);
    EXPECT_LE(in_all, 8 * (100ms / kTiming.heartbeat));
  }
}

// A replica of `replicas` applies 100 MB/s, and then spends half of its time on loading a snapshot. Its link
// carries 50 MB/s meanwhile, which is half of what is sent. Returns the reports that it makes while it loads.
std::vector<Report> load_behind_a_full_link(std::uint16_t replicas, Duration length) {
  Monitor monitor(kTiming, kVoters);
  const freshness::Stamper stamper(0);
  const Instant began{1000s};
  Position sent;
  for (Instant now = began - 10ms; now < began; now += kStep) {
    const Position before = std::exchange(sent, sent + 1000);
    monitor.on_turn(now, {sent, sent, before, sent});
  }
  std::vector<Report> reports;
  for (Duration time{}; time < length; time += kStep) {
    const Instant now = began + time;
    sent = sent + 500;
    monitor.on_frame(stamper.at(began + time / 2), {100'000, replicas}, 500, false);
    if (const auto report = monitor.on_loading(now, sent, time / (2 * kStep))) reports.push_back(*report);
    if (const auto report = monitor.on_backlog(now, {.sent = sent.value})) reports.push_back(*report);
  }
  return reports;
}

TEST(Monitor, ALongSnapshotDoesNotLowerTheSpeedThatItReports) {
  const auto reports = load_behind_a_full_link(60, 10s);
  ASSERT_FALSE(reports.empty());
  EXPECT_NEAR(reports.back().capacity, 50e6, 1e6);
  EXPECT_NEAR(reports.back().backlog.speed, 100e6, 1e6);
}

TEST(Monitor, AReportOfItsBacklogHidesNoLoadInALargeCluster) {
  for (const std::uint16_t replicas : {64, 300, 1000}) {
    const auto reports = load_behind_a_full_link(replicas, 200ms);
    ASSERT_GT(reports.size(), 10U);
    EXPECT_LE(reports.size(), 200ms / kTiming.cycle(replicas) + 2U);
    for (const Report& report : std::span(reports).last(10)) {
      EXPECT_TRUE(report.is_far_behind) << replicas;
      EXPECT_NEAR(report.capacity, 50e6, 1e6) << replicas;
    }
  }
}

}  // namespace
}  // namespace tidecast::flow
