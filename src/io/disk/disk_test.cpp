#include <sys/resource.h>
#include <sys/stat.h>

#include "disk/promise_file.hpp"
#include "disk/test_voter.hpp"
#include "wal/last_batch.hpp"

namespace tidecast::disk::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

std::uint64_t allocated_bytes(const fs::path& file) {
  struct stat status{};
  return ::stat(file.c_str(), &status) == 0 ? status.st_blocks * 512 : 0;
}

class DiskTest : public testing::Test {
 protected:
  DiskTest() { log.open(Epoch{1}); }

  void fill(Voter& voter, int batches, std::size_t value_bytes) {
    for (int i = 0; i < batches; ++i) {
      log.write(2, value_bytes);
      voter.acknowledge(log);
    }
  }
  void expect_whole_log(Voter& voter) {
    ASSERT_EQ(voter.end, log.end().position);
    voter.apply();
    EXPECT_EQ(voter.table.hash(), log.hash_at(voter.end));
  }
  void expect_reads(Disk::Cursor& cursor, Position limit) {
    while (cursor.position() < limit) {
      const Position from = cursor.position();
      const Bytes got = cursor.read(limit);
      ASSERT_FALSE(got.empty());
      ASSERT_TRUE(to_text(got) == to_text(log.range(from, cursor.position())));
    }
    EXPECT_EQ(cursor.position(), limit);
  }
  fs::path segment(std::uint64_t number) const { return wal::segment_path(options.folder, number); }
  std::string start_error() {
    return error_of([&] { const Voter voter(options); });
  }

  Scratch scratch;
  Options options{.folder = scratch / "a" / "voter", .checkpoint_after = kNever};
  Log log{1};
};

TEST_F(DiskTest, OnlyInitFoundsAFolder) {
  EXPECT_FALSE(Voter(options).disk.recovered().promise.founded);
  EXPECT_THAT(error_of([&] { found(options.folder); }), HasSubstr("already holds"));
  found(scratch / "new");
  EXPECT_TRUE(Voter({.folder = scratch / "new"}).disk.recovered().promise.founded);
  EXPECT_EQ(fs::status(scratch / "new").permissions(), fs::perms::owner_all);
}

TEST_F(DiskTest, ARestartGoesOnInTheSameSegment) {
  for (int start = 0; start < 20; ++start) {
    Voter voter(options);
    if (start > 0) expect_whole_log(voter);
    fill(voter, 2, 900);
  }
  EXPECT_LE(wal::segment_numbers(options.folder).size(), 4);  // With the spares.
  EXPECT_TRUE(std::ranges::equal(Voter(options).read_log(Sequence{1}), log.range({}, log.end().position)));
}

TEST_F(DiskTest, AFolderHasOneUser) {
  const Voter voter(options);
  EXPECT_THAT(start_error(), HasSubstr("in use"));
}

TEST_F(DiskTest, RecoveryAppliesOnlyWhatARecordCallsCommitted) {
  log.write(3, 10);
  log.commit();
  log.write(3, 10);
  log.write(3, 10);
  Voter(options).sync(log);
  Voter voter(options);
  EXPECT_EQ(voter.applied.position, log.committed());
  EXPECT_EQ(voter.table.applied(), Sequence{4});
  expect_whole_log(voter);
}

TEST_F(DiskTest, AnEmptyFolderOfAnOlderVersionDoesNotPassForANewOne) {
  EXPECT_FALSE(Voter(options).disk.recovered().promise.has_run_empty);
  {
    // A label of version 5, which has zeros in the later fields.
    std::string label = std::string(kPromiseMagic) + '\5';
    label.resize(wal::kBlock - sizeof(std::uint32_t));
    label += to_text(bytes_of(wal::checksum(to_bytes(label))));
    fs::remove_all(options.folder);
    fs::create_directory(options.folder);
    std::ofstream(options.folder / "promise", std::ios::binary) << label << label;
  }
  EXPECT_TRUE(Voter(options).disk.recovered().promise.has_run_empty);
}

TEST_F(DiskTest, TheEpochIsTheHigherOfPromiseAndLog) {
  const log::Promise promise{Epoch{3}, Incarnation{1, 2}, true};
  Voter(options).save(promise);
  Voter(options).sync(log);
  EXPECT_EQ(Voter(options).disk.recovered().promise, promise);
  log.open(Epoch{4});
  Voter(options).sync(log);
  EXPECT_EQ(Voter(options).disk.recovered().promise, (log::Promise{Epoch{4}, {}, true}));
}

