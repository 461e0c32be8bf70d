#include "disk/rebuild.hpp"

#include <map>

#include "disk/archive.hpp"
#include "disk/inspect.hpp"
#include "disk/promise_file.hpp"
#include "disk/snapshot_file.hpp"
#include "disk/survivor.hpp"
#include "disk/test_voter.hpp"
#include "frame/keys.hpp"
#include "wal/last_batch.hpp"

namespace tidecast::disk::test {
namespace {

using testing::HasSubstr;

// A voter that has logged writes 1 to 11, and a backup at write 5.
class RebuildTest : public testing::Test {
 protected:
  RebuildTest() {
    log.open(Epoch{1});
    log.write(4, 100);
    back_up(log);
    log.commit();
    log.write(6, 100);
    Voter({.folder = old}).sync(log);
    end_segment(old);
  }

  void back_up(const Log& source) const {
    std::ofstream file(options.past.backup, std::ios::binary);
    source.write_snapshot([&](Bytes bytes) { file << to_text(bytes); });
    file << to_text(bytes_of(BackupTrailer{ClusterId{7}}));
  }
  std::string restore_error() const {
    const std::string error = error_of([&] { restore(options); });
    if (fs::exists(options.folder)) {
      EXPECT_THAT(wal::Directory(options.folder).names(), testing::ElementsAre("restoring"));
    }
    return error;
  }
  void expect_rebuilt(const fs::path& folder, const Rebuilt& rebuilt, Sequence kept) const {
    Voter voter({.folder = folder});
    EXPECT_EQ(rebuilt.kept, kept);
    const ClusterId origin =
        folder == options.folder ? read_holding(options.past.backup).cluster : ClusterId{};
    EXPECT_EQ(voter.disk.recovered().promise,
              (log::Promise{.epoch = rebuilt.epoch, .founded = true, .origin = origin}));
    EXPECT_EQ(voter.table.applied(), kept);
    voter.apply();
    EXPECT_EQ(voter.applied.sequence, rebuilt.resumes);
    EXPECT_EQ(voter.applied.roster, log::Roster{});
    EXPECT_GT(voter.applied.epoch.value, 1 << 20);
    EXPECT_TRUE(voter.table.is_discarded(kept.next()));
    EXPECT_TRUE(voter.table.is_discarded(rebuilt.resumes));
  }
  static std::map<std::string, std::string> facts(const fs::path& path) {
    std::map<std::string, std::string> found;
    inspect(path, [&](std::string_view name, const std::string& value) { found.emplace(name, value); });
    return found;
  }

