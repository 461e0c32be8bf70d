#include "disk/snapshot_file.hpp"

#include "base/test_open_bug.hpp"
#include "disk/test_voter.hpp"

namespace tidecast::disk::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

// A voter tells its operator to move a damaged folder away.
TEST(SnapshotFile, IsNotCalledDamagedWhenTheTableFindsNoRoom) {
  const Scratch scratch;
  table::Table whole(2 * kCapacity);
  const Buffer value(kMaxValueBytes);
  for (int key = 0; key < 80; ++key)
    ASSERT_TRUE(whole.put({table::Space::user, std::to_string(key)}, value, {1}));
  whole.publish({1});
  {
    std::ofstream file(scratch / "backup", std::ios::binary);
    snapshot::write_still(whole, {.sequence = {1}}, [&](Bytes bytes) { file << to_text(bytes); });
  }

  table::Table cramped(scratch / "table", whole.capacity());
  fs::resize_file(scratch / "table", kCapacity);  // Pages past the end fail as they do on a full tmpfs.
  EXPECT_THAT([&] { SnapshotFile(scratch / "backup").load(cramped, nullptr); },
              testing::ThrowsMessage<std::exception>(AllOf(HasSubstr("no room"), Not(HasSubstr("damaged")))));
  table::Table small(1 << 20);
  EXPECT_THAT([&] { SnapshotFile(scratch / "backup").load(small, nullptr); },
              testing::ThrowsMessage<Error>(AllOf(HasSubstr("raise `memory`"), Not(HasSubstr("damaged")))));
}

// As release 0.5.1 wrote of a damaged table: every checksum is right, and the state's hash is not.
TEST(SnapshotFile, ACheckRefusesWhatCannotBeLoaded) {
  const Scratch scratch;
  table::Table table(kCapacity);
  {
    std::ofstream file(scratch / "backup", std::ios::binary);
    const Sink sink = [&](Bytes bytes) { file << to_text(bytes); };
    snapshot::write_preamble({kCapacity}, sink);
    snapshot::BlockWriter blocks;
    blocks.write(snapshot::BlockKind::start, bytes_of(log::Point{}), sink);
    blocks.write(snapshot::BlockKind::end, bytes_of(snapshot::End{.hash = table.hash() + 1}), sink);
    sink(bytes_of(BackupTrailer{}));
  }
  ASSERT_THROW(SnapshotFile(scratch / "backup").load(table, nullptr), Error);
  expect_open_bug("K7", [&] { EXPECT_THROW(SnapshotFile(scratch / "backup").check(), Error); });
}

}  // namespace
}  // namespace tidecast::disk::test
