#include "disk/checkpoint_file.hpp"
#include "disk/promise_file.hpp"
#include "disk/test_power_cuts.hpp"
#include "wal/last_batch.hpp"
#include "wal/slot.hpp"

namespace tidecast::disk::test {
namespace {

struct Loss {
  std::vector<std::string> prefixes;  // Of the files that are removed.
  bool is_applied = true;
  bool is_harmless = false;  // A start would have taken what is left.
};

class RemakeTest : public testing::TestWithParam<Loss> {
 protected:
  void TearDown() override { set_hook({}); }

  void remove_files() {
    for (const fs::path& file : fs::directory_iterator(folder)) {
      for (const std::string& prefix : GetParam().prefixes) {
        if (file.filename().string().starts_with(prefix)) fs::remove(file);
      }
    }
  }

  void cut_power_at_every_call() {
    set_hook([this](const Call& call) {
      if (call.kind != Call::Kind::write)
        cuts.copy(images.emplace_back(scratch / std::to_string(images.size())));
      cuts.note(call);
      return 0;
    });
  }

  Scratch scratch;
  const fs::path folder = scratch / "voter";
  PowerCuts cuts{folder, 1};
  std::vector<fs::path> images;
};

TEST_P(RemakeTest, APowerCutLeavesAFolderThatIsWholeOrRefusedOrOfNoCluster) {
  Log log{1};
  {
    Voter voter({.folder = folder, .checkpoint_after = kNever});
    voter.save({.epoch = Epoch{1}, .founded = true, .cluster = ClusterId{7}, .is_member = true});
    log.open(Epoch{1});
    log.write(3, 100);
    GetParam().is_applied ? voter.acknowledge(log) : voter.sync(log);
    voter.until([&] { return fs::exists(wal::segment_path(folder, 4)); });
    remove_files();
    voter.until([&] { return voter.progress.is_lost; });
    set_hook([this](const Call& call) {
      cuts.note(call);
      return 0;
    });
    wal::sync_folder(folder);
    cut_power_at_every_call();
    voter.until([&] {
      voter.disk.remake(voter.applied, voter.end);
      return !voter.progress.is_lost;
    });
  }
  set_hook({});
  images.push_back(folder);
  std::size_t whole = 0;
  for (const fs::path& image : images) {
    const std::string error = error_of([&] {
      Voter voter({.folder = image, .checkpoint_after = kNever});
      if (!voter.disk.recovered().promise.cluster) return;
      voter.apply();
      EXPECT_EQ(voter.table.hash(), log.hash_at(log.end().position)) << image;
      ++whole;
    });
    EXPECT_THAT(error,
                testing::AnyOf("no error", testing::HasSubstr("start this voter with an empty folder")));
  }
  EXPECT_GT(whole, 0);
  EXPECT_EQ(whole == images.size(), GetParam().is_harmless);
}

INSTANTIATE_TEST_SUITE_P(Losses, RemakeTest,
                         testing::Values(Loss{{""}}, Loss{{""}, false}, Loss{{"log"}}, Loss{{"log"}, false},
                                         Loss{{"promise", "log-000000000001"}},
                                         Loss{{"log-000000000002"}, true, true},
                                         Loss{{"log-000000000004"}, false, true}));

std::string bytes_in(const fs::path& file) {
  std::ostringstream bytes;
  bytes << std::ifstream(file, std::ios::binary).rdbuf();
  return bytes.str();
}

void overwrite(const fs::path& file, const std::string& bytes) {
  std::this_thread::sleep_for(20ms);  // A file's time may be as coarse as the kernel's tick.
  std::fstream(file, std::ios::in | std::ios::out | std::ios::binary) << bytes;
}

std::map<std::string, std::size_t> hashes_in(const fs::path& folder) {
  std::map<std::string, std::size_t> hashes;
  for (const fs::path& file : fs::directory_iterator(folder))
    hashes[file.filename()] = std::hash<std::string>()(bytes_in(file));
  return hashes;
}

class WatchTest : public testing::Test {
 protected:
  WatchTest() { log.open(Epoch{1}); }
  void TearDown() override {
    set_hook({});
    unreadable_file = 0;
  }

