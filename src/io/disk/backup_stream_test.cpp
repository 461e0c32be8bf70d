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
  Spool spool(folder / "", [] { return 0; });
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
  Spool spool(folder / "", [] { return UINT64_MAX / 2; });
  spool.write(Buffer(Spool::kMemoryBytes));
  EXPECT_THAT([&] { spool.write(Buffer(1)); }, ThrowsMessage<Error>(HasSubstr("too full")));
}

// Of the files with no name that this process holds in that folder.
std::uint64_t spooled_in(const std::filesystem::path& folder) {
  std::uint64_t bytes = 0;
  std::error_code gone;
  for (const std::filesystem::path& fd : std::filesystem::directory_iterator("/proc/self/fd")) {
    if (std::filesystem::read_symlink(fd, gone).parent_path() == folder)
      bytes += std::filesystem::file_size(fd);
  }
  return bytes;
}

TEST(Spool, GivesItsRoomBackAsSoonAsItFails) {
  const Scratch scratch;
  const std::filesystem::path folder = std::filesystem::canonical(scratch / "");
  std::uint64_t least_free = 0;
  Spool spool(folder, [&] { return least_free; });
  spool.write(Buffer(Spool::kMemoryBytes + 1));
  EXPECT_GT(spooled_in(folder), Spool::kMemoryBytes);
  least_free = UINT64_MAX / 2;
  EXPECT_THROW(spool.expect_room(), Error);
  spool.close(std::make_exception_ptr(Error("too full")));
  EXPECT_EQ(spooled_in(folder), 0);
}

TEST(BackupStream, StopEndsOneThatNobodyPolls) {
  snapshot::TestBook book(1 << 20);
  std::stop_source stop;
  auto sending =
      std::async(std::launch::async, [&] { send_backup(book.feed, [](Bytes) {}, stop.get_token()); });
  stop.request_stop();
  EXPECT_THROW(sending.get(), Error);
}

TEST(BackupStream, NeverSendsAWriteThatIsTakenBack) {
  snapshot::TestBook book(1 << 20);
  book.holds_commits = true;
  book.put("key", "uncommitted");
  Buffer sent;
  auto sending = std::async(std::launch::async,
                            [&] { send_backup(book.feed, [&](Bytes bytes) { append(sent, bytes); }, {}); });
  for (int turn = 0; turn < 100; turn++) {
    book.feed.poll(book.applied);
    EXPECT_EQ(sending.wait_for(1ms), std::future_status::timeout);
  }
  book.step_down();
  // On a busy machine it may start only now, and then it succeeds.
  while (sending.wait_for(1ms) == std::future_status::timeout) book.feed.poll(book.applied);
  EXPECT_THAT(std::string(to_text(sent)), testing::Not(HasSubstr("uncommitted")));
}

}  // namespace
}  // namespace tidecast::disk
