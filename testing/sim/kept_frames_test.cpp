// A node that is far behind keeps the live frames, so that only what it missed is sent again.
#include "sim/steady_writer.hpp"
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

constexpr std::size_t kWindow = 64 * 1024;
constexpr std::size_t kMostInATurn = 256 * 1024;  // Of a transfer.

class KeptFrames : public Directed, public testing::WithParamInterface<NodeId> {
 protected:
  void SetUp() override {
    scenario.nodes = kVoters + 1;
    scenario.ring_bytes = kWindow;
    scenario.history_bytes = 64 * kWindow;
    scenario.receive_frames = 16;
    scenario.checkpoint_after = SIZE_MAX;
    scenario.timers.transfer_idle = scenario.timers.sync_overdue = 1s;
    start();
    trial->stop_writing();
    writer.emplace(cluster(), SteadyWriter::Load{20e6, 1000, 50us});
  }

  void write_until(const std::function<bool()>& holds) {
    for (const Instant limit = world.now() + 1s; !holds(); writer->write_for(50us)) {
      require(world.now() < limit, "the scenario goes on");
      if (const Fetch* transfer = fetch()) furthest = std::max(furthest, transfer->fetched().position);
    }
  }
  void write(std::size_t bytes) {
    write_until([this, goal = end() + bytes] { return end() >= goal; });
  }
  // Returns where the gap ends, with its transfer begun and held up.
  Position miss(std::size_t bytes) {
    process(behind).pause_until(world.now() + kForEver);
    write(bytes);
    process(behind).pause_until(world.now());
    const Position woke_at = end();
    write_until([&] { return fetch() != nullptr; });
    fetch()->stall_until(world.now() + kForEver);
    return woke_at;
  }
  void finish() {
    if (fetch()) fetch()->stall_until(world.now());
    write_until([&] { return process(behind).is_serving(); });
    EXPECT_EQ(count(Event::snapshot_fetch), 0U);
  }

  Position end() { return log(0).end().position; }
  Fetch* fetch() { return process(behind).transfer(log::Transfer::log); }

  const NodeId behind = GetParam();
  std::optional<SteadyWriter> writer;
  Position furthest;  // That a transfer has brought.
};

INSTANTIATE_TEST_SUITE_P(StandbyAndReplica, KeptFrames, testing::Values(3, kVoters));

TEST_P(KeptFrames, OnlyWhatWasMissedIsFetched) {
  const Position woke_at = miss(8 * kWindow);
  write(16 * kWindow);
  finish();
  EXPECT_EQ(count(Event::log_fetch), 1U);
  EXPECT_LT(furthest, woke_at + kMostInATurn);
}

TEST_P(KeptFrames, ASecondGapGetsATransferOfItsOwn) {
  const Position woke_at = miss(8 * kWindow);
  write(16 * kWindow);
  const Position second_gap = end();
  process(behind).pause_until(world.now() + kForEver);
  write(4 * kWindow);
  process(behind).pause_until(world.now());
  fetch()->stall_until(world.now());
  std::optional<Position> second_start;
  world.on_moment = [&](Event event, NodeId) {
    if (event == Event::log_fetch) second_start = log(behind).end().position;
  };
  write_until([&] { return second_start.has_value(); });
  world.on_moment = nullptr;
  EXPECT_GT(second_start.value_or(Position{}) + kWindow, second_gap);
  EXPECT_GT(second_gap, woke_at + kMostInATurn + kWindow);
  finish();
}

TEST_P(KeptFrames, FramesBeyondTheRingOverwriteNothing) {
  miss(4 * kWindow);
  const Position ring_end = log(behind).reach().to;
  write_until([&] { return end() > ring_end + kWindow / 2; });
  if (fetch()) fetch()->stall_until(world.now());
  write_until([&] { return process(behind).is_serving(); });
  EXPECT_EQ(process(behind).peer().counters().hash_mismatches, 0U);
}

// The primary's last frames reach only the node that is behind, and the next primary writes others there.
TEST_P(KeptFrames, ThoseOfALostPrimaryAreNotApplied) {
  miss(8 * kWindow);
  write(4 * kWindow);
  impose(fault::Rule{.from = nodes({0}), .to = ~nodes({behind}), .drop = 1});
  write(4000);
  const Position lost_end = end();
  kill(0);
  run_until([&] { return log(behind).applied().epoch == Epoch{2}; });
  EXPECT_LT(log(behind).applied().history.entries().back().position, lost_end);
  EXPECT_EQ(count(Event::snapshot_fetch), 0U);
  run_until([&] { return process(behind).is_serving(); });
  EXPECT_EQ(process(behind).table().hash(), process(1).table().hash());
}

}  // namespace
}  // namespace tidecast::sim
