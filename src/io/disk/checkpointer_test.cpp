#include "base/start_thread.hpp"
#include "disk/pace.hpp"
#include "disk/test_voter.hpp"

namespace tidecast::disk::test {
namespace {

class CheckpointerTest : public testing::Test {
 protected:
  CheckpointerTest() { log.open(Epoch{1}); }

  // Up to `most` bytes of log, and no more once `done` holds.
  template <class Predicate>
  bool write_until(Voter& voter, std::uint64_t most, Predicate done) {
    while (!done() && voter.end.value < most) {
      log.write(4, 20'000);
      voter.acknowledge(log);
    }
    return done();
  }

  Scratch scratch;
  const Options options{.folder = scratch / "voter", .checkpoint_after = 64 << 10, .retain_log = 0};
  Log log{1};
};

TEST_F(CheckpointerTest, GoesOnAfterASnapshotThatWasSavedAndNeverInstalled) {
  Voter voter(options);
  voter.acknowledge(log);
  voter.disk.receive_snapshot([&](const Sink& sink) { log.write_snapshot(sink); });
  voter.feed.abort();
  voter.disk.reload(voter.table, voter.applied.position);
  EXPECT_FALSE(fs::exists(options.folder / "checkpoint-1.tmp"));
  EXPECT_TRUE(write_until(voter, 200 << 20, [&] { return voter.disk.statistics().checkpoints > 0; }));
}

TEST_F(CheckpointerTest, TellsTheProtocolWhileOneIsUnderWay) {
  Voter voter(options);
  EXPECT_FALSE(voter.disk.progress().is_checkpointing);
  EXPECT_TRUE(write_until(voter, 200 << 20, [&] { return voter.disk.progress().is_checkpointing; }));
  voter.until([&] { return !voter.disk.progress().is_checkpointing; });
}

TEST_F(CheckpointerTest, ALogThatOutgrowsItsBoundIsReportedUntilItIsTrimmed) {
  Voter voter(options);
  const auto is_too_long = [&] { return voter.disk.statistics().is_log_too_long(); };
  EXPECT_FALSE(write_until(voter, 24 << 20, is_too_long));
  while (!is_too_long() && voter.end.value < 100 << 20) {
    log.write(4, 200'000);
    voter.sync(log);  // No checkpoint counts before its end is acknowledged.
    voter.apply();
  }
  ASSERT_TRUE(is_too_long());
  voter.acknowledge(log);
  voter.until([&] { return !is_too_long(); });
}

// A rest that was not due would last for minutes or hours, so it is ended.
class Resting : public testing::Test {
 protected:
  static constexpr std::uint64_t kLead = 1000, kHugeStep = 1ULL << 30, kSteps = 1000;

  ~Resting() override { EXPECT_FALSE(late.stop_requested()); }
  void step(std::uint64_t bytes) { pace.on_step(bytes, late.get_token()); }

  LogLimit limit{kLead};
  Pace pace{limit, kLead, Pace::Speed::quiet};
  std::stop_source late;
  const std::jthread watch{[this](const std::stop_token& stop) {
    if (sleep_unless_stopped(60s, stop)) late.request_stop();
  }};
};

TEST_F(Resting, AScanDoesNotRestWhileALogWithLittleRoomWaitsForIt) {
  pace.fit(kSteps * kHugeStep / 2, kSteps * kHugeStep);
  const std::jthread log([&](const std::stop_token& stop) {
    while (!stop.stop_requested())
      limit.is_reached() ? std::this_thread::yield() : limit.set_logged(limit.logged() + (1 << 20));
  });
  for (std::uint64_t steps = 0; steps < kSteps; ++steps) step(kHugeStep);
  EXPECT_GT(limit.logged(), kSteps * kHugeStep / 4);
  EXPECT_LT(limit.logged(), kSteps * kHugeStep / 2);
}

TEST_F(Resting, AScanKeepsItsQuietRateWhenTheRoomShrinks) {
  const Instant start = Clock::now();
  step(3'200'000);
  EXPECT_GT(Clock::now() - start, 50ms);
  pace.fit(0, kSteps * kHugeStep);
  step(100'000);
}

TEST_F(Resting, AScanThatIsHurriedDoesNotRest) {
  pace.hurry();
  step(kSteps * kHugeStep);
}

TEST(Pace, LetsTheLogGoOnlyIfTheScanWaitsForLong) {
  LogLimit limit(1000);
  Pace pace(limit, 1000, Pace::Speed::full);
  limit.set_logged(2000);
  pace.wait_for_feed();
  EXPECT_TRUE(limit.is_reached());
  for (int wait = 0; wait < 100; ++wait) pace.wait_for_feed();
  EXPECT_FALSE(limit.is_reached());
}

}  // namespace
}  // namespace tidecast::disk::test