TEST_F(DiskTest, AnUncommittedTailMustFitTheRing) {
  log.write(4, 100'000);
  Voter(options).sync(log);
  EXPECT_THAT(error_of([&] { const Voter voter(options, 65536); }), HasSubstr("retransmit_buffer"));
}

TEST_F(DiskTest, CommandsTakeEffectInOrderWithoutWaiting) {
  {
    Voter voter(options);
    const log::Point kept = log.end();
    for (std::uint64_t epoch = 2; epoch < 12; ++epoch) {
      log.write(6, 250'000);
      log.write(6, 250'000);
      voter.submit(log);
      voter.disk.truncate(voter.end = kept.position);
      EXPECT_LE(voter.disk.progress().synced, kept.position);
      voter.await_command();
      EXPECT_EQ(voter.progress.synced, kept.position);
      log.cut(kept);
    }
    log.open(Epoch{12});
    voter.submit(log);
    voter.truncate(log.end().position);
    EXPECT_EQ(voter.progress.synced, log.end().position);
  }
  Voter voter(options);
  expect_whole_log(voter);
}

TEST_F(DiskTest, DamageBeforeTheLastBatchStopsTheStart) {
  {
    Voter voter(options);
    fill(voter, 3, 900);
  }
  end_segment(options.folder);
  {
    Voter voter(options);
    fill(voter, 3, 900);
  }
  // The label, then the header and the records of each batch but the log's last.
  for (const auto& [number, blocks] :
       {std::pair(1, std::vector{0, 1, 3, 5}), std::pair(2, std::vector{0, 1, 3})}) {
    for (const int block : blocks) {
      for (const int offset : {0, 20, 1000}) {
        ruin_batch(segment(number), block * wal::kBlock + offset);
        EXPECT_THAT(start_error(), AllOf(HasSubstr(segment(number).string()), HasSubstr("empty folder")));
        ruin_batch(segment(number), block * wal::kBlock + offset);
      }
    }
  }
  Voter voter(options);
  expect_whole_log(voter);
}

TEST_F(DiskTest, DamageToASyncedLastBatchStopsTheStartAfterACrashToo) {
  const fs::path promise = options.folder / "promise";
  {
    Voter voter(options);
    fill(voter, 3, 900);
    fs::copy_file(promise, scratch / "before the stop");
  }
  fs::rename(scratch / "before the stop", promise);
  for (const int offset : {0, 20, 1000}) {
    fs::copy_file(segment(1), scratch / "whole");
    tear_batch(segment(1), 5 * wal::kBlock + offset);
    EXPECT_THAT(start_error(), AllOf(HasSubstr(segment(1).string()), HasSubstr("it was synced")));
    fs::rename(scratch / "whole", segment(1));
  }
  flip_byte(options.folder / wal::kLastBatchFile, 10);  // A power cut may tear that file.
  Voter voter(options);
  expect_whole_log(voter);
}

TEST_F(DiskTest, ARecordThatWasDamagedInTheRingIsNotLogged) {
  Voter(options).sync(log);
  const Position kept = log.end().position;
  log.write(1, 100);
  const Bytes record = log.range(kept, log.end().position);
  for (const std::size_t byte : {0, 1, 4, 6, 10, 50, 100}) {
    Voter voter(options);
    ASSERT_EQ(voter.end, kept);
    const MutableBytes room = voter.ring.range(kept, log.end().position);
    copy_bytes(record, room);
    room[byte] ^= std::byte{16};
    voter.disk.write_to(log.end().position);
    EXPECT_THAT(error_of([&] { voter.until([&] { return voter.progress.synced > kept; }); }),
                HasSubstr("log record"))
        << byte;
  }
}

TEST_F(DiskTest, AMissingOrShortFileStopsTheStart) {
  for (int start = 0; start < 3; ++start) {
    if (start > 0) end_segment(options.folder);
    Voter voter(options);
    fill(voter, 1, 10);
  }
  for (const fs::path& file : {segment(1), segment(2), options.folder / "promise"}) {
    fs::rename(file, scratch / "aside");
    EXPECT_THAT(start_error(), HasSubstr("is damaged")) << file;
    fs::rename(scratch / "aside", file);
  }
  fs::resize_file(segment(2), 2 * wal::kBlock);
  EXPECT_THAT(start_error(), HasSubstr(segment(2).string()));
}

TEST_F(DiskTest, AMissingOrOlderNewestSegmentStopsTheStart) {
  {
    Voter voter(options);
    fill(voter, 1, 10);
    voter.until([&] { return fs::exists(segment(2)); });
    fs::copy_file(segment(2), scratch / "spare");
    fill(voter, 6, 250'000);
  }
  for (std::uint64_t spare = 3; fs::remove(segment(spare));) ++spare;
  fs::remove(segment(2));
  EXPECT_THAT(start_error(), HasSubstr(segment(2).string()));
  fs::rename(scratch / "spare", segment(2));
  EXPECT_THAT(start_error(), HasSubstr(segment(2).string()));
}

TEST_F(DiskTest, AMissingLogStopsTheStartAfterASnapshotToo) {
  {
    Voter voter(options);
    voter.install(log);
    fill(voter, 1, 10);
  }
  for (std::uint64_t number = 1; fs::remove(segment(number));) ++number;
  EXPECT_THAT(start_error(), HasSubstr(segment(1).string()));
}

TEST_F(DiskTest, TheFirstOfTwoSnapshotsInARowDoesNotPassForTheSecond) {
  const fs::path checkpoint = options.folder / "checkpoint";
  for (int start = 0; start < 2; ++start) {
    Voter voter(options);
    for (int install = 0; install < 2; ++install) {
      log.write(2, 100);
      voter.install(log);
      fs::copy_file(checkpoint, scratch / std::to_string(2 * start + install));
    }
  }
  for (const char* earlier : {"0", "1", "2"}) {
    fs::rename(scratch / earlier, checkpoint);
    EXPECT_THAT(start_error(), HasSubstr("older than a snapshot")) << earlier;
  }
  fs::rename(scratch / "3", checkpoint);
  EXPECT_EQ(Voter(options).end, log.end().position);
}

TEST_F(DiskTest, DamageInACheckpointStopsTheStart) {
  log.write(8, 3000);
  Voter(options).install(log);
  const fs::path checkpoint = options.folder / "checkpoint";
  for (const int offset : {3, 100, 4096, 4112, 5000, 9000}) {
    flip_byte(checkpoint, offset);
    EXPECT_THAT(start_error(), AllOf(HasSubstr(checkpoint.string()), HasSubstr("empty folder"))) << offset;
    flip_byte(checkpoint, offset);
  }
  Voter voter(options);
  expect_whole_log(voter);
}

TEST_F(DiskTest, ACheckpointWaitsUntilItsEndIsAcknowledged) {
  options.checkpoint_after = 1000;
  Voter voter(options);
  voter.acknowledge(log);
  log.write(2, 1000);
  voter.submit(log);
  voter.apply();
  const fs::path unfinished = options.folder / "checkpoint.tmp";
  std::error_code missing;
  voter.until([&] { return fs::file_size(unfinished, missing) > wal::kBlock && !missing; });
  std::this_thread::sleep_for(30ms);
  EXPECT_EQ(voter.disk.statistics().checkpoints, 0);
  voter.disk.set_acknowledged(voter.end);
  voter.until([&] { return voter.disk.statistics().checkpoints == 1; });
}

TEST_F(DiskTest, ACheckpointWaitsUntilTheLogHasOutgrownTheTable) {
  constexpr std::uint64_t kTableBytes = 1 << 20;
  options.checkpoint_after = 1;
  Voter voter(options);
  voter.disk.set_table_bytes(kTableBytes);
  while (voter.end.value < kTableBytes * 3 / 4) fill(voter, 1, 100'000);
  const Instant enough = Clock::now() + 100ms;
  voter.until([&] { return Clock::now() > enough; });
  EXPECT_EQ(voter.disk.statistics().checkpoints, 0);
  while (voter.end.value < kTableBytes * 5 / 4) fill(voter, 1, 100'000);
  voter.until([&] { return voter.disk.statistics().checkpoints == 1; });
}

TEST_F(DiskTest, AnAbortedCheckpointIsReportedAndTriedAgain) {
  options.checkpoint_after = 1;
  testing::MockFunction<void(std::string_view)> warn;
  EXPECT_CALL(warn, Call(HasSubstr("given up"))).Times(testing::AtLeast(1));
  options.warn = warn.AsStdFunction();
  Voter voter(options);
  voter.sync(log);
  voter.apply();
  voter.disk.set_acknowledged(voter.end);
  while (!fs::exists(options.folder / "checkpoint.tmp")) std::this_thread::yield();
  while (fs::exists(options.folder / "checkpoint.tmp")) voter.feed.abort();
  voter.until([&] { return voter.disk.statistics().checkpoints == 1; });
}

TEST_F(DiskTest, DiskUseIsBoundedAndRecycledSegmentsHoldNoStaleLog) {
  options.retain_log = options.checkpoint_after = 2 << 20;
  {
    Voter voter(options);
    for (int round = 0; round < 12; ++round) {
      const std::uint64_t checkpoints = voter.disk.statistics().checkpoints;
      while (voter.disk.statistics().checkpoints == checkpoints) {
        fill(voter, 1, 60'000);
        std::this_thread::sleep_for(1ms);
      }
      voter.until([&] { return voter.disk.statistics().log_bytes <= 20 << 20; });
    }
    EXPECT_GT(log.end().position.value, 20 << 20);
    EXPECT_EQ(voter.disk.read_from(Position{}), nullptr);
    EXPECT_EQ(voter.disk.read_from(Sequence{1}), nullptr);
    const auto cursor = voter.disk.read_from(voter.disk.statistics().oldest);
    ASSERT_NE(cursor, nullptr);
    expect_reads(*cursor, voter.end);
  }
  std::uint64_t bytes = 0;
  for (const auto& file : fs::directory_iterator(options.folder)) bytes += file.file_size();
  EXPECT_LE(bytes, 26 << 20);
  Voter voter(options);
  expect_whole_log(voter);
}

TEST_F(DiskTest, RestartsCostNeitherTheRetainedLogNorRoom) {
  options.checkpoint_after = 1 << 20;
  options.retain_log = 6 << 20;
  {
    Voter voter(options);
    fill(voter, 50, 100'000);
    voter.until([&] { return voter.disk.statistics().checkpoints > 0; });
  }
  for (int start = 0; start < 20; ++start) {
    Voter voter(options);
    fill(voter, 1, 10);
  }
  Voter voter(options);
  const Instant limit = Clock::now() + 20s;
  voter.until([&] { return voter.disk.statistics().log_bytes < 20 << 20 || Clock::now() > limit; });
  const auto cursor = voter.disk.read_from(voter.disk.statistics().oldest);
  EXPECT_GT(voter.end - cursor->position(), *options.retain_log * 0.95);
  expect_reads(*cursor, voter.end);
  std::uint64_t bytes = 0;
  for (const fs::path& file : fs::directory_iterator(options.folder)) bytes += allocated_bytes(file);
  EXPECT_LE(bytes, 26 << 20);
}

TEST_F(DiskTest, PaddingDoesNotCountAsRetainedLog) {
  options.checkpoint_after = 1 << 20;
  options.retain_log = 1 << 20;
  {
    Voter voter(options);
    fill(voter, 5000, 10);
    ASSERT_LT(voter.end.value, 1 << 20);
    voter.until([&] { return voter.disk.statistics().checkpoints > 0; });
    EXPECT_EQ(voter.disk.statistics().oldest, Sequence{1});
    EXPECT_FALSE(voter.disk.statistics().is_log_too_long());
  }
  EXPECT_FALSE(Voter(options).disk.statistics().is_log_too_long());
}

TEST_F(DiskTest, FreeingTheEndOfASegmentKeepsItsTornFirstBatch) {
  Voter(options).acknowledge(log);
  end_segment(options.folder);
  fs::copy(options.folder / "promise", scratch / "promise");
  const log::Point kept = log.end();
  log.write(2, 3000);
  Voter(options).sync(log);
  // As a power cut during that write leaves them.
  tear_batch(segment(2), 5000);
  fs::rename(scratch / "promise", options.folder / "promise");
  fs::remove(options.folder / wal::kLastBatchFile);
  log.cut(kept);
  for (int start = 0; start < 3; ++start) {
    Voter voter(options);
    expect_whole_log(voter);
    fill(voter, 1, 10);
    const Instant limit = Clock::now() + 20s;
    voter.until([&] { return allocated_bytes(segment(2)) < 1 << 20 || Clock::now() > limit; });
    ASSERT_LT(allocated_bytes(segment(2)), 1 << 20);
  }
}

TEST_F(DiskTest, WhatRootMakesGoesToTheOwnerOfTheFolderAbove) {
  constexpr uid_t kNobody = 65534;
  if (::chown((scratch / "").c_str(), kNobody, kNobody) != 0) GTEST_SKIP() << "needs root";
  Voter(options).install(log);
  Voter(options).save({.epoch = Epoch{2}});
  for (const fs::path& file : fs::recursive_directory_iterator(scratch / "")) {
    struct stat status{};
    ASSERT_EQ(::stat(file.c_str(), &status), 0);
    EXPECT_EQ(status.st_uid, kNobody) << file;
  }
}

TEST_F(DiskTest, CursorsShareOneReadOfTheDisk) {
  const auto blocks_read = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return static_cast<std::uint64_t>(usage.ru_inblock);
  };
  Voter voter(options);
  fill(voter, 20, 100'000);
  const std::uint64_t before = blocks_read();
  for (int reader = 0; reader < 15; ++reader) expect_reads(*voter.disk.read_from(Position{}), voter.end);
  EXPECT_LT((blocks_read() - before) * 512, 2 * voter.end.value);
}

TEST_F(DiskTest, ACursorAtTheTailSeesNoStalePageOfARecycledSegment) {
  options.retain_log = options.checkpoint_after = 2 << 20;
  Voter voter(options);
  const auto cursor = voter.disk.read_from(Position{});
  for (Random random(3); voter.end.value < 32 << 20;) {
    fill(voter, 1, random.below(200'000));
    expect_reads(*cursor, voter.end);
  }
  EXPECT_FALSE(fs::exists(segment(1)));
}

TEST_F(DiskTest, CursorsFindEveryPositionAndNumber) {
  std::vector<log::Point> points{{}};
  {
    Voter voter(options);
    Random random(2);
    for (std::uint64_t i = 0; i < 150; ++i) {
      const log::Point kept = log.end();
      log.write(2, 100'000);
      if (i == 20 || i == 140) {
        voter.sync(log);
        voter.truncate(kept.position);
        log.cut(kept);
        log.open(Epoch{i});
      }
      log.write(3, random.below(1000));
      if (i % 10 == 0) points.push_back(log.end());
      log.write(1, 10);
      voter.acknowledge(log);
    }
  }
  Voter voter(options);
  for (std::size_t i = 0; i + 1 < points.size(); ++i) {
    expect_reads(*voter.disk.read_from(points[i].position), points[i + 1].position);
    const Position found = voter.disk.read_from(points[i].sequence.next())->position();
    EXPECT_LE(found, points[i].position);
    EXPECT_LT(points[i].position - found, 300'000);
  }
  EXPECT_THAT(error_of([&] { voter.disk.read_from(Position{1})->read(voter.end); }),
              HasSubstr("inside a record"));
}

TEST_F(DiskTest, ACursorFollowsTheTailThroughATruncationButNotAnInstall) {
  Voter voter(options);
  const auto cursor = voter.disk.read_from(Sequence{1});
  EXPECT_TRUE(cursor->read(log.end().position).empty());
  const log::Point kept = log.end();
  log.write(2, 10);
  voter.sync(log);
  expect_reads(*cursor, kept.position);
  voter.truncate(kept.position);
  log.cut(kept);
  log.open(Epoch{2});
  for (int i = 0; i < 20; ++i) {
    fill(voter, 1, 100'000);
    expect_reads(*cursor, voter.end);
  }
  voter.install(log);
  EXPECT_THAT(error_of([&] { cursor->read(voter.end); }), HasSubstr("replaced"));
  EXPECT_EQ(voter.disk.read_from(log.end().sequence), nullptr);
  EXPECT_EQ(voter.disk.read_from(log.end().sequence.next())->position(), voter.end);
}

TEST_F(DiskTest, WhatAReplacedLogSharesWithTheSnapshotIsRetainedLikeAnyOther) {
  options.retain_log = 4 << 20;
  options.checkpoint_after = 1 << 20;
  Voter voter(options);
  fill(voter, 3, 100'000);
  const log::Point shared = log.end();
  log.write(2, 10);
  voter.sync(log);
  log.cut(shared);
  log.open(Epoch{2});
  log.write(2, 10);
  voter.install(log, shared.position);
  fill(voter, 1, 10);

  EXPECT_EQ(voter.disk.read_from(Position{}), nullptr);
  const auto cursor = voter.disk.read_from(Sequence{1});
  ASSERT_NE(cursor, nullptr);
  while (cursor->position() < shared.position) cursor->read(voter.end);
  EXPECT_EQ(cursor->position(), shared.position);
  EXPECT_THAT(error_of([&] { cursor->read(voter.end); }), HasSubstr("no longer reaches"));
  expect_reads(*voter.disk.read_from(Sequence{1}), shared.position);

  for (int i = 0; i < 200 && fs::exists(segment(1)); ++i) fill(voter, 1, 100'000);
  EXPECT_GT(voter.end.value, *options.retain_log / 2);
  EXPECT_EQ(voter.disk.read_from(Sequence{1}), nullptr);
}

}  // namespace
}  // namespace tidecast::disk::test
