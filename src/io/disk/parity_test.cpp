// One bad block of a batch costs no reader of the log a write.
#include "disk/archive.hpp"
#include "disk/rebuild.hpp"
#include "disk/stored_log.hpp"
#include "disk/test_voter.hpp"

namespace tidecast::disk::test {
namespace {

using wal::kBlock;

void fill_block(const fs::path& path, std::uint64_t offset, char byte) {
  std::fstream(path, std::ios::in | std::ios::out | std::ios::binary).seekp(offset)
      << std::string(kBlock, byte);
}

Buffer records_in(StoredLog& stored) {
  Buffer records;
  stored.for_each_record({}, [&](const log::Record& record) {
    append(records, bytes_of(record.header));
    append(records, record.body);
    return true;
  });
  return records;
}

// The parameter is the size of each write.
class ParityTest : public testing::TestWithParam<std::size_t> {
 protected:
  // Only the segment shows how far the log reaches, as after a power cut.
  void SetUp() override {
    Voter voter({.folder = scratch / "voter"});
    log.open(Epoch{1});
    for (int batch = 0; batch < 2; ++batch) {
      log.write(1, GetParam());
      voter.sync(log);
    }
    fs::create_directory(image);
    for (const std::string& name : {wal::segment_name(1), std::string("promise")})
      fs::copy(scratch / "voter" / name, image);
    used = wal::survey(image, 0).segments.back().used;
  }

  void copy_image() const {
    fs::remove_all(folder);
    fs::copy(image, folder);
  }

  void expect_whole_log(const fs::path& path, bool has_bad_block) const {
    StoredLog stored(path);
    EXPECT_TRUE(std::ranges::equal(records_in(stored), log.range({}, log.end().position)));
    EXPECT_FALSE(stored.is_torn());
    EXPECT_EQ(stored.with_bad_blocks().size(), has_bad_block);
  }

  Scratch scratch;
  const fs::path image = scratch / "image", folder = scratch / "copy", segment = wal::segment_path(folder, 1);
  Log log{1};
  std::uint64_t used = 0;
};

TEST_P(ParityTest, AnyBlockMayBeBadAndAStartWritesItAgain) {
  for (std::uint64_t offset = kBlock; offset < used; offset += kBlock) {
    for (const char byte : {'\0', 'x'}) {
      SCOPED_TRACE(offset);
      copy_image();
      fill_block(segment, offset, byte);
      expect_whole_log(folder, true);
      EXPECT_EQ(Voter({.folder = folder}).end, log.end().position);
      expect_whole_log(folder, false);
    }
  }
}

TEST_P(ParityTest, ARecoveryKeepsTheLastWrite) {
  copy_image();
  flip_byte(segment, used - 2 * kBlock + 60);
  EXPECT_EQ(recover_accepting_loss(folder).kept, log.end().sequence);
}

TEST_P(ParityTest, TwoBadBlocksAreNotTakenForOne) {
  copy_image();
  fill_block(segment, used - kBlock, 'x');
  fill_block(segment, used - 2 * kBlock, 'y');
  EXPECT_EQ(StoredLog(folder).last().value().last().next(), log.end().sequence);
}

TEST_P(ParityTest, AnArchiveIsReadAndMendedLikewise) {
  const fs::path archive = scratch / "archive";
  ArchiveWriter(archive, ClusterId{7}).append(log.range({}, log.end().position));
  fill_block(wal::segment_path(archive, 0), kBlock, 0);
  expect_whole_log(archive, true);
  EXPECT_EQ(ArchiveWriter(archive, ClusterId{7}).resumes_after().value().last(), log.end().sequence);
  expect_whole_log(archive, false);
}

INSTANTIATE_TEST_SUITE_P(Batches, ParityTest, testing::Values(100, 10'000));

}  // namespace
}  // namespace tidecast::disk::test
