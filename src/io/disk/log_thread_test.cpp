#include <deque>

#include "base/test_open_bug.hpp"
#include "disk/test_power_cuts.hpp"
#include "snapshot/writer.hpp"

namespace tidecast::disk::test {
namespace {

class PauseTest : public testing::Test {
 protected:
  PauseTest() {
    log.open(Epoch{1});
    log.write(3, 100);
  }
  void TearDown() override { set_hook({}); }

  // The table runs on, and the ring is reused.
  void pause_and_go_on(Voter& voter) {
    voter.disk.pause();
    log.write(3, 100);
    const Bytes records = log.range(voter.end, log.end().position);
    std::ranges::fill(voter.ring.range({}, voter.end), std::byte{0xff});
    std::ranges::copy(records, voter.ring.range(voter.end, log.end().position).begin());
    voter.end = log.end().position;
    voter.apply();
    voter.await_command();
  }

  void resume(Voter& voter) {
    voter.until([&] { return voter.progress.resumable == voter.end; });
    voter.disk.resume();
    voter.await_command();
    log.write(1, 100);
    voter.acknowledge(log);
  }

  // Until `stalls` is false, the log's thread waits in its next call. Other threads go on.
  void stall_log_thread() {
    stalls = true;
    set_hook([this](const Call&) {
      std::array<char, 16> name{};
      pthread_getname_np(pthread_self(), name.data(), name.size());
      if (std::string_view(name.data()) != "log") return 0;
      calls_mutex.unlock();
      stalls.wait(true);
      calls_mutex.lock();
      return 0;
    });
  }
  void release_log_thread() {
    stalls = false;
    stalls.notify_all();
  }

  void cut(Voter& voter, const log::Point& kept) {
    log.cut(kept);
    voter.disk.truncate(voter.end = kept.position);
  }

  // Returns the end of its log.
  Position expect_prefix(const fs::path& image) const {
    Voter voter({.folder = image, .checkpoint_after = kNever});
    voter.apply();
    EXPECT_EQ(voter.table.hash(), log.hash_at(voter.end)) << image;
    return voter.end;
  }

