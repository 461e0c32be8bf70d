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
    trial->await_answers();
    trial->await_nodes();
    trial->stop_writing();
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

  World world{test_seed()};
  const Scenario scenario{.nodes = kNodes,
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

TEST_F(NarrowLinks, AnOverloadOfWritesLargerThanTheQueueSlowsWritersAndNotReaders) {
  constexpr std::uint32_t kLarge = 100'000;
  narrow(nodes(kVoters, kNodes), 30'000);
  run(0.3, 500ms, kLarge);
  run(1.5, 1s, kLarge);
  const Phase phase = run(1.5, 1s, kLarge);
  expect_open_bug("K268", [&] { EXPECT_LT(phase.refusing, 0.02); });
}

TEST_F(NarrowLinks, LossAtOthersDoesNotFillAHealthyLink) {
  narrow(nodes(kVoters, kVoters + 2), 1'000'000);
  trial->cluster.network.impose(fault::Rule{.to = nodes(kVoters + 2, kNodes), .drop = 0.1}, 1h);
  EXPECT_LT(run(0.48, 1s).refusing, 0.01);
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

}  // namespace
}  // namespace tidecast::sim
