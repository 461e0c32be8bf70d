// A voter whose receive ring keeps overflowing, as while it starts beside a flood.
#include "sim/steady_writer.hpp"
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

// Each gap is small enough for repair by itself.
TEST_F(Directed, AVoterThatKeepsMissingMuchGetsItFromAStandby) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "it has one thread, and would take minutes";
#endif
  constexpr NodeId kStalling = 3;
  constexpr double kRate = 200e6;
  constexpr int kStalls = 20;
  constexpr Duration kStall = 7ms;
  scenario.timers = {};
  scenario.mtu = 9000;
  scenario.ring_bytes = 16 << 20;
  scenario.receive_frames = 32;
  scenario.transfer_step = 20us;
  scenario.checkpoint_after = SIZE_MAX;
  start();
  trial->stop_writing();
  SteadyWriter writer(cluster(), {kRate, 8000, 20us});
  for (int stall = 0; stall < kStalls; ++stall) {
    process(kStalling).pause_until(world.now() + kStall);
    writer.write_for(2 * kStall);
  }
  const double missed_frames = kStalls * to_seconds(kStall) * kRate / 9000;
  EXPECT_LT(process(0).peer().counters().frames_retransmitted, missed_frames / 2);
  EXPECT_GT(writer.written(), 0.95 * writer.due());
  EXPECT_TRUE(process(kStalling).is_serving());
}

}  // namespace
}  // namespace tidecast::sim
