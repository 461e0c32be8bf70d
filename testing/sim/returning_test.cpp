// What plain replicas cost the writers while they catch up after a pause.
#include <gtest/gtest.h>

#include "sim/steady_writer.hpp"
#include "sim/test_seed.hpp"

namespace tidecast::sim {
namespace {

constexpr NodeId kNodes = 17;
constexpr double kRate = 50e6;  // Bytes a second. A node at full speed applies four times that.
constexpr std::uint32_t kValueBytes = 1000;

// The parameter is the number of replicas that are paused: one, the smallest crowd, or all.
class Returning : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "it has one thread, and would take minutes";
#endif
    trial.emplace(world, scenario);
    trial->start_quietly();
    trial->run_for(10ms);
    writer.emplace(trial->cluster, SteadyWriter::Load{kRate, kValueBytes, 20us});
  }

  // The writers offer about that share of what a plain replica can apply.
  void load_replicas(double share) {
    for (NodeId node = kVoters; node < kNodes; node++) process(node).set_slowdown(4 * share);
    writer->write_for(100ms);
  }
  void pause_for(Duration length) {
    for (NodeId node = first_paused; node < kNodes; node++) process(node).pause_until(world.now() + length);
    writer->write_for(length + 1ms);
  }
  // Returns the most bytes by which the log fell behind `rate` until they served again.
  double shortfall_while_they_return(double rate) {
    const fault::NodeSet paused = fault::everyone() << first_paused;
    const Instant began = world.now();
    const double before = written();
    double most = 0;
    while (writer->write_for(1ms, paused) > 0 && world.now() < began + 3s) {
      most = std::max(most, rate * to_seconds(world.now() - began) - (written() - before));
      for (NodeId node = 0; node < first_paused; node++) refusals_of_others += !process(node).is_serving();
    }
    EXPECT_LT(world.now(), began + 3s);
    return most;
  }
  void expect_no_cost_after(Duration pause) {
    pause_for(pause);
    EXPECT_LT(shortfall_while_they_return(kRate) / kRate, to_seconds(2ms));
    EXPECT_EQ(refusals_of_others, 0);
  }

  double written() {
    return kValueBytes * static_cast<double>(process(0).peer().log().applied().sequence.value);
  }
  Process& process(NodeId node) { return *trial->cluster.machines[node].process; }

  const NodeId first_paused = static_cast<NodeId>(kNodes - GetParam());
  World world{test_seed()};
  const Scenario scenario{.nodes = kNodes,
                          .mtu = 9000,
                          .ring_bytes = 4 << 20,
                          .receive_frames = 256,
                          .frame_cost = 200ns,
                          .apply_cost = 5us,
                          .transfer_step = 20us,
                          .checkpoint_after = SIZE_MAX,
                          .retain_log = 64 << 20,
                          .send_gap = 5ms};
  std::optional<Trial> trial;
  std::optional<SteadyWriter> writer;
  int refusals_of_others = 0;
};
INSTANTIATE_TEST_SUITE_P(Paused, Returning, testing::Values(1, 3, kNodes - kVoters));

TEST_P(Returning, TheyDelayNoWriteAfterAShortPauseUnderAHighLoad) {
  load_replicas(0.8);
  expect_no_cost_after(20ms);
}

TEST_P(Returning, NorAfterAPauseThatOverrunsTheirReceiveRings) {
  load_replicas(0.8);
  expect_no_cost_after(60ms);
}

TEST_P(Returning, NorAfterMissingMoreThanThePrimaryHolds) {
  load_replicas(0.7);
  expect_no_cost_after(110ms);
}

TEST_P(Returning, TheyFetchTheLogSideBySideWhileLinksHaveRoom) {
  load_replicas(0.3);
  pause_for(70ms);
  shortfall_while_they_return(kRate);
  for (NodeId node = first_paused; node < kNodes; node++)
    EXPECT_EQ(process(node).peer().counters().log_catchups, 1U) << node;
  EXPECT_LT(process(0).peer().counters().frames_retransmitted, 20U * GetParam());
}

}  // namespace
}  // namespace tidecast::sim
