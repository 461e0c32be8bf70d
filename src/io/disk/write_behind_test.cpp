#include "disk/write_behind.hpp"

#include <gtest/gtest.h>

#include <semaphore>

#include "base/clock.hpp"
#include "base/random.hpp"

namespace tidecast::disk {
namespace {

constexpr std::size_t kPiece = WriteBehind::kPieceBytes;

TEST(WriteBehind, WritesEveryByteInOrderWhateverTheDisksPace) {
  Random random(1), pace(2);
  Buffer appended, written;
  WriteBehind behind([&](std::uint64_t offset, Bytes bytes) {
    EXPECT_EQ(offset, written.size());
    EXPECT_EQ(bytes.size() % wal::kBlock, 0);
    if (pace.below(4) == 0) std::this_thread::sleep_for(10ms);
    append(written, bytes);
  });
  while (appended.size() < 30 << 20) {
    const Buffer bytes(random.below(3 * kPiece), static_cast<std::byte>(1 + random.below(255)));
    behind.append(bytes);
    append(appended, bytes);
    if (random.below(20) != 0) continue;
    EXPECT_EQ(behind.drain(), appended.size() / kPiece * kPiece);
    EXPECT_EQ(written.size(), appended.size() / kPiece * kPiece);
  }
  behind.finish();
  appended.resize(wal::whole_blocks(appended.size()));
  EXPECT_TRUE(written == appended);
}

TEST(WriteBehind, TheCallerGoesOnWhileTheDiskWorks) {
  std::binary_semaphore begun(0), let_go(0);
  std::vector<std::size_t> sizes;
  WriteBehind behind([&](std::uint64_t offset, Bytes bytes) {
    sizes.push_back(bytes.size());
    if (offset > 0) return;
    begun.release();
    let_go.acquire();
  });
  behind.append(Buffer(kPiece));
  begun.acquire();
  behind.append(Buffer(3 * kPiece));
  let_go.release();
  behind.finish();
  EXPECT_EQ(sizes, (std::vector{kPiece, 3 * kPiece}));
}

TEST(WriteBehind, AnErrorIsFinal) {
  int writes = 0;
  WriteBehind behind([&](std::uint64_t, Bytes) { fail("write {} failed", ++writes); });
  EXPECT_THROW(behind.append(Buffer(100 * kPiece)), Error);
  EXPECT_THROW(behind.drain(), Error);
  EXPECT_THROW(behind.finish(), Error);
  EXPECT_EQ(writes, 1);
}

}  // namespace
}  // namespace tidecast::disk
