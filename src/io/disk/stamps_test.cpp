// Damage to what was written last is told from a write that a power cut tore.
#include <bitset>

#include "disk/archive.hpp"
#include "disk/promise_file.hpp"
#include "disk/rebuild.hpp"
#include "disk/stored_log.hpp"
#include "disk/test_voter.hpp"
#include "wal/last_batch.hpp"
#include "wal/slot.hpp"
#include "wal/writer.hpp"

namespace tidecast::disk::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using wal::kBlock;
using wal::kSector;
constexpr std::size_t kSmallBatch = 2 * kBlock, kSectors = kSmallBatch / kSector;

std::string read_at(const fs::path& path, std::uint64_t offset, std::size_t size) {
  std::string bytes(size, '\0');
  std::ifstream(path, std::ios::binary).seekg(offset).read(bytes.data(), std::ssize(bytes));
  return bytes;
}

std::string noise(std::size_t size) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes,
                        [random = Random(size)]() mutable { return static_cast<char>(random.next()); });
  return bytes;
}

// The sectors that `written` names are those of `after`.
std::string mix(std::string before, const std::string& after, std::bitset<kSectors> written) {
  for (std::size_t sector = 0; sector < kSectors; ++sector) {
    if (written[sector]) before.replace(sector * kSector, kSector, after, sector * kSector, kSector);
  }
  return before;
}

bool has_whole_block(std::uint32_t written) { return (written & 0xff) == 0xff || written >> 8 == 0xff; }

// Three small batches, in a folder whose other files tell nothing of the last, as after a power cut.
class LastBatchTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kLast = kBlock + 2 * kSmallBatch;

  void SetUp() override {
    Voter voter({.folder = scratch / "voter"});
    log.open(Epoch{1});
    for (int batch = 0; batch < 3; ++batch) {
      before = log.end();
      log.write(1, 1000);
      voter.sync(log);
    }
    fs::create_directory(folder);
    for (const fs::path& file : {segment, folder / "promise"})
      fs::copy(scratch / "voter" / file.filename(), folder);
    std::ofstream(folder / wal::kLastBatchFile).close();
    whole = read_at(segment, kLast, kSmallBatch);
  }

  // What a file that is reused holds there.
  static std::string older_bytes() {
    std::string bytes(kSmallBatch, '\0');
    wal::stamp(wal::tag_of(7), kLast, {}, to_bytes(noise(3000)), reinterpret_cast<std::byte*>(bytes.data()));
    return bytes;
  }

  std::string start_error() const {
    return error_of([&] { const Voter voter({.folder = folder}); });
  }

  Scratch scratch;
  const fs::path folder = scratch / "image", segment = wal::segment_path(folder, 1);
  Log log{1};
  log::Point before;
  std::string whole;
};

TEST_F(LastBatchTest, NoSubsetOfItsSectorsIsTakenForDamage) {
  const wal::Tag tag = wal::tag_of(wal::SegmentReader(segment).label().salt);
  Buffer content(kSmallBatch);
  for (const std::string& old : {std::string(kSmallBatch, '\0'), older_bytes()}) {
    for (std::uint32_t written = 0; written < 0xffff; ++written) {
      const std::string bytes = mix(old, whole, written);
      const wal::StampedBlocks blocks{kLast, to_bytes(bytes)};
      ASSERT_TRUE(blocks.has_unwritten_sector(tag)) << written;
      ASSERT_EQ(blocks.read(tag, content.data()) == 1, has_whole_block(written)) << written;
      ASSERT_EQ(blocks.is_unwritten(tag), written == 0) << written;
    }
  }
}

TEST_F(LastBatchTest, AVoterStartsFromATearAndWritesOn) {
  Random random(1);
  std::vector<std::uint32_t> tears{0, 0x0001, 0x0100, 0x8000, 0x00ff, 0xff00, 0xfefe, 0x7f7f};
  while (tears.size() < 24) tears.push_back(random.below(0x10000));
  for (const std::uint32_t written : tears) {
    SCOPED_TRACE(written);
    const Options options{.folder = scratch / std::to_string(written)};
    fs::copy(folder, options.folder);
    const std::string old = random.chance(0.5) ? older_bytes() : std::string(kSmallBatch, '\0');
    write_at(options.folder / segment.filename(), kLast, mix(old, whole, written));
    Log later = log;
    if (!has_whole_block(written)) later.cut(before);
    {
      Voter voter(options);
      ASSERT_EQ(voter.end, later.end().position);
      later.write(1, 10);
      voter.sync(later);
    }
    // What is left of a torn batch could pass for part of another in its place.
    EXPECT_EQ(wal::survey(options.folder, 0).segments.size(),
              written == 0 || has_whole_block(written) ? 1 : 2);
    EXPECT_TRUE(
        std::ranges::equal(Voter(options).read_log(Sequence{1}), later.range({}, later.end().position)));
  }
}

