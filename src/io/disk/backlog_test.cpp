// A log whose syncs are slow writes its backlog with one.
#include "disk/test_power_cuts.hpp"
#include "wal/last_batch.hpp"

namespace tidecast::disk::test {
namespace {

constexpr std::size_t kRingBytes = 16 << 20;

class BacklogTest : public testing::Test {
 protected:
  void TearDown() override { set_hook({}); }

  static void delay(Call::Kind kind, Duration time) {
    set_hook([=](const Call& call) {
      if (call.kind != kind ||
          !wal::segment_number(fs::read_symlink(fmt::format("/proc/self/fd/{}", call.fd))))
        return 0;
      std::this_thread::sleep_for(time);
      return 0;
    });
  }

  void open_with_a_slow_sync() {
    log.open(Epoch{1});
    delay(Call::Kind::sync, 1s);
    voter->sync(log);
    set_hook({});
  }

  // The promise names the end of the backlog that makes a segment grow, and not that of the next.
  void grow_with_slow_syncs() {
    open_with_a_slow_sync();
    for (int record = 0; record < 25; ++record) log.write(1, 100'000);
    delay(Call::Kind::sync, 1s);
    voter->sync(log);
    set_hook({});
    earlier_batches = batches().size();
  }

  // More than four batches, or four of a young log's segments.
  void add_backlog() {
    for (int record = 0; record < 90; ++record) log.write(1, 100'000);
  }

  std::vector<wal::BatchHeader> batches() const {
    std::vector<wal::BatchHeader> found;
    wal::SegmentReader reader(segment);
    while (const auto batch = reader.header_at(found.empty() ? wal::kBlock : found.back().next_offset()))
      found.push_back(*batch);
    return found;
  }

  // A start after a power cut, with that part of the log unwritten.
  Position end_without(std::uint64_t offset) {
    const fs::path image = scratch / "image";
    fs::remove_all(image);
    fs::create_directory(image);
    for (const fs::path& file : {segment, options.folder / "promise"}) fs::copy(file, image);
    tear_batch(image / segment.filename(), offset);
    Voter started({.folder = image, .checkpoint_after = kNever}, kRingBytes);
    const Position end = started.end;
    started.sync(log);
    EXPECT_TRUE(std::ranges::equal(started.read_log(Sequence{1}), log.range({}, log.end().position)));
    return end;
  }

  // From now on, notes the name of each file that the log's thread syncs. Syncs of `failing` fail.
  void watch_syncs(const std::string& failing = {}) {
    set_hook([=, this](const Call& call) {
      std::array<char, 16> thread{};
      pthread_getname_np(pthread_self(), thread.data(), thread.size());
      if (call.kind == Call::Kind::name || std::string_view(thread.data()) != "log") return 0;
      const std::string file = fs::read_symlink(fmt::format("/proc/self/fd/{}", call.fd)).filename();
      const bool is_sync = call.kind == Call::Kind::sync;
      if (is_sync && file == failing) return EIO;
      if (is_sync) synced.push_back(file);
      if (file == wal::kLastBatchFile) is_last_batch_synced = is_sync;
      return 0;
    });
  }

  // A power cut keeps `last-batch` only if its name and its last write were synced.
  void expect_damage_to_be_found_after_a_power_cut() {
    set_hook({});
    const std::vector<wal::BatchHeader> all = batches();
    ASSERT_GT(all.back().unsynced, wal::kMaxBatchBytes);
    const fs::path image = scratch / "image";
    fs::create_directory(image);
    for (const fs::path& file : {segment, options.folder / "promise"}) fs::copy(file, image);
    if (std::ranges::count(synced, "voter") > 0 && is_last_batch_synced)
      fs::copy(options.folder / wal::kLastBatchFile, image);
    tear_batch(image / segment.filename(), all.at(earlier_batches + 1).offset);
    EXPECT_THAT(error_of([&] { Voter({.folder = image}, kRingBytes); }), testing::HasSubstr("is damaged"));
  }

  std::vector<std::string> synced;
  bool is_last_batch_synced = false;
  std::size_t earlier_batches = 1;
  Scratch scratch;
  const Options options{.folder = scratch / "voter", .checkpoint_after = 256 << 20};
  const fs::path segment = wal::segment_path(options.folder, 1);
  Log log{1};
  std::optional<Voter> voter{std::in_place, options, kRingBytes};
};

TEST_F(BacklogTest, TakesOneSyncAndReadersFollowTheGrownSegment) {
  open_with_a_slow_sync();
  const auto cursor = voter->disk.read_from(Sequence{1});
  Buffer records;
  append(records, cursor->read(voter->end));
  add_backlog();
  voter->sync(log);
  EXPECT_EQ(voter->disk.statistics().syncs, 2);
  while (cursor->position() < voter->end) append(records, cursor->read(voter->end));
  EXPECT_TRUE(std::ranges::equal(records, log.range({}, voter->end)));
  // The folder is checked every 100 ms.
  voter->until([until = Clock::now() + 300ms] { return Clock::now() > until; });
  EXPECT_FALSE(voter->progress.is_lost);
}

TEST_F(BacklogTest, AnyOfItsBatchesMayBeTornUntilALaterHeaderCallsItSynced) {
  grow_with_slow_syncs();
  add_backlog();
  voter->sync(log);
  const wal::BatchHeader bad = batches().at(earlier_batches + 1);
  const std::array offsets{bad.offset, bad.next_offset() - 3 * wal::kBlock};
  for (const std::uint64_t offset : offsets) EXPECT_EQ(end_without(offset), bad.position);
  log.mark();
  voter->sync(log);
  for (const std::uint64_t offset : offsets)
    EXPECT_THAT(error_of([&] { end_without(offset); }), testing::HasSubstr("others follow it"));
}

TEST_F(BacklogTest, IsNotTakenForTornOnceItIsConfirmed) {
  grow_with_slow_syncs();
  watch_syncs();
  add_backlog();
  voter->sync(log);
  expect_damage_to_be_found_after_a_power_cut();
}

TEST_F(BacklogTest, IsNotTakenForTornOnceItHasMadeItsSegmentGrow) {
  open_with_a_slow_sync();
  add_backlog();
  voter->sync(log);
  expect_damage_to_be_found_after_a_power_cut();
}

TEST_F(BacklogTest, IsNotTakenForTornThoughAVoteFollowsIt) {
  grow_with_slow_syncs();
  watch_syncs();
  add_backlog();
  voter->sync(log);
  voter->save({.epoch = Epoch{2}});
  expect_damage_to_be_found_after_a_power_cut();
}

TEST_F(BacklogTest, IsNotTakenForTornThoughLastBatchWasRemoved) {
  grow_with_slow_syncs();
  fs::remove(options.folder / wal::kLastBatchFile);
  watch_syncs();
  add_backlog();
  voter->sync(log);
  expect_damage_to_be_found_after_a_power_cut();
}

TEST_F(BacklogTest, IsNotTakenForTornThoughLastBatchWasMovedAway) {
  grow_with_slow_syncs();
  fs::rename(options.folder / wal::kLastBatchFile, scratch / "moved");
  watch_syncs();
  add_backlog();
  voter->sync(log);
  expect_damage_to_be_found_after_a_power_cut();
}

TEST_F(BacklogTest, IsNotTakenForTornThoughLastBatchCannotBeSynced) {
  grow_with_slow_syncs();
  watch_syncs(wal::kLastBatchFile);
  add_backlog();
  voter->sync(log);
  expect_damage_to_be_found_after_a_power_cut();
}

TEST_F(BacklogTest, ASingleBatchTakesOneSync) {
  open_with_a_slow_sync();
  watch_syncs();
  log.write(1, 100'000);
  voter->sync(log);
  set_hook({});
  EXPECT_THAT(synced, testing::ElementsAre(segment.filename().string()));
}

TEST_F(BacklogTest, AGrownSegmentThatIsCutBackIsDamaged) {
  open_with_a_slow_sync();
  const std::uint64_t first_size = fs::file_size(segment);
  add_backlog();
  voter->sync(log);
  voter.reset();
  for (const std::uint64_t size : {fs::file_size(segment) - wal::kBlock, first_size}) {
    fs::resize_file(segment, size);
    EXPECT_THAT(error_of([&] { Voter(options, kRingBytes); }), testing::HasSubstr("is damaged"));
  }
}

TEST_F(BacklogTest, AGrownSegmentThatIsCutBackIsDamagedWithoutTheNoteOfItsLastBatchToo) {
  open_with_a_slow_sync();
  const std::uint64_t first_size = fs::file_size(segment);
  add_backlog();
  voter->sync(log);
  ASSERT_GT(fs::file_size(segment), first_size);
  const fs::path image = scratch / "image";
  fs::create_directory(image);
  for (const fs::path& file : {segment, options.folder / "promise"}) fs::copy(file, image);
  fs::resize_file(image / segment.filename(), first_size);
  EXPECT_THAT(error_of([&] { Voter({.folder = image}, kRingBytes); }), testing::HasSubstr("is damaged"));
}

TEST_F(BacklogTest, APromisePassesIt) {
  log.open(Epoch{1});
  voter->sync(log);
  add_backlog();
  delay(Call::Kind::write, 100ms);
  {
    const std::lock_guard holds_the_disk(calls_mutex);
    voter->submit(log);
    voter->disk.save({.epoch = Epoch{2}});
  }
  voter->await_command();
  EXPECT_LT(voter->progress.synced, voter->end);
}

}  // namespace
}  // namespace tidecast::disk::test
