// Replicas behind switch ports that have a rate and a queue, under steady writes.
#include <gtest/gtest.h>

#include "base/test_open_bug.hpp"
#include "sim/steady_writer.hpp"
#include "sim/test_seed.hpp"

namespace tidecast::sim {
namespace {

constexpr NodeId kNodes = 17;
constexpr double kLink = 10e6;               // Bytes a second.
constexpr std::uint32_t kValueBytes = 8000;  // One frame.

fault::NodeSet nodes(NodeId from, NodeId to) {
  fault::NodeSet set;
  for (NodeId node = from; node < to; node++) set[node] = true;
  return set;
}

class NarrowLinks : public testing::Test {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "it has one thread, and would take minutes";
#endif
    trial.emplace(world, scenario);
    trial->start_quietly();
    trial->run_for(50ms);
  }

  void narrow(const fault::NodeSet& chosen, std::size_t queue_bytes) {
    watched = chosen;
    for (NodeId node = 0; node < kNodes; node++) {
      if (chosen[node]) trial->cluster.network.narrow(node, kLink, queue_bytes);
    }
  }

  struct Phase {
    double refusing;  // The share of the nodes watched, on average.
    double written;   // As a share of the link.
  };
  // Writers offer that share of the link, and do not make up for an earlier phase.
  Phase run(double load, Duration length, std::uint32_t value_bytes = kValueBytes) {
    SteadyWriter writer(trial->cluster, {load * kLink, value_bytes, 200us});
    const double refusing = writer.write_for(length, watched);
    return {refusing, writer.written() / to_seconds(length) / kLink};
  }

  void expect_recovery_from_a_burst(std::size_t queue_bytes) {
    narrow(nodes(kVoters, kNodes), queue_bytes);
    run(0.56, 200ms);
    run(1.7, 500ms);
    run(0.56, 1500ms);  // What the burst left waiting is written too.
    const Phase phase = run(0.56, 500ms);
    EXPECT_LT(phase.refusing, 0.01);
    EXPECT_GT(phase.written, 0.54);
  }

  void expect_a_later_overload_to_refuse_no_read(std::size_t queue_bytes, std::uint32_t value_bytes) {
    narrow(nodes(kVoters, kNodes), queue_bytes);
    run(2, 500ms, value_bytes);
    run(0.2, 4s, value_bytes);
    const Phase phase = run(2, 500ms, value_bytes);
    EXPECT_LT(phase.refusing, 0.01);
    EXPECT_GT(phase.written, 0.6);
  }