  Scratch scratch;
  Log log{1};
  fs::path old = scratch / "old";
  RestoreOptions options{.past = {.backup = scratch / "backup"}, .folder = scratch / "new"};
};

TEST_F(RebuildTest, AWarmSeedKeepsItsBookAndNumbersUntilItIsRecovered) {
  options.warm = true;
  options.past.log = old;
  EXPECT_THAT(restore_error(), HasSubstr("never acknowledged"));
  options.past.log.clear();
  options.past.until = Sequence{5};
  EXPECT_THAT(restore_error(), HasSubstr("leave out --until"));
  options.past.until.reset();
  restore(options);
  const auto start = [&] {
    Voter voter({.folder = options.folder});
    voter.apply();
    return voter.applied;
  };
  const log::Point seeded = start();
  EXPECT_EQ(seeded.sequence, Sequence{5});
  EXPECT_EQ(seeded.site, (log::Site{.book = {7}, .live = {7}}));
  EXPECT_THAT(describe(recover_accepting_loss(options.folder)), HasSubstr("one of two sites"));
  EXPECT_EQ(start().site, log::Site{});
}

TEST_F(RebuildTest, RestoresABackupOnce) {
  expect_rebuilt(options.folder, restore(options), Sequence{5});
  EXPECT_EQ(facts(options.folder)["state hash"], fmt::format("{:016x}", log.hash_at(log.committed())));
  EXPECT_THAT(error_of([&] { restore(options); }), HasSubstr("already holds"));
}

TEST_F(RebuildTest, NothingStartsFromARestoreThatDidNotFinishUntilItIsRunAgain) {
  options.past.until = Sequence{6};
  EXPECT_THAT(error_of([&] { restore(options); }), HasSubstr("--log"));
  EXPECT_THAT(error_of([&] { const Voter voter({.folder = options.folder}); }),
              HasSubstr("has not finished"));
  EXPECT_THAT(error_of([&] { found(options.folder); }), HasSubstr("has not finished"));
  EXPECT_THAT(error_of([&] { facts(options.folder); }), HasSubstr("has not finished"));
  options.past.until.reset();
  expect_rebuilt(options.folder, restore(options), Sequence{5});
}

TEST_F(RebuildTest, NothingStartsFromARestoreWhoseBackupIsMissing) {
  fs::remove(options.past.backup);
  EXPECT_THAT(restore_error(), HasSubstr("cannot open"));
  EXPECT_THAT(error_of([&] { const Voter voter({.folder = options.folder}); }),
              HasSubstr("has not finished"));
}

TEST_F(RebuildTest, InspectShowsTheEndOfASurvivorWhoseOldLogIsDamaged) {
  {
    Voter voter({.folder = old, .checkpoint_after = 1 << 20});
    while (voter.disk.statistics().checkpoints < 5) {
      log.write(4, 20'000);
      voter.acknowledge(log);
    }
  }
  ruin_batch(wal::segment_path(old, 1), wal::kBlock + 100);
  std::string shown;
  const Report report = [&](std::string_view name, const std::string& value) {
    if (name == "log ends at") shown = value;
  };
  EXPECT_THAT(error_of([&] { inspect(old, report); }), HasSubstr(wal::segment_name(1)));
  EXPECT_THAT(shown, HasSubstr(fmt::format("write {} in epoch 1", log.end().sequence.value)));
  EXPECT_EQ(recover_accepting_loss(old, false).kept, log.end().sequence);
}

TEST_F(RebuildTest, NoLossOfASegmentThatTheCheckpointHasPassedBlocksASurvivor) {
  {
    Voter voter({.folder = old, .checkpoint_after = 1 << 20});
    while (voter.disk.statistics().checkpoints < 3 || log.end().position.value < 10 << 20) {
      log.write(4, 20'000);
      voter.acknowledge(log);
    }
    const std::uint64_t checkpoints = voter.disk.statistics().checkpoints;
    for (; voter.disk.statistics().checkpoints < checkpoints + 2; voter.acknowledge(log))
      log.write(4, 20'000);
  }
  const fs::path survivor = scratch / "survivor";
  options.past.log = survivor;
  options.past.backup = survivor / "checkpoint";
  using Harm = std::function<void(const fs::path&)>;
  const auto harm_copy = [&](const Harm& harm, std::uint64_t segment) {
    for (const fs::path& folder : {survivor, options.folder}) fs::remove_all(folder);
    fs::copy(old, survivor);
    harm(wal::segment_path(survivor, segment));
  };
  const std::uint64_t newest = wal::survey(old, 0).segments.back().number;
  for (const Harm& harm : {Harm([](const fs::path& file) { flip_byte(file, 30); }),
                           Harm([](const fs::path& file) { ruin_batch(file, wal::kBlock + 4); }),
                           Harm([](const fs::path& file) { fs::resize_file(file, 1 << 20); }),
                           Harm([](const fs::path& file) { fs::remove(file); })}) {
    harm_copy(harm, newest);
    EXPECT_THAT(error_of([&] { recover_accepting_loss(survivor); }), HasSubstr("is damaged"));

    harm_copy(harm, 3);
    std::string shown;
    const Report report = [&](std::string_view name, const std::string& value) {
      if (name == "log ends at") shown = value;
    };
    EXPECT_THAT(error_of([&] { inspect(survivor, report); }), HasSubstr(wal::segment_name(3)));
    EXPECT_THAT(shown, HasSubstr(fmt::format("write {} in epoch 1", log.end().sequence.value)));
    EXPECT_THAT(error_of([&] { const Voter voter({.folder = survivor}); }), HasSubstr("is damaged"));
    expect_rebuilt(options.folder, restore(options), log.end().sequence);
    expect_rebuilt(survivor, recover_accepting_loss(survivor), log.end().sequence);
  }
}

TEST_F(RebuildTest, NoDamagedSpareBlocksASurvivor) {
  const std::uint64_t spare = wal::survey(old, 0).next_number;
  for (const std::uint64_t number : {spare, spare + 1})
    std::ofstream(wal::segment_path(old, number)) << std::string(wal::kBlock, 'x');
  options.past.log = old;
  EXPECT_THAT(error_of([&] { facts(old); }), HasSubstr(wal::segment_name(spare)));
  expect_rebuilt(options.folder, restore(options), Sequence{11});
  expect_rebuilt(old, recover_accepting_loss(old), Sequence{11});
}

TEST_F(RebuildTest, DamageToTheCheckpointsLastWriteInTheLogBlocksNoRestore) {
  {
    Voter voter({.folder = old, .checkpoint_after = 1});
    voter.apply();
    voter.disk.set_acknowledged(voter.end);
    voter.until([&] { return voter.disk.statistics().checkpoints > 0; });
  }
  log.write(1, 100);
  Voter({.folder = old}).sync(log);
  ruin_batch(wal::segment_path(old, 1), wal::kBlock + 100);
  options.past.log = old;
  options.past.backup = old / "checkpoint";
  expect_rebuilt(options.folder, restore(options), Sequence{12});
}

TEST_F(RebuildTest, AnArchiveThatCannotNameItsLastBatchFails) {
  ArchiveWriter archive(scratch / "archive", ClusterId{7});
  fs::create_directory(scratch / "archive" / wal::kLastBatchFile);
  EXPECT_THAT(error_of([&] { archive.append(log.range({}, log.end().position)); }),
              HasSubstr(wal::kLastBatchFile));
}

TEST_F(RebuildTest, AnArchiveThatHasLostItsLastBatchIsUsedOnlyUpToANumberBeforeIt) {
  options.past.log = scratch / "archive";
  const Position first = log.end().position;
  log.write(1, 100);
  const auto archive = [&](Position from, Position to) {
    ArchiveWriter(options.past.log, ClusterId{7}).append(log.range(from, to));
  };
  archive({}, first);
  archive(first, log.end().position);
  const fs::path newest = wal::segment_path(options.past.log, wal::segment_numbers(options.past.log).back());
  const auto expect_refusal = [&] {
    EXPECT_THAT(error_of([&] { facts(options.past.log); }),
                HasSubstr("writes after 11, which cannot be read"));
    EXPECT_THAT(restore_error(), HasSubstr("--until 11"));
  };
  for (const std::size_t offset : {0UL, sizeof(wal::BatchHeader)}) {
    ruin_batch(newest, wal::kBlock + offset);
    expect_refusal();
    ruin_batch(newest, wal::kBlock + offset);
  }
  fs::resize_file(newest, 1 << 20);
  EXPECT_THAT(error_of([&] { facts(options.past.log); }), HasSubstr(newest.string() + " is damaged"));
  EXPECT_THAT(restore_error(), HasSubstr("--until 11"));
  EXPECT_EQ(restore({{options.past.backup, options.past.log, Sequence{11}}, scratch / "part"}).kept,
            Sequence{11});
  fs::remove(newest);
  expect_refusal();
  options.past.until = Sequence{11};
  EXPECT_EQ(restore(options).kept, options.past.until);
  archive(first, log.end().position);
  EXPECT_EQ(facts(options.past.log)["tail"], "whole");
}

TEST_F(RebuildTest, InspectKnowsAnArchivesLabel) {
  const ArchiveWriter archive(scratch / "archive", ClusterId{7});
  EXPECT_EQ(facts(scratch / "archive" / "archive")["kind"], "archive's label");
}

TEST_F(RebuildTest, RollsForwardToTheEndOfALog) {
  options.past.log = old;
  expect_rebuilt(options.folder, restore(options), Sequence{11});
  EXPECT_EQ(facts(options.folder)["state hash"], fmt::format("{:016x}", log.hash_at(log.end().position)));
}

TEST_F(RebuildTest, RollsForwardToAWriteInsideARecord) {
  options.past.log = old;
  options.past.until = Sequence{8};
  expect_rebuilt(options.folder, restore(options), Sequence{8});
  Log shorter(1);  // The same seed gives the same writes.
  shorter.open(Epoch{1});
  shorter.write(7, 100);
  EXPECT_EQ(facts(options.folder)["state hash"],
            fmt::format("{:016x}", shorter.hash_at(shorter.end().position)));
}

TEST_F(RebuildTest, RefusesANumberThatItCannotReach) {
  options.past.until = Sequence{6};
  EXPECT_THAT(restore_error(), HasSubstr("--log"));
  options.past.log = old;
  options.past.until = Sequence{4};
  EXPECT_THAT(restore_error(), HasSubstr("older backup"));
  options.past.until = Sequence{12};
  EXPECT_THAT(restore_error(), HasSubstr("ends at write 11"));
}

TEST_F(RebuildTest, RefusesALogThatDoesNotContinueTheBackup) {
  options.past.log = old;
  Voter({.folder = old}).install(log);
  EXPECT_THAT(restore_error(), HasSubstr("newer backup"));
  log.write(1, 1);
  back_up(log);
  EXPECT_THAT(restore_error(), HasSubstr("before the backup"));
  Log other(2);
  other.open(Epoch{1});
  back_up(other);
  EXPECT_THAT(restore_error(), HasSubstr("history"));
}

// A node applies a mark before any disk has it, so a power cut can take it back from under a backup.
TEST_F(RebuildTest, RollsForwardFromALogThatLacksOnlyTheBackupsRecordsWithoutANumber) {
  options.past.log = old;
  const log::Point synced = log.end();
  Log backed_up = log;
  log.open(Epoch{3}, 1 << 26);
  log.write(2, 100);
  Voter({.folder = old}).sync(log);
  const auto expect_to_roll_forward = [&] {
    back_up(backed_up);
    EXPECT_EQ(restore(options).kept, log.end().sequence);
    EXPECT_EQ(facts(options.folder)["state hash"], fmt::format("{:016x}", log.hash_at(log.end().position)));
    fs::remove_all(options.folder);
  };
  backed_up.mark();
  expect_to_roll_forward();
  backed_up.open(Epoch{2}, 0);
  expect_to_roll_forward();

  backed_up.cut(synced);
  backed_up.write(1, 100);
  back_up(backed_up);
  EXPECT_THAT(restore_error(), HasSubstr("history"));
}

TEST_F(RebuildTest, ALastKnownStateKeepsItsWritesAndLosesItsUnprovenNumbers) {
  {
    std::ofstream file(options.past.backup, std::ios::binary);
    log.write_snapshot([&](Bytes bytes) { file << to_text(bytes); });
    file << to_text(bytes_of(LastKnownTrailer{.body = {ClusterId{7}, Sequence{8}}}));
  }
  EXPECT_THAT(facts(options.past.backup)["last known"], HasSubstr("up to write 8"));
  EXPECT_EQ(restore(options).kept, Sequence{11});
  Voter voter({.folder = options.folder});
  EXPECT_EQ(voter.table.hash(), log.hash_at(log.end().position));
  voter.apply();
  EXPECT_FALSE(voter.table.is_discarded(Sequence{8}));
  EXPECT_TRUE(voter.table.is_discarded(Sequence{9}));

  const std::uint64_t size = fs::file_size(options.past.backup);
  for (std::uint64_t byte = size - sizeof(LastKnownTrailer); byte < size; ++byte) {
    flip_byte(options.past.backup, byte);
    EXPECT_THAT(error_of([&] { facts(options.past.backup); }), HasSubstr("is damaged"));
    flip_byte(options.past.backup, byte);
  }
  fs::resize_file(options.past.backup, size - sizeof(LastKnownTrailer) + sizeof(BackupTrailer));
  EXPECT_THAT(error_of([&] { facts(options.past.backup); }), HasSubstr("cut short"));
}

TEST_F(RebuildTest, ARecoveryAddsNothingToWhatASurvivorHolds) {
  const Held held{Epoch{1}, Sequence{11}};
  EXPECT_EQ(read_survivor(old).held, held);
  recover_accepting_loss(old);
  EXPECT_EQ(read_survivor(old).held, held);
}

TEST_F(RebuildTest, RollsForwardThroughMoreEpochsThanAHistoryHolds) {
  options.past.log = old;
  for (std::uint64_t epoch = 2; epoch < 2 * log::History::kMost; ++epoch) log.open(Epoch{epoch});
  Voter({.folder = old}).sync(log);
  expect_rebuilt(options.folder, restore(options), log.end().sequence);

  options.folder = scratch / "stranger";
  Log twin(2);  // It has the backup's epoch, number and position.
  twin.open(Epoch{1});
  twin.write(4, 100);
  back_up(twin);
  EXPECT_THAT(restore_error(), HasSubstr("history"));
}

TEST_F(RebuildTest, RollsForwardThroughOpeningsThatUseNoNumber) {
  back_up(log);
  log.open(Epoch{2}, 0);  // The voter's log starts after this one.
  log.commit();
  {
    Voter voter({.folder = old});
    voter.install(log);
    log.open(Epoch{3}, 0);
    voter.sync(log);
    log.write(2, 100);
    voter.sync(log);
    EXPECT_EQ(voter.disk.read_from(Sequence{12})->position(), log.committed());
  }
  options.past.log = old;
  for (const fs::path& start : {fs::path(options.past.backup), old / "checkpoint"}) {
    options.past.backup = start;
    fs::remove_all(options.folder);
    expect_rebuilt(options.folder, restore(options), Sequence{13});
    EXPECT_EQ(facts(options.folder)["state hash"], fmt::format("{:016x}", log.hash_at(log.end().position)));
  }
}

TEST_F(RebuildTest, RefusesATimeThatTheLogDoesNotReach) {
  options.past.log = old;
  options.past.until_unix_ns = 1000;
  EXPECT_THAT(restore_error(), HasSubstr("ends at write 11, stamped 1970-01-01T00:00:00.000000Z"));
  options.past.until_unix_ns = 999;
  expect_rebuilt(options.folder, restore(options), Sequence{11});
}

TEST_F(RebuildTest, OnlyACommittedRecordShowsThatAVotersLogReachesATime) {
  log.commit();
  log.unix_ns = 9000;  // As a primary stamps it that wakes after it was replaced.
  log.write(1, 100);
  Voter({.folder = old}).sync(log);
  options.past.log = old;
  options.past.until_unix_ns = 5000;
  EXPECT_THAT(restore_error(), HasSubstr("may lack earlier writes"));
  log.commit();
  log.write(1, 100);
  Voter({.folder = old}).sync(log);
  EXPECT_EQ(restore(options).kept, Sequence{11});
}

TEST_F(RebuildTest, ACheckpointTakenUnderWritesNeedsItsLog) {
  options.past.backup = old / "checkpoint";
  // Another checkpoint may follow the first, and see no write.
  while (!fs::exists(options.past.backup) || !facts(options.past.backup).contains("needs the log from")) {
    Voter voter({.folder = old, .checkpoint_after = 100'000});
    while (voter.disk.statistics().checkpoints == 0) {
      log.write(2, 10'000);
      voter.acknowledge(log);
    }
  }
  EXPECT_EQ(facts(old)["result"], "no damage found");
  EXPECT_THAT(restore_error(), HasSubstr("--log"));
  options.past.log = old;
  expect_rebuilt(options.folder, restore(options), log.end().sequence);
  EXPECT_EQ(facts(options.folder)["state hash"], fmt::format("{:016x}", log.hash_at(log.end().position)));
}

TEST_F(RebuildTest, RefusesADamagedBackup) {
  const std::uint64_t size = fs::file_size(options.past.backup);
  for (const std::uint64_t cut : {size + 1, size - 1, size - sizeof(BackupTrailer), 20UL}) {
    fs::resize_file(options.past.backup, cut);
    EXPECT_THAT(restore_error(), HasSubstr("is damaged"));
    EXPECT_THAT(error_of([&] { facts(options.past.backup); }), HasSubstr("is damaged"));
  }
  fs::resize_file(options.past.backup, 0);
  EXPECT_THAT(restore_error(), HasSubstr("not a Tidecast backup"));
}

TEST_F(RebuildTest, RefusesAMemoryWithNoRoomForTheBook) {
  log.write(5, 250'000);
  log.write(5, 250'000);
  back_up(log);
  options.memory = 1 << 20;
  const std::string error = restore_error();
  ASSERT_THAT(error, HasSubstr("give --memory "));
  const std::uint64_t advised = std::stoull(error.substr(error.find("--memory ") + 9));
  options.memory = advised - 100;
  EXPECT_THAT(restore_error(), HasSubstr("no room"));
  options.memory = advised;
  EXPECT_EQ(restore(options).kept, log.end().sequence);
}

TEST_F(RebuildTest, RecoveryKeepsTheUncommittedTailAndCanBeRepeated) {
  const Rebuilt first = recover_accepting_loss(old);
  expect_rebuilt(old, first, Sequence{11});
  const Rebuilt second = recover_accepting_loss(old);
  expect_rebuilt(old, second, first.resumes);
  EXPECT_GT(second.epoch, first.epoch);
}

TEST_F(RebuildTest, OnlyNumbersThatTheLogShowsAsCommittedStay) {
  const auto expect_to_stay = [](const fs::path& folder, Sequence last) {
    Voter voter({.folder = folder});
    voter.apply();
    EXPECT_FALSE(voter.table.is_discarded(last));
    EXPECT_TRUE(voter.table.is_discarded(last.next()));
  };
  const auto restore_until = [&](Sequence until) {
    fs::remove_all(options.folder);
    options.past.until = until;
    EXPECT_EQ(restore(options).kept, until);
    return options.folder;
  };
  log.commit();
  log.write(3, 100);
  Voter({.folder = old}).sync(log);
  options.past.log = old;
  expect_to_stay(restore_until({8}), {8});
  expect_to_stay(restore_until({14}), {11});
  EXPECT_THAT(describe(recover_accepting_loss(old)), HasSubstr("the writes after 11 were committed"));
  expect_to_stay(old, {11});
  expect_to_stay(restore_until({13}), {11});

  // The folder of a restore has a checkpoint that ends among such numbers.
  fs::rename(options.folder, scratch / "restored");
  options.past.log = scratch / "restored";
  options.past.backup = options.past.log / "checkpoint";
  expect_to_stay(restore_until({13}), {11});
  options.past.log.clear();
  expect_to_stay(restore_until({13}), {0});
}

TEST_F(RebuildTest, ARecoveryBeforeTheCheckpointStillDiscardsItsNumbers) {
  const Rebuilt recovered = recover_accepting_loss(old);
  ASSERT_EQ(recovered.committed, Sequence{5});
  {
    Voter voter({.folder = old, .checkpoint_after = 1});
    voter.apply();
    voter.disk.set_acknowledged(voter.end);
    voter.until([&] { return voter.disk.statistics().checkpoints > 0; });
  }
  options.past.log = old;
  options.past.until = Sequence{8};
  EXPECT_EQ(restore(options).committed, Sequence{5});
}

// After a power cut, nothing else in the folder shows that its last batch was synced.
TEST_F(RebuildTest, NoLastBatchIsLeftOutInSilence) {
  const fs::path cut = scratch / "cut";
  Voter voter({.folder = old});
  for (int batch = 0; batch < 2; ++batch) {
    log.write(1, 100);
    voter.sync(log);
  }
  enum class Tail { whole, torn, damaged };
  const auto expect_told = [&](auto harm, std::size_t from, std::size_t size, Tail tail) {
    SCOPED_TRACE(fmt::format("{} bytes at {}", size, from));
    for (const fs::path& folder : {cut, options.folder}) fs::remove_all(folder);
    fs::create_directory(cut);
    const fs::path segment = wal::segment_path(cut, 2);
    for (const fs::path& file : {cut / "promise", wal::segment_path(cut, 1), segment})
      fs::copy_file(old / file.filename(), file);
    for (std::size_t byte = from; byte < from + size; ++byte) harm(segment, 3 * wal::kBlock + byte);
    if (tail == Tail::damaged) {
      EXPECT_THAT(error_of([&] { facts(cut); }), HasSubstr("was not torn"));
    } else {
      EXPECT_EQ(facts(cut)["tail"] == "whole", tail == Tail::whole);
    }
    options.past.log = cut;
    for (const Rebuilt& rebuilt : {restore(options), recover_accepting_loss(cut)}) {
      EXPECT_THAT(describe(rebuilt), HasSubstr("ended at write 12 in epoch 1, and cannot show"));
      EXPECT_EQ(describe(rebuilt).find("may have been acknowledged") != std::string::npos,
                tail != Tail::whole);
    }
  };
  expect_told(ruin_batch, sizeof(wal::BatchHeader), 1, Tail::damaged);
  expect_told(ruin_batch, offsetof(wal::BatchHeader, salt), 1, Tail::damaged);
  expect_told(ruin_batch, offsetof(wal::BatchHeader, position), 1, Tail::damaged);
  expect_told(ruin_batch, 0, sizeof(wal::BatchHeader), Tail::damaged);
  expect_told(tear_batch, 0, 1, Tail::torn);
  expect_told(tear_batch, wal::kSector, 1, Tail::torn);
  expect_told(tear_batch, 0, wal::kBlock, Tail::whole);
}

TEST_F(RebuildTest, RecoveryNeedsAStoppedVoterWithData) {
  const Voter voter({.folder = old});
  EXPECT_THAT(error_of([&] { recover_accepting_loss(old); }), HasSubstr("in use"));
  {
    const Voter empty({.folder = scratch / "empty"});
  }
  EXPECT_THAT(error_of([&] { recover_accepting_loss(scratch / "empty"); }), HasSubstr("holds no writes"));
}

TEST_F(RebuildTest, InspectKnowsEveryKindOfFile) {
  restore(options);
  frame::generate_key_file(scratch / "key");
  const table::Table table(scratch / "table", kCapacity);
  EXPECT_THAT(facts(old)["log ends at"], HasSubstr("write 11 in epoch 1"));
  EXPECT_EQ(facts(options.past.backup)["state at"], "write 5 in epoch 1");
  EXPECT_EQ(facts(options.folder / "checkpoint")["state at"], "write 5 in epoch 1");
  EXPECT_EQ(facts(options.folder / "promise")["founded"], "yes");
  EXPECT_EQ(facts(wal::segment_path(old, 1))["positions"], fmt::format("0 to {}", log.end().position.value));
  EXPECT_EQ(facts(scratch / "key")["kind"], "key file");
  EXPECT_EQ(facts(scratch / "table")["serving"], "no: starting");
  std::ofstream(scratch / "text") << "something else";
  EXPECT_THAT(error_of([&] { facts(scratch / "text"); }), HasSubstr("not one of"));
}

}  // namespace
}  // namespace tidecast::disk::test