  Scratch scratch;
  const Options options{.folder = scratch / "voter", .checkpoint_after = kNever};
  Log log{1};
  std::atomic<bool> stalls{false};
};

TEST_F(PauseTest, APowerCutAtAnyStepKeepsWhatWasSynced) {
  PowerCuts cuts(options.folder, 1);
  std::vector<fs::path> images;
  const Position synced = log.end().position;
  {
    Voter voter(options);
    voter.acknowledge(log);
    set_hook([&](const Call& call) {
      cuts.note(call);
      return 0;
    });
    wal::sync_folder(options.folder);
    set_hook([&](const Call& call) {
      if (call.kind != Call::Kind::write)
        cuts.copy(images.emplace_back(scratch / std::to_string(images.size())));
      cuts.note(call);
      return 0;
    });
    pause_and_go_on(voter);
    resume(voter);
  }
  set_hook({});
  EXPECT_GT(images.size(), 4);
  for (const fs::path& image : images) EXPECT_GE(expect_prefix(image), synced);
  EXPECT_EQ(expect_prefix(options.folder), log.end().position);
}

TEST_F(PauseTest, ItResumesThoughClientsHoldEverySnapshotThatTheyMay) {
  Voter voter(options);
  std::deque<snapshot::SnapshotWriter> stalled;
  while (stalled.size() < snapshot::Feed::kMostTaps) stalled.emplace_back(voter.feed, Position{});
  voter.acknowledge(log);
  pause_and_go_on(voter);
  const Instant limit = Clock::now() + 20s;
  voter.until([&] { return voter.progress.resumable == voter.end || Clock::now() > limit; });
  EXPECT_EQ(voter.progress.resumable, voter.end);
}

TEST_F(PauseTest, ItsCheckpointStaysSmallThoughWritesOutrunTheDisk) {
  Voter voter(Options{.folder = options.folder, .checkpoint_after = 1 << 20, .retain_log = 0});
  for (int record = 0; record < 10; ++record) {
    log.write(4, 250'000);
    voter.sync(log);
    voter.apply();
  }
  Log later(2);
  later.write(4, 250'000);
  // For each 512 KiB that the checkpoint writes, a megabyte of records is applied.
  std::atomic<std::uint64_t> writes{0}, answered{0}, largest{0};
  set_hook([&](const Call& call) {
    if (call.kind != Call::Kind::write || call.size < 512 * 1024) return 0;
    largest = std::max(largest.load(), call.offset + call.size);
    for (writes += call.size / (512 * 1024); answered < writes && answered <= 40;) std::this_thread::yield();
    return 0;
  });
  voter.disk.pause();
  voter.until([&] {
    for (; answered < writes; ++answered) voter.feed.on_applied(later.range({}, later.end().position));
    return answered > 40 || voter.progress.resumable > Position{};
  });
  set_hook({});
  EXPECT_GT(answered, 40);
  EXPECT_LE(largest, 10 << 20);
  voter.until([&] { return voter.progress.resumable == voter.end; });
}

class PauseUnderWrites : public PauseTest {
 protected:
  // Whether the log can resume before the disk has written 40 MB, while writes come at that share of its
  // rate.
  bool ends_under(std::uint64_t percent) {
    Voter voter(Options{.folder = options.folder, .checkpoint_after = 1 << 20, .retain_log = 0});
    log.keys = keys;
    for (int record = 0; record < records; ++record) {
      log.write(8, 100'000);
      voter.sync(log);
      voter.apply();
    }
    if (tells_table_bytes) voter.disk.set_table_bytes(voter.table.used());
    Log later(2);
    later.write(1, 50'000);
    constexpr std::uint64_t kMost = 40'000'000;
    std::atomic<std::uint64_t> written{0}, answered{0};
    set_hook([&](const Call& call) {
      if (call.kind != Call::Kind::write || call.size < 512 * 1024) return 0;
      for (written += call.size; answered < written && answered < kMost;) std::this_thread::yield();
      return 0;
    });
    voter.disk.pause();
    std::uint64_t applied = 0;
    voter.until([&] {
      const std::uint64_t so_far = written;
      for (; applied < so_far * percent / 100; applied += later.end().position.value)
        voter.feed.on_applied(later.range({}, later.end().position));
      answered = so_far;
      return so_far >= kMost || voter.progress.resumable > Position{};
    });
    set_hook({});
    return answered < kMost;
  }

  // The table holds 8 MB.
  int records = 10;
  std::size_t keys = 10'000;
  bool tells_table_bytes = false;
};

TEST_F(PauseUnderWrites, ItEndsOnADiskThatIsOverTwiceAsFast) { EXPECT_TRUE(ends_under(40)); }

// As after a purge, the folder holds far more than a table of this size needs.
TEST_F(PauseUnderWrites, ItEndsOnSuchADiskThoughTheFolderIsOverItsSize) {
  records = 75;
  keys = 140;
  tells_table_bytes = true;
  EXPECT_TRUE(ends_under(45));
}

TEST_F(PauseUnderWrites, ItEndsOnADiskThatIsALittleFaster) {
  const bool has_ended = ends_under(90);
  expect_open_bug("K87", [&] { EXPECT_TRUE(has_ended); });
}

TEST_F(PauseTest, AFolderThatIsRemovedMeanwhileIsMadeAgain) {
  {
    Voter voter(options);
    voter.acknowledge(log);
    pause_and_go_on(voter);
    fs::rename(options.folder, scratch / "gone");
    voter.until([&] { return voter.progress.is_lost; });
    voter.until([&] {
      voter.disk.remake(voter.applied, voter.end);
      return voter.progress.resumable == voter.end;
    });
    resume(voter);
    EXPECT_FALSE(voter.progress.is_lost);
  }
  EXPECT_EQ(expect_prefix(options.folder), log.end().position);
}

TEST_F(PauseTest, TheRingMayChangeAsSoonAsItIsTruncated) {
  {
    Voter voter(options);
    for (std::uint64_t epoch = 2; epoch < 100; ++epoch) {
      voter.acknowledge(log);
      const log::Point kept = log.end();
      log.write(8, 100'000);
      voter.submit(log);
      std::this_thread::sleep_for(epoch * 2us);
      voter.disk.truncate(kept.position);
      std::ranges::fill(voter.ring.range(kept.position, voter.end), std::byte{0xff});
      voter.end = kept.position;
      log.cut(kept);
      log.open(Epoch{epoch});
      voter.submit(log);
      voter.await_command();
    }
    voter.acknowledge(log);
  }
  EXPECT_EQ(expect_prefix(options.folder), log.end().position);
}

TEST_F(PauseTest, WhatIsKeptBetweenTwoTruncationsIsWritten) {
  Voter voter(options);
  voter.acknowledge(log);
  const log::Point first = log.end();
  stall_log_thread();
  voter.disk.save({Epoch{2}});
  log.write(1, 100);
  voter.submit(log);
  cut(voter, first);
  log.open(Epoch{2});
  const log::Point second = log.end();
  log.write(1, 100);
  voter.submit(log);
  cut(voter, second);
  release_log_thread();
  const Instant limit = Clock::now() + 20s;
  voter.until([&] { return voter.progress.synced == second.position || Clock::now() > limit; });
  EXPECT_EQ(voter.progress.synced, second.position);
}

TEST_F(PauseTest, NoCheckpointReliesOnRecordsThatAreAboutToBeCut) {
  {
    Voter voter(options);
    voter.acknowledge(log);
    const log::Point kept = log.end();
    log.write(8, 1000);
    voter.sync(log);
    fs::rename(options.folder, scratch / "gone");
    voter.until([&] { return voter.progress.is_lost; });
    // The feed is not polled, so the new folder's checkpoint has yet to start.
    for (voter.disk.save({Epoch{1}}); voter.disk.progress().commands_done == 0; std::this_thread::yield())
      voter.disk.remake(voter.applied, voter.end);

    stall_log_thread();
    voter.disk.save({Epoch{2}});
    cut(voter, kept);
    log.open(Epoch{2});
    log.write(1, 100);
    voter.submit(log);
    voter.apply();
    const Instant limit = Clock::now() + 300ms;
    voter.until([&] { return Clock::now() > limit; });
    EXPECT_FALSE(fs::exists(options.folder / "checkpoint"));
    release_log_thread();
    voter.until([&] { return !voter.progress.is_lost && voter.progress.synced == voter.end; });
  }
  EXPECT_EQ(expect_prefix(options.folder), log.end().position);
}

}  // namespace
}  // namespace tidecast::disk::test