  void write(Voter& voter, int batches, std::size_t value_bytes = 100) {
    for (int batch = 0; batch < batches; ++batch) {
      log.write(2, value_bytes);
      voter.acknowledge(log);
    }
  }
  // False if it has not noticed in a long time.
  static bool notices(Voter& voter) {
    const Instant limit = Clock::now() + 20s;
    voter.until([&] { return voter.progress.is_lost || Clock::now() > limit; });
    return voter.progress.is_lost;
  }
  static void remake(Voter& voter) {
    voter.until([&] {
      voter.disk.remake(voter.applied, voter.end);
      return !voter.progress.is_lost && voter.disk.trouble().empty();
    });
  }
  // Whether one more write is reported as synced.
  bool syncs_a_write(Voter& voter, std::size_t value_bytes = 100) {
    log.write(1, value_bytes);
    voter.submit(log);
    voter.until([&] { return voter.progress.is_lost || voter.progress.synced == voter.end; });
    return !voter.progress.is_lost;
  }
  void expect_to_start() {
    Voter voter(options);
    ASSERT_EQ(voter.end, log.end().position);
    voter.apply();
    EXPECT_EQ(voter.table.hash(), log.hash_at(voter.end));
  }
  // Another voter's stopped folder, with its own segments 1 to 5 at least.
  fs::path other_folder() {
    Log other(2);
    other.open(Epoch{1});
    Voter voter({.folder = scratch / "other", .checkpoint_after = kNever});
    while (!fs::exists(wal::segment_path(scratch / "other", 8))) {
      other.write(2, 200'000);
      voter.acknowledge(other);
    }
    return scratch / "other";
  }
  fs::path segment(std::uint64_t number) const { return wal::segment_path(options.folder, number); }

  Scratch scratch;
  Options options{.folder = scratch / "voter", .checkpoint_after = kNever};
  const fs::path checkpoint = options.folder / "checkpoint";
  Log log{1};
  std::atomic<bool> was_refused{false};
};

TEST_F(WatchTest, AReaderOfALogThatWasGivenUpGetsNoRecordThatIsCutLater) {
  Voter voter(options);
  write(voter, 1);
  const log::Point kept = log.end();
  const auto cursor = voter.disk.read_from(kept.position);
  ASSERT_TRUE(syncs_a_write(voter));
  fs::remove(options.folder / "promise");
  ASSERT_TRUE(notices(voter));
  voter.disk.truncate(kept.position);
  EXPECT_THAT(error_of([&] { cursor->read(log.end().position); }), testing::HasSubstr("given up"));
}

TEST_F(WatchTest, AnEmptyFolderStillStartsIfItsVoterJoinsWhileItIsMadeAgain) {
  {
    Voter voter(options);
    fs::remove(options.folder / "promise");
    ASSERT_TRUE(notices(voter));
    // The feed is not polled, so the new folder's checkpoint never starts.
    voter.disk.save({.epoch = Epoch{1}, .founded = true, .cluster = ClusterId{7}, .is_member = true});
    for (; voter.disk.progress().commands_done == 0; std::this_thread::sleep_for(1ms))
      voter.disk.remake(voter.applied, voter.end);
  }
  for (int start = 0; start < 2; ++start) {
    const log::Promise promise = Voter(options).disk.recovered().promise;
    EXPECT_EQ(promise.epoch, Epoch{1});
    EXPECT_FALSE(promise.founded);
  }
}

TEST_F(WatchTest, AFolderThatLostItsOnlyCheckpointDoesNotPassForAnEmptyOne) {
  {
    Voter voter(options);
    voter.install(log);
    voter.save({.epoch = Epoch{1}, .founded = true, .cluster = ClusterId{7}, .is_member = true});
    fs::remove(checkpoint);
    ASSERT_TRUE(notices(voter));
    voter.disk.save({.epoch = Epoch{2}, .founded = true, .cluster = ClusterId{7}, .is_member = true});
    for (; voter.disk.progress().commands_done == voter.commands; std::this_thread::sleep_for(1ms))
      voter.disk.remake(voter.applied, voter.end);
  }
  EXPECT_THAT(error_of([&] { const Voter voter(options); }), testing::HasSubstr("its log is missing"));
}

TEST_F(WatchTest, AnEmptyFolderThatIsLostAgainJustAfterItsRemakeDoesNotPassForEmpty) {
  {
    Voter voter(options);
    fs::remove(options.folder / "promise");
    ASSERT_TRUE(notices(voter));
    voter.disk.save({.epoch = Epoch{1}, .founded = true, .cluster = ClusterId{7}, .is_member = true});
    voter.submit(log);
    voter.until([&] {
      voter.disk.remake(voter.applied, voter.end);
      return !voter.progress.is_lost;
    });
    fs::remove(checkpoint);  // Most likely before the folder is next looked at.
    ASSERT_TRUE(notices(voter));
    voter.disk.save({.epoch = Epoch{2}, .founded = true, .cluster = ClusterId{7}, .is_member = true});
    for (; voter.disk.progress().commands_done < 2; std::this_thread::sleep_for(1ms))
      voter.disk.remake(voter.applied, voter.end);
  }
  expect_to_start();  // That log reaches back to the empty state.
}

TEST_F(WatchTest, APromiseFromBeforeARemakeDoesNotPassForTheNewOne) {
  options.proofread_rest = 1h;
  const fs::path promise = options.folder / "promise";
  Voter voter(options);
  for (std::uint64_t epoch = 1; epoch < 10; ++epoch) voter.save({.epoch = Epoch{epoch}});
  write(voter, 1);
  const std::string earlier = bytes_in(promise);
  fs::remove(promise);
  ASSERT_TRUE(notices(voter));
  remake(voter);
  overwrite(promise, earlier);
  EXPECT_TRUE(notices(voter));
}

TEST_F(WatchTest, RotInTheNewerCopyOfThePromiseTakesBackNoVote) {
  options.proofread_rest = 10ms;
  const fs::path promise = options.folder / "promise";
  {
    Voter voter(options);
    write(voter, 1);
    voter.save({.epoch = Epoch{7}});
    const std::uint64_t newer =
        PromiseFile(promise, wal::File::Mode::read).saves() % 2 * wal::kSlotBytes + wal::kBlock;
    const auto written = fs::last_write_time(promise);
    flip_byte(promise, newer + 100);
    fs::last_write_time(promise, written);
    ASSERT_TRUE(notices(voter));
    remake(voter);
    EXPECT_EQ(PromiseFile(promise, wal::File::Mode::read).promise().epoch, Epoch{7});
  }
  expect_to_start();
}

TEST_F(WatchTest, CountsOutlastTheFiles) {
  Voter voter(options);
  write(voter, 10);
  fs::remove(options.folder / "promise");
  ASSERT_TRUE(notices(voter));
  EXPECT_EQ(voter.disk.statistics().syncs, 10);
  remake(voter);
  EXPECT_GE(voter.disk.statistics().syncs, 10);
}

TEST_F(WatchTest, NothingIsSyncedIntoASegmentWithoutAName) {
  Voter voter(options);
  write(voter, 1);
  fs::remove(segment(1));
  EXPECT_FALSE(syncs_a_write(voter));
}

TEST_F(WatchTest, NothingIsSyncedIntoASegmentThatWasCutThoughTheWriteWouldRestoreItsSize) {
  Voter voter(options);
  write(voter, 1);
  write(voter, 2, 250'000);
  fs::resize_file(segment(1), 0);
  EXPECT_FALSE(syncs_a_write(voter, 100'000));
}

TEST_F(WatchTest, ACheckpointThatIsReplacedByOneOfItsSizeIsMadeAgain) {
  {
    Voter voter(options);
    log.write(40, 100);
    voter.install(log);
    fs::copy_file(checkpoint, scratch / "earlier");
    write(voter, 1);
    voter.install(log);
    ASSERT_EQ(fs::file_size(checkpoint), fs::file_size(scratch / "earlier"));
    fs::rename(scratch / "earlier", checkpoint);
    ASSERT_TRUE(notices(voter));
    remake(voter);
  }
  expect_to_start();
}

TEST_F(WatchTest, AFullSegmentThatIsOverwrittenByAnEarlierCopyIsMadeAgain) {
  {
    Voter voter(options);
    write(voter, 1);
    const std::string earlier = bytes_in(segment(1));
    write(voter, 6, 250'000);
    overwrite(segment(1), earlier);
    ASSERT_TRUE(notices(voter));
    remake(voter);
  }
  expect_to_start();
}

TEST_F(WatchTest, TheSegmentInUseThatIsOverwrittenByAnEarlierCopyIsMadeAgain) {
  options.proofread_rest = 1h;
  {
    Voter voter(options);
    write(voter, 1);
    const std::string earlier = bytes_in(segment(1));
    // Until the voter has had a look between a write and the copy.
    for (const Instant limit = Clock::now() + 20s; Clock::now() < limit && syncs_a_write(voter);) {
      const Instant looked = Clock::now() + 250ms;
      voter.until([&] { return Clock::now() > looked; });
      overwrite(segment(1), earlier);
    }
    ASSERT_TRUE(voter.progress.is_lost);
    remake(voter);
  }
  expect_to_start();
}

TEST_F(WatchTest, AChangeOfTimesAloneCostsNothing) {
  Voter voter(options);
  voter.install(log);
  write(voter, 6, 250'000);
  for (const Instant enough = Clock::now() + 500ms; Clock::now() < enough;) {
    std::error_code gone;
    for (const fs::path& file : fs::directory_iterator(options.folder))
      fs::last_write_time(file, fs::file_time_type::clock::now(), gone);
    ASSERT_TRUE(syncs_a_write(voter, 250'000));
    log.commit();
    voter.apply();
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(voter.disk.trouble(), "");
}

TEST_F(WatchTest, APromiseCheckpointOrSpareThatIsOverwrittenInPlaceIsMadeAgain) {
  options.proofread_rest = 1h;
  const std::string others_spare = bytes_in(wal::segment_path(other_folder(), 4));
  for (const fs::path& file : {segment(4), options.folder / "promise", checkpoint}) {
    {
      Voter voter(options);
      log.write(40, 100);
      voter.install(log);
      write(voter, 1);
      voter.until([&] { return fs::exists(file); });
      const std::string earlier = wal::segment_number(file) ? others_spare : bytes_in(file);
      write(voter, 1);
      voter.save({.epoch = Epoch{1}});
      if (file == checkpoint) voter.install(log);
      ASSERT_EQ(fs::file_size(file), earlier.size());
      overwrite(file, earlier);
      ASSERT_TRUE(notices(voter)) << file;
      remake(voter);
    }
    expect_to_start();
  }
}

TEST_F(WatchTest, ACheckpointThatIsCutWhileItIsWrittenReplacesNothing) {
  options.checkpoint_after = 1;
  int writes = 0;
  {
    Voter voter(options);
    set_hook([&](const Call& call) {
      const fs::path file = fmt::format("/proc/self/fd/{}", call.fd);
      if (call.kind == Call::Kind::write && fs::read_symlink(file).filename() == "checkpoint.tmp" &&
          ++writes == 2)
        fs::resize_file(file, 0);
      return 0;
    });
    for (int record = 0; record < 10; ++record) log.write(1, 250'000);
    voter.acknowledge(log);
    voter.until([&] { return voter.disk.statistics().checkpoints > 0; });
  }
  ASSERT_GT(writes, 2);
  expect_to_start();
}

TEST_F(WatchTest, RotThatChangesNoTimeIsFoundAndMended) {
  options.proofread_rest = 10ms;
  for (const bool is_in_log : {false, true}) {
    {
      Voter voter(options);
      log.write(8, 1000);
      voter.install(log);
      write(voter, 3, 1000);
    }
    const auto label = read_checkpoint_label(wal::File(checkpoint, wal::File::Mode::read));
    const fs::path file = is_in_log ? segment(label.first_segment) : checkpoint;
    {
      // After the start has read it.
      set_hook([&, is_due = true](const Call&) mutable {
        if (std::exchange(is_due, false)) {
          const auto written = fs::last_write_time(file);
          flip_byte(file, 5000);
          fs::last_write_time(file, written);
        }
        return 0;
      });
      Voter voter(options);
      ASSERT_TRUE(notices(voter));
      voter.until([&] { return !voter.disk.trouble().empty(); });
      EXPECT_THAT(voter.disk.trouble(), testing::HasSubstr(file.string() + " is damaged"));
      remake(voter);
    }
    expect_to_start();
  }
}

TEST_F(WatchTest, OldSegmentsAreProofreadInTurnsAndHoldUpNothingThatAStartNeeds) {
  options.checkpoint_after = 64 * 1024;
  {
    Voter voter(options);
    // Each truncation begins a segment.
    for (int number = 1; number < 50; ++number) {
      write(voter, 1);
      const log::Point kept = log.end();
      ASSERT_TRUE(syncs_a_write(voter));
      log.cut(kept);
      voter.truncate(kept.position);
    }
    const std::uint64_t before = voter.disk.statistics().checkpoints;
    while (voter.disk.statistics().checkpoints < before + 2) write(voter, 1);
  }
  const auto first_found = [&](std::uint64_t in_record, std::optional<std::uint64_t> in_label) {
    const fs::path copy = scratch / std::to_string(in_record);
    fs::copy(options.folder, copy);
    flip_byte(wal::segment_path(copy, in_record), 2 * wal::kBlock + sizeof(wal::BatchHeader) + 8);
    Voter voter({.folder = copy, .checkpoint_after = kNever, .proofread_rest = 1500ms});
    if (in_label) {
      // Once it has been measured, only the proofreader opens it.
      voter.until([&] { return voter.disk.statistics().log_bytes < 30 * wal::kLeastSegmentBytes; });
      unreadable_byte = 0;
      unreadable_file = inode_of(wal::segment_path(copy, *in_label));
    }
    voter.until([&] { return !voter.disk.trouble().empty(); });
    unreadable_file = 0;
    return voter.disk.trouble();
  };
  EXPECT_THAT(first_found(40, 41), testing::HasSubstr(wal::segment_name(41)));
  EXPECT_THAT(first_found(17, {}), testing::HasSubstr(wal::segment_name(17)));
}

TEST_F(WatchTest, ABadSectorThatShowsAsAnOldSegmentIsMeasuredIsMended) {
  for (int start = 0; start < 2; ++start) {
    if (start > 0) end_segment(options.folder);
    Voter voter(options);
    write(voter, 1);
  }
  unreadable_byte = wal::kBlock;
  {
    Voter voter(options);
    unreadable_file = inode_of(segment(1));
    ASSERT_TRUE(notices(voter));
    unreadable_file = 0;
    voter.apply();
    remake(voter);
  }
  expect_to_start();
}

struct Rot {
  const char* name;
  std::uint64_t segment;  // Zero for the promise.
  std::uint64_t byte;
  bool is_unreadable = false;  // Otherwise it changes.
};

class RotTest : public WatchTest, public testing::WithParamInterface<Rot> {
 protected:
  static fs::path file_in(const fs::path& folder) {
    return GetParam().segment == 0 ? folder / "promise" : wal::segment_path(folder, GetParam().segment);
  }
  static void spoil(const fs::path& file) {
    if (GetParam().is_unreadable) {
      unreadable_byte = static_cast<off_t>(GetParam().byte);
      unreadable_file = inode_of(file);
      return;
    }
    const auto written = fs::last_write_time(file);
    ruin_batch(file, GetParam().byte);
    fs::last_write_time(file, written);
  }
};

TEST_P(RotTest, WhatAStartRefusesARunningVoterMends) {
  options.proofread_rest = 10ms;
  {
    // Segment 2 is voided by a truncation, 3 is in use, and the rest are spares.
    Voter voter(options);
    write(voter, 1);
    for (const log::Point kept = log.end(); [[maybe_unused]] const int next : {2, 3}) {
      ASSERT_TRUE(syncs_a_write(voter));
      log.cut(kept);
      voter.truncate(kept.position);
    }
    write(voter, 1);
    // By then it has freed the ends of the first two, for which it opens them.
    const Instant tidy = Clock::now() + 250ms;
    voter.until([&] { return fs::exists(segment(6)) && Clock::now() > tidy; });

    const fs::path copy = scratch / "copy";
    fs::copy(options.folder, copy);
    spoil(file_in(copy));
    ASSERT_THAT(error_of([&] { const Voter other({.folder = copy}); }),
                testing::HasSubstr(file_in(copy).string()));

    spoil(file_in(options.folder));
    ASSERT_TRUE(notices(voter));
    unreadable_file = 0;
    remake(voter);
  }
  expect_to_start();
}

INSTANTIATE_TEST_SUITE_P(Places, RotTest,
                         testing::Values(Rot{"LabelOfASpare", 6, 20},
                                         Rot{"HeaderOfAVoidedSegment", 2, wal::kBlock + 20},
                                         Rot{"SectorOfASpare", 5, 1 << 20, true},
                                         Rot{"SectorAfterTheLog", 3, 1 << 20, true},
                                         Rot{"SectorOfThePromise", 0, 20, true}),
                         [](const auto& test) { return test.param.name; });

TEST_F(WatchTest, NoiseRightAfterTheLogIsMended) {
  options.proofread_rest = 10ms;
  {
    Voter voter(options);
    write(voter, 1);
    wal::SegmentReader reader(segment(1));
    std::uint64_t end = wal::kBlock;
    while (const auto batch = reader.header_at(end)) end = batch->next_offset();
    const auto written = fs::last_write_time(segment(1));
    write_at(segment(1), end, std::string(2 * wal::kBlock, 'x'));
    fs::last_write_time(segment(1), written);
    ASSERT_TRUE(notices(voter));
    remake(voter);
  }
  expect_to_start();
}

TEST_F(WatchTest, AStallOfTheProofreaderDoesNotLengthenItsRest) {
  options.proofread_rest = 10ms;
  Voter voter(options);
  write(voter, 1);
  voter.until([&] { return fs::exists(segment(4)); });
  stalling_file = inode_of(segment(3));
  voter.until([&] { return stalling_file == 0; });
  unreadable_byte = 20;
  unreadable_file = inode_of(options.folder / "promise");  // This round has passed it.
  EXPECT_TRUE(notices(voter));
}

TEST_F(WatchTest, AStrayMarkOfARestoreIsPutAside) {
  {
    Voter voter(options);
    write(voter, 1);
    std::ofstream(options.folder / "restoring").close();
    ASSERT_TRUE(notices(voter));
    remake(voter);
  }
  expect_to_start();
}

TEST_F(WatchTest, ASegmentWhoseFirstBatchWasTornIsNotDamaged) {
  options.proofread_rest = 1ms;
  Voter(options).acknowledge(log);
  end_segment(options.folder);
  const std::string promise = bytes_in(options.folder / "promise");
  const log::Point kept = log.end();
  log.write(2, 3000);
  Voter(options).sync(log);
  // As a power cut during that write leaves them.
  tear_batch(segment(2), 5000);
  std::ofstream(options.folder / "promise", std::ios::binary) << promise;
  fs::remove(options.folder / wal::kLastBatchFile);
  log.cut(kept);

  Voter voter(options);
  const Instant enough = Clock::now() + 300ms;
  voter.until([&] { return Clock::now() > enough; });
  EXPECT_EQ(voter.disk.trouble(), "");
  EXPECT_TRUE(syncs_a_write(voter));
}

TEST_F(WatchTest, ARenameThatIsNotPermittedIsTriedAgain) {
  options.checkpoint_after = 1;
  options.warn = [&](std::string_view text) {
    was_refused = was_refused || text.find("checkpoint.tmp") != text.npos;
  };
  Voter voter(options);
  voter.sync(log);
  set_hook([&](const Call& call) { return call.kind == Call::Kind::name && !was_refused ? EACCES : 0; });
  write(voter, 1);
  voter.until([&] { return voter.progress.is_lost || voter.disk.statistics().checkpoints > 0; });
  EXPECT_TRUE(was_refused);
  EXPECT_FALSE(voter.progress.is_lost);
}

TEST_F(WatchTest, AnotherFolderAtItsPathIsLeftAlone) {
  const fs::path other = other_folder();
  const auto before = hashes_in(other);
  {
    Voter voter(options);
    write(voter, 1);
    write(voter, 4, 250'000);
    voter.until([&] { return fs::exists(segment(4)); });
    fs::rename(options.folder, scratch / "moved");
    fs::rename(other, options.folder);
    // Its next segments are made before it has looked.
    while (syncs_a_write(voter, 250'000)) log.commit();
    voter.until([&] { return voter.disk.trouble().find("other data") != std::string::npos; });
    EXPECT_THAT(error_of([&] { voter.disk.could_start(); }), testing::HasSubstr("other data"));
  }
  EXPECT_EQ(hashes_in(options.folder), before);
}

TEST_F(WatchTest, AnotherVotersFilesInItsFolderAreLeftAlone) {
  const fs::path other = other_folder();
  const auto before = hashes_in(other);
  Voter voter(options);
  write(voter, 1);
  voter.until([&] { return fs::exists(segment(4)); });
  fs::rename(other / "promise", options.folder / "promise");
  for (const fs::path& file : fs::directory_iterator(other))
    fs::rename(file, options.folder / file.filename());
  ASSERT_TRUE(notices(voter));
  const Instant limit = Clock::now() + 20s;
  voter.until([&] {
    voter.disk.remake(voter.applied, voter.end);
    return voter.disk.trouble().find("other data") != std::string::npos || Clock::now() > limit;
  });
  EXPECT_EQ(hashes_in(options.folder), before);
}

TEST_F(WatchTest, OtherFilesWithoutAPromiseAreKeptUnderOtherNames) {
  const fs::path other = other_folder();
  fs::remove(other / "promise");
  const auto before = hashes_in(other);
  {
    Voter voter(options);
    write(voter, 1);
    voter.until([&] { return fs::exists(segment(4)); });
    for (const auto& [name, hash] : before) fs::rename(other / name, options.folder / name);
    ASSERT_TRUE(notices(voter));
    remake(voter);
  }
  const auto after = hashes_in(options.folder);
  for (const auto& [name, hash] : before) {
    if (wal::segment_number(name)) {
      EXPECT_THAT(after, testing::Contains(testing::Pair(testing::StartsWith("foreign-" + name), hash)));
    }
  }
  expect_to_start();
}

}  // namespace
}  // namespace tidecast::disk::test