  World world{test_seed()};
  Scenario scenario{.nodes = kNodes,
                    .timers = {.staleness = 20ms,
                               .heartbeat = 500us,
                               .frame_gap = 50us,
                               .batch_wait = 250us,
                               .repair_holdoff = 2ms,
                               .repair_retry = 3ms,
                               .repair_slot = 50us,
                               .probe = 500ms,
                               .election = 125ms},
                    .mtu = 9000,
                    .ring_bytes = 16 << 20,
                    .frame_cost = 2us,
                    .apply_cost = 2us,
                    .transfer_step = 1ms,
                    .checkpoint_after = SIZE_MAX,
                    .retain_log = 64 << 20,
                    .send_gap = 25ms};
  std::optional<Trial> trial;
  fault::NodeSet watched = fault::everyone();
};

TEST_F(NarrowLinks, AllServeAgainAfterABurstOverflowsAShallowQueue) { expect_recovery_from_a_burst(30'000); }

TEST_F(NarrowLinks, AllServeAgainAfterABurstOverflowsAQueueOfTwoFrames) {
  expect_recovery_from_a_burst(20'000);
}

TEST_F(NarrowLinks, AnOverloadOfAShallowQueueSlowsWritersAndNotReaders) {
  narrow(nodes(kVoters, kNodes), 20'000);
  run(2, 1s);
  const Phase phase = run(2, 2s);
  EXPECT_LT(phase.refusing, 0.02);
  EXPECT_GT(phase.written, 0.6);
}

TEST_F(NarrowLinks, TheStartOfAnOverloadOfAShallowQueueRefusesNextToNoRead) {
  narrow(nodes(kVoters, kNodes), 20'000);
  const Phase phase = run(2, 500ms);
  expect_open_bug("K241", [&] { EXPECT_LT(phase.refusing, 0.02); });
}

TEST_F(NarrowLinks, ALaterOverloadOfAShallowQueueRefusesNextToNoRead) {
  expect_a_later_overload_to_refuse_no_read(20'000, kValueBytes);
}

TEST_F(NarrowLinks, NorDoesALaterOverloadOfWritesLargerThanTheQueue) {
  expect_a_later_overload_to_refuse_no_read(30'000, 100'000);
}

TEST_F(NarrowLinks, AnOverloadOfWritesLargerThanTheQueueSlowsWritersAndNotReaders) {
  constexpr std::uint32_t kLarge = 100'000;
  narrow(nodes(kVoters, kNodes), 30'000);
  run(0.3, 500ms, kLarge);
  run(1.5, 1s, kLarge);
  const Phase phase = run(1.5, 1s, kLarge);
  EXPECT_LT(phase.refusing, 0.01);
}

// Loss with delay passes for a full, shallow queue, whose link is rated at the light load that it carried.
TEST_F(NarrowLinks, LoneLargeWritesAreQuickAgainAfterASpellOfLossAndDelay) {
  run(0.03, 200ms, 100);
  trial->cluster.network.impose(fault::Rule{.to = nodes(kVoters, kNodes), .drop = 0.6, .delay = 5ms}, 200ms);
  run(0.03, 200ms, 100);
  trial->run_for(2s);

  std::uint32_t bytes = 250'000;
  const auto time_one_write = [&] {
    trial->run_for(500ms);
    // Of another size than the last, so that it becomes no patch.
    SteadyWriter writer(trial->cluster, {1, ++bytes, 200us});
    const Instant due = world.now();
    while (writer.written() == 0 && world.now() < due + 1s) writer.write_for(1ms);
    return (world.now() - due) / 1ms;
  };
  ASSERT_GT(time_one_write(), 50);
  for (int more = 0; more < 8; more++) time_one_write();
  EXPECT_LT(time_one_write(), 30);
}

TEST_F(NarrowLinks, LossAtOthersDoesNotFillAHealthyLink) {
  narrow(nodes(kVoters, kVoters + 2), 1'000'000);
  trial->cluster.network.impose(fault::Rule{.to = nodes(kVoters + 2, kNodes), .drop = 0.1}, 1h);
  EXPECT_LT(run(0.48, 1s).refusing, 0.01);
}

TEST_F(NarrowLinks, NorDoesHeavyLossAtOthersFillAHealthyLink) {
  narrow(nodes(kVoters, kVoters + 2), 1'000'000);
  trial->cluster.network.impose(fault::Rule{.to = nodes(kVoters + 2, kNodes), .drop = 0.3}, 1h);
  const Phase phase = run(0.48, 1s);
  expect_open_bug("K454", [&] { EXPECT_LT(phase.refusing, 0.01); });
}

TEST_F(NarrowLinks, BadCablesDoNotPassForFullLinks) {
  trial->cluster.network.impose(fault::Rule{.to = nodes(kVoters, kNodes), .drop = 0.6}, 1h);
  EXPECT_GT(run(0.5, 500ms).written, 0.48);
}

TEST_F(NarrowLinks, BadCablesDoNotPassForFullLinksForLongThoughFramesAlsoWait) {
  const auto replicas = nodes(kVoters, kNodes);
  trial->cluster.network.impose(fault::Rule{.to = replicas, .drop = 0.6, .delay = 1ms}, 1h);
  run(0.5, 1s);
  EXPECT_GT(run(0.5, 1s).written, 0.45);
}

// Four replicas whose ports queue 100 ms. Transfers share those with the frames.
class PausedBehindANarrowLink : public NarrowLinks {
 protected:
  static constexpr NodeId kPaused = 8;
  static constexpr std::size_t kQueueBytes = 1'100'000;

  PausedBehindANarrowLink() {
    scenario.nodes = kPaused + 1;
    scenario.timers.transfer_idle = 5s;
    scenario.ring_bytes = 32 << 20;
    scenario.receive_frames = 1024;
    scenario.checkpoint_after = 16 << 20;
  }

  // Writers offer that share of a link, from before the pause until the test ends.
  void pause_under(double load, Duration length, std::size_t queue_bytes = kQueueBytes) {
    narrow(nodes(kVoters, kPaused + 1), queue_bytes);
    writer.emplace(trial->cluster, SteadyWriter::Load{load * kLink, kValueBytes, 200us});
    write_for(2s);
    paused().pause_until(world.now() + length);
    write_for(length);
  }
  // Watches the other replicas.
  Phase write_for(Duration length) {
    const double before = writer->written();
    const double refusing = writer->write_for(length, nodes(kVoters, kPaused));
    return {refusing, (writer->written() - before) / to_seconds(length) / kLink};
  }
  // Returns the share of a link that was written meanwhile.
  double expect_it_serves_within(Duration limit) {
    double refusing = 0, written = 0;
    int steps = 0;
    for (; !paused().is_serving() && steps * 100ms < limit; steps++) {
      const Phase phase = write_for(100ms);
      refusing += phase.refusing;
      written += phase.written;
    }
    EXPECT_TRUE(paused().is_serving());
    EXPECT_LT(refusing / steps, 0.01);
    return written / steps;
  }
  Process& paused() { return *trial->cluster.machines[kPaused].process; }
  std::uint64_t snapshots() { return paused().peer().counters().snapshot_catchups; }

  std::optional<SteadyWriter> writer;
};

TEST_F(PausedBehindANarrowLink, WithNoPauseALongOverloadRefusesNoRead) {
  narrow(nodes(kVoters, kPaused), kQueueBytes);
  run(2, 1s);
  const Phase phase = run(2, 10s);
  EXPECT_EQ(phase.refusing, 0);
  EXPECT_GT(phase.written, 0.9);
}

TEST_F(PausedBehindANarrowLink, ItCatchesUpWhileAnOverloadLasts) {
  pause_under(2, 2s);
  const std::uint64_t before = snapshots();
  EXPECT_GT(expect_it_serves_within(6s), 0.4);
  EXPECT_EQ(snapshots(), before);
  EXPECT_GT(write_for(1s).written, 0.85);
}

TEST_F(PausedBehindANarrowLink, ItCatchesUpAsSoonBehindAShallowQueue) {
  pause_under(2, 2s, 30'000);
  write_for(6s);
  // It does after most pauses, so one would show the bug only by chance.
  for (int pauses = 1; pauses < 16 && paused().is_serving(); pauses++) {
    paused().pause_until(world.now() + 2s);
    write_for(2s + 6s);
  }
  expect_open_bug("K310", [&] { EXPECT_TRUE(paused().is_serving()); });
}

TEST_F(PausedBehindANarrowLink, ItNeedsNoSnapshotThoughItMissedMoreThanItsRingHolds) {
  pause_under(2, 5s);
  const std::uint64_t before = snapshots();
  EXPECT_GT(expect_it_serves_within(14s), 0.33);
  EXPECT_EQ(snapshots(), before);
}

TEST_F(PausedBehindANarrowLink, ItSlowsNobodyIfTheLinkHasRoom) {
  pause_under(0.4, 2s);
  EXPECT_GT(expect_it_serves_within(3s), 0.39);
}

TEST_F(PausedBehindANarrowLink, OneWhoseLinkIsUnderHalfAsFastSlowsNobody) {
  pause_under(2, 2s);
  trial->cluster.network.narrow(kPaused, 0.4 * kLink, kQueueBytes);
  EXPECT_GT(write_for(5s).written, 0.9);
}

// All four need snapshots, while writers offer five times what their links carry.
class CrowdBehindNarrowLinks : public PausedBehindANarrowLink {
 protected:
  void overload() {
    narrow(nodes(kVoters, kPaused + 1), kQueueBytes);
    writer.emplace(trial->cluster, SteadyWriter::Load{5 * kLink, kValueBytes, 200us});
  }
  void expect_all_serve_within(Duration limit) {
    for (Duration waited{}; waited < limit && writer->write_for(1s, watched) > 0;) waited += 1s;
    const double before = writer->written();
    EXPECT_LT(writer->write_for(1s, watched), 0.01);
    EXPECT_GT(writer->written() - before, 0.85 * kLink);
  }
};

TEST_F(CrowdBehindNarrowLinks, ServesAgainAfterARestart) {
  overload();
  for (NodeId node = kVoters; node <= kPaused; node++) trial->cluster.kill(trial->cluster.machines[node], 1s);
  writer->write_for(1100ms, nodes(0, kVoters));
  expect_all_serve_within(30s);
}

// The two that run on are few, so the writers overrun them meanwhile.
TEST_F(CrowdBehindNarrowLinks, ServesAgainAfterTwoOfThemWerePaused) {
  overload();
  write_for(2s);
  for (NodeId node = kPaused - 1; node <= kPaused; node++)
    trial->cluster.machines[node].process->pause_until(world.now() + 2s);
  write_for(2s);
  expect_all_serve_within(40s);
}

// Three of the four are paused, so they are repaired by broadcast.
class ThreePausedBehindNarrowLinks : public PausedBehindANarrowLink {
 protected:
  struct Return {
    Duration length;
    double written;   // As a share of a link.
    double refusing;  // By the one that ran on.
  };
  Return pause_three_under(double load) {
    narrow(nodes(kVoters, kPaused + 1), kQueueBytes);
    writer.emplace(trial->cluster, SteadyWriter::Load{load * kLink, kValueBytes, 200us});
    write_for(1s);
    for (NodeId node = kVoters + 1; node <= kPaused; node++)
      trial->cluster.machines[node].process->pause_until(world.now() + 2s);
    write_for(2s);
    const double before = writer->written();
    double refusing = 0;
    int steps = 0;
    do {
      refusing += writer->write_for(100ms, nodes(kVoters, kVoters + 1));
    } while (++steps < 200 && !paused().is_serving());
    EXPECT_TRUE(paused().is_serving());
    return {steps * 100ms, (writer->written() - before) / to_seconds(steps * 100ms) / kLink,
            refusing / steps};
  }
};

TEST_F(ThreePausedBehindNarrowLinks, SlowNobodyIfTheLinksHaveRoom) {
  const Return back = pause_three_under(0.5);
  EXPECT_GT(back.written, 0.49);
  EXPECT_LT(back.refusing, 0.01);
}

TEST_F(ThreePausedBehindNarrowLinks, NorIfTheLinksHaveLittleRoom) {
  const Return back = pause_three_under(0.8);
  expect_open_bug("K995", [&] { EXPECT_GT(back.written, 0.78); });
}

TEST_F(ThreePausedBehindNarrowLinks, ReturnFromAnOverloadAsSoonAsOneDoes) {
  const Return back = pause_three_under(2);
  EXPECT_LT(back.length, 6s);
}

// Two of six have links under half as fast as the others', so they miss the same frames.
class TwoBehindSlowerLinks : public PausedBehindANarrowLink {
 protected:
  static constexpr NodeId kFirstSlow = kVoters + 4;

  TwoBehindSlowerLinks() { scenario.nodes = kFirstSlow + 2; }

  void overload() {
    narrow(nodes(kVoters, kFirstSlow), kQueueBytes);
    for (NodeId node = kFirstSlow; node < scenario.nodes; node++)
      trial->cluster.network.narrow(node, 0.4 * kLink, kQueueBytes);
    writer.emplace(trial->cluster, SteadyWriter::Load{2 * kLink, kValueBytes, 200us});
    write_for(1s);
  }
  void expect_nobody_is_slowed() {
    const Phase phase = write_for(12s);
    EXPECT_GT(phase.written, 0.8);
    EXPECT_LT(phase.refusing, 0.01);
  }
};

TEST_F(TwoBehindSlowerLinks, SlowNobody) {
  overload();
  expect_nobody_is_slowed();
}

TEST_F(TwoBehindSlowerLinks, SlowNobodyAfterTheyRestart) {
  overload();
  for (NodeId node = kFirstSlow; node < scenario.nodes; node++)
    trial->cluster.kill(trial->cluster.machines[node], 10ms);
  expect_nobody_is_slowed();
}

class PausedWithASmallRing : public PausedBehindANarrowLink {
 protected:
  PausedWithASmallRing() {
    scenario.ring_bytes = 4 << 20;
    scenario.retain_log = 32 << 20;
  }
};

// Each frame that its ring cannot keep crosses the link twice, which leaves a transfer of the log no gain.
TEST_F(PausedWithASmallRing, ItCatchesUpAndSlowsNobodyWhileWritesTakeHalfOfItsLink) {
  pause_under(0.49, 3s);
  EXPECT_GT(expect_it_serves_within(4s), 0.48);
}

class CrowdWithSmallRings : public PausedWithASmallRing {
 protected:
  CrowdWithSmallRings() { scenario.doubled = nodes(0, 1); }
};

// Transfers would be far worse where replicas share a link.
TEST_F(CrowdWithSmallRings, IsRepairedBeforeThePrimaryForgetsWhatItLacks) {
  narrow(nodes(kVoters, kPaused + 1), kQueueBytes);
  run(2, 500ms);
  run(0.1, 4s);
  writer.emplace(trial->cluster, SteadyWriter::Load{0.65 * kLink, kValueBytes, 200us});
  const replication::Counters before = paused().peer().counters();
  for (NodeId node = kVoters; node <= kPaused; node++)
    trial->cluster.machines[node].process->pause_until(world.now() + 1s);
  write_for(1s);
  for (int steps = 0; steps < 100 && !paused().is_serving(); steps++) write_for(100ms);
  EXPECT_TRUE(paused().is_serving());
  EXPECT_EQ(snapshots(), before.snapshot_catchups);
  EXPECT_EQ(paused().peer().counters().log_catchups, before.log_catchups);
}

TEST_F(PausedWithASmallRing, OneWhoseTransfersBringNothingSoonStopsSlowingWriters) {
  pause_under(2, 2s);
  const auto stall = [&] {
    for (const log::Transfer kind : {log::Transfer::log, log::Transfer::snapshot}) {
      if (Fetch* fetch = paused().transfer(kind)) fetch->stall_until(Instant::max());
    }
  };
  world.on_moment = [&](Event, NodeId node) {
    if (node == kPaused) world.after(0s, stall);
  };
  write_for(7s);
  const double written = write_for(8s).written;
  world.on_moment = nullptr;
  EXPECT_FALSE(paused().is_serving());
  EXPECT_GT(written, 0.8);
}

}  // namespace
}  // namespace tidecast::sim
