#include "disk/freer.hpp"

#include <gtest/gtest.h>

#include "base/test_scratch.hpp"
#include "disk/checkpoint_file.hpp"

namespace tidecast::disk {
namespace {

class FreerTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kSize = 10 * wal::File::kShrinkBytes;

  wal::File make(const char* name) const {
    wal::File file(scratch / name, wal::File::Mode::create);
    file.allocate(0, kSize);
    return file;
  }

  Scratch scratch;
  Doorbell doorbell;
  Failure failure{doorbell};
  Freer freer{{}, failure};
};

TEST_F(FreerTest, WaitsUntilTheRoomIsBack) {
  wal::File file = make("old");
  const wal::File same(scratch / "old", wal::File::Mode::read);
  std::filesystem::remove(scratch / "old");
  freer.add(std::move(file));
  freer.hurry(0, kSize / 2);
  EXPECT_LE(same.size(), kSize / 2);
  freer.hurry(0, 2 * kSize);
  EXPECT_EQ(same.size(), 0);
  EXPECT_EQ(freer.freed_bytes(), kSize);
  EXPECT_EQ(freer.unfreed_bytes(), 0);
}

TEST_F(FreerTest, LeavesAFileThatHasAName) {
  freer.add(make("linked"));
  freer.hurry(0, kSize);
  EXPECT_EQ(std::filesystem::file_size(scratch / "linked"), kSize);
  EXPECT_EQ(freer.freed_bytes(), 0);
  EXPECT_EQ(freer.unfreed_bytes(), 0);
}

TEST(CheckpointRoom, IsReservedAheadButNotBeyondWhatWasExpected) {
  constexpr std::uint64_t kExpected = 20 << 20;
  const Scratch scratch;
  const Folder folder(scratch / "voter", Folder::Access::create);
  CheckpointWriter checkpoint(folder.unfinished("checkpoint"), kExpected);
  const Buffer piece(WriteBehind::kPieceBytes, std::byte{1});
  std::uint64_t most_ahead = 0;
  while (checkpoint.stream_bytes() < kExpected + 4 * piece.size()) {
    checkpoint.append(piece);
    most_ahead = std::max(most_ahead, checkpoint.reserved_bytes() - checkpoint.stream_bytes());
    EXPECT_LE(checkpoint.reserved_bytes(), std::max(checkpoint.stream_bytes(), kExpected));
  }
  EXPECT_GT(most_ahead, 2 * piece.size());
}

}  // namespace
}  // namespace tidecast::disk