TEST_F(LastBatchTest, ATearMayLeaveNoiseInAnyOneBlockOfALongBatch) {
  {
    Voter voter({.folder = folder});
    log.write(1, 20'000);
    voter.sync(log);
  }
  const std::uint64_t start = kLast + kSmallBatch, end = wal::survey(folder, 0).segments.back().used;
  const std::string batch = read_at(segment, start, end - start);
  for (std::uint64_t noisy = start; noisy < end; noisy += kBlock) {
    for (std::uint64_t other = start; other < end; other += kBlock) {
      if (other == noisy) continue;
      write_at(segment, start, batch);
      write_at(segment, noisy, noise(kBlock));
      write_at(segment, other, std::string(kBlock, '\0'));
      ASSERT_FALSE(wal::survey(folder, 0).damaged) << noisy << " " << other;
      write_at(segment, other, noise(kBlock));
      ASSERT_TRUE(wal::survey(folder, 0).damaged) << noisy << " " << other;
    }
  }
}

TEST_F(LastBatchTest, TheNoiseOfTwoPowerCutsIsNoDamage) {
  write_at(segment, kLast, noise(kBlock) + std::string(kBlock, '\0'));
  // The next write goes to that place, if a start goes on in this segment.
  if (wal::resume(Folder(folder, Folder::Access::write).directory(), wal::survey(folder, 0)))
    write_at(segment, kLast + kBlock, noise(kBlock));
  EXPECT_EQ(Voter({.folder = folder}).end, before.position);
}

TEST_F(LastBatchTest, NoiseDoesNotOutliveTheReuseOfItsSegment) {
  write_at(segment, kLast, noise(kBlock) + std::string(kBlock, '\0'));
  const wal::Segment old = wal::survey(folder, 0).segments.back();
  const Folder locked(folder, Folder::Access::write);
  wal::recycle_spare(locked.directory(), 9, old, old.size);
  const fs::path reused = wal::segment_path(folder, 9);
  write_at(reused, kLast - kBlock, noise(kBlock));
  EXPECT_FALSE(wal::SegmentReader(reused).is_damaged_at(kLast - kBlock));
}

TEST_F(LastBatchTest, DamageToAnyTwoOfItsSectorsIsFound) {
  for (std::size_t first = 0; first < kBlock; first += kSector) {
    for (const std::size_t second : {kBlock, kBlock + first, kSmallBatch - kSector}) {
      for (const std::size_t byte : {0UL, 34UL, 100UL, kSector - 8, kSector - 1}) {
        for (const std::size_t sector : {first, second}) flip_byte(segment, kLast + sector + byte);
        ASSERT_TRUE(wal::survey(folder, 0).damaged) << first << " " << second << " " << byte;
        write_at(segment, kLast, whole);
      }
    }
  }
}

TEST_F(LastBatchTest, NeitherAStartNorAToolTakesNoiseForATear) {
  write_at(segment, kLast, noise(kSmallBatch));
  const auto names_it = AllOf(HasSubstr(segment.string()), HasSubstr("was not torn"));
  EXPECT_THAT(start_error(), names_it);
  EXPECT_THAT(error_of([&] { const StoredLog stored(folder); }), names_it);
  EXPECT_THAT(error_of([&] { recover_accepting_loss(folder); }), names_it);

  fs::remove(folder / wal::kLastBatchFile);
  EXPECT_THAT(start_error(), names_it);
  const Rebuilt rebuilt = recover_accepting_loss(folder);
  EXPECT_EQ(rebuilt.kept, before.sequence);
  EXPECT_THAT(describe(rebuilt), HasSubstr("may have been acknowledged"));
}

TEST_F(LastBatchTest, NoiseAfterTheEndThatACleanStopKnewIsNoBatch) {
  write_at(segment, kLast + kSmallBatch, noise(kSmallBatch));
  EXPECT_FALSE(wal::survey(folder, 1, log.end().position).damaged);
  EXPECT_TRUE(wal::survey(folder, 1).damaged);
  write_at(segment, kLast, noise(kSmallBatch));
  EXPECT_TRUE(wal::survey(folder, 1, log.end().position).damaged);
}

TEST_F(LastBatchTest, AnArchiveReportsItAndFetchesItAgain) {
  const fs::path archive = scratch / "archive";
  const Bytes last = log.range(before.position, log.end().position);
  {
    ArchiveWriter writer(archive, ClusterId{7});
    writer.append(log.range({}, before.position));
    writer.append(last);
  }
  fs::remove(archive / wal::kLastBatchFile);
  ruin_batch(wal::segment_path(archive, 0), kBlock + kSmallBatch + 100);
  EXPECT_THAT(error_of([&] { StoredLog(archive).expect_no_lost_end(); }), HasSubstr("cannot be read"));
  ArchiveWriter(archive, ClusterId{7}).append(last);
  const StoredLog mended(archive);
  mended.expect_no_lost_end();
  EXPECT_EQ(mended.last().value().last(), log.end().sequence);
}

class VoteTest : public testing::Test {
 protected:
  void SetUp() override {
    const Folder locked(folder, Folder::Access::create);
    PromiseFile::create(locked, {.epoch = Epoch{1}});
    PromiseFile promise = PromiseFile::take_over(locked);
    promise.save({.epoch = Epoch{2}});
    slot = kBlock + (promise.saves() + 1) % 2 * wal::kSlotBytes;
    old = read_at(file, slot, wal::kSlotBytes);
    promise.save({.epoch = Epoch{3}});
    whole = read_at(file, slot, wal::kSlotBytes);
  }
  Epoch epoch() const { return PromiseFile(file, wal::File::Mode::read_shared).promise().epoch; }

  Scratch scratch{"/dev/shm"};
  const fs::path folder = scratch / "voter", file = folder / "promise";
  std::uint64_t slot = 0;
  std::string old, whole;
};

TEST_F(VoteTest, EverySubsetOfASavesSectorsLeavesThatVoteOrTheOneBefore) {
  for (std::uint32_t written = 0; written <= 0xffff; ++written) {
    write_at(file, slot, mix(old, whole, written));
    ASSERT_EQ(epoch(), Epoch{has_whole_block(written) ? 3U : 2U}) << written;
  }
}

TEST_F(VoteTest, OneBadBlockCostsNothingAndTwoAreFound) {
  for (const std::uint64_t block : {slot, slot + kBlock}) {
    for (const std::string& bytes : {noise(kBlock), std::string(kBlock, '\0')}) {
      write_at(file, block, bytes);
      EXPECT_EQ(epoch(), Epoch{3});
      write_at(file, slot, whole);
    }
  }
  for (const std::uint64_t byte : {0UL, 8UL, kSector - 8, kSector - 1, kBlock - 100}) {
    ruin_batch(file, slot + byte);
    EXPECT_THAT(error_of([&] { epoch(); }), HasSubstr("was not torn")) << byte;
    write_at(file, slot, whole);
  }
  write_at(file, slot, noise(wal::kSlotBytes));
  EXPECT_THAT(error_of([&] { const Voter voter({.folder = folder, .allow_volatile = true}); }),
              HasSubstr("was not torn"));
}

TEST_F(VoteTest, OneThatAStartKeptFromATearSurvivesABadBlockToo) {
  write_at(file, slot, mix(old, whole, 0x00ff));
  PromiseFile::take_over(Folder(folder, Folder::Access::write));
  flip_byte(file, slot + 100);
  EXPECT_EQ(epoch(), Epoch{3});
}

TEST_F(VoteTest, TheNoiseOfTwoPowerCutsIsNoDamage) {
  for (const auto& [first, second] : {std::pair(slot, slot + kBlock), std::pair(slot + kBlock, slot)}) {
    write_at(file, slot, old);
    write_at(file, first, noise(kBlock));
    PromiseFile::take_over(Folder(folder, Folder::Access::write));
    write_at(file, second, noise(kBlock));  // The next save goes to the same slot.
    EXPECT_EQ(epoch(), Epoch{2});
  }
}

TEST_F(VoteTest, AFileThatIsCutToTheSizeOfAnOldOneIsDamaged) {
  fs::resize_file(file, 2 * kBlock);
  EXPECT_THAT(error_of([&] { epoch(); }), HasSubstr("is damaged"));
}

}  // namespace
}  // namespace tidecast::disk::test
