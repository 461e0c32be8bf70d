#include "disk/backup_stream.hpp"

#include <gmock/gmock.h>

#include <future>

#include "base/test_scratch.hpp"
#include "disk/spool.hpp"
#include "snapshot/test_book.hpp"

namespace tidecast::disk {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Spool, KeepsTheOrderThroughMemoryAndItsFile) {
  const Scratch folder;
  Spool spool(folder / "", 0);
  Buffer written, read;
  for (int round = 0; round < 2; round++) {
    for (int i = 0; i < 24; i++) {
      const Buffer piece(1 << 20, static_cast<std::byte>(24 * round + i));
      spool.write(piece);
      append(written, piece);
      if (i % 5 == 4) append(read, spool.read({}));
    }
    while (read.size() < written.size()) append(read, spool.read({}));
  }
  spool.close();
  EXPECT_TRUE(spool.read({}).empty());
  EXPECT_TRUE(read == written);
}

TEST(Spool, LeavesRoomOnItsDisk) {
  const Scratch folder;
  Spool spool(folder / "", UINT64_MAX / 2);
  spool.write(Buffer(Spool::kMemoryBytes));
  EXPECT_THAT([&] { spool.write(Buffer(1)); }, ThrowsMessage<Error>(HasSubstr("too full")));
}

TEST(BackupStream, StopEndsOneThatNobodyPolls) {
  snapshot::TestBook book(1 << 20);
  std::stop_source stop;
  auto sending =
      std::async(std::launch::async, [&] { send_backup(book.feed, [](Bytes) {}, stop.get_token()); });
  stop.request_stop();
  EXPECT_THROW(sending.get(), Error);
}

}  // namespace
}  // namespace tidecast::disk
