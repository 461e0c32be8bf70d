#include "disk/snapshot_file.hpp"

#include "disk/archive.hpp"
#include "disk/inspect.hpp"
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
  // These pages fail as they do when memory is short.
  ::mprotect(cramped.memory().data() + kCapacity, cramped.view().size() - kCapacity, PROT_READ);
  EXPECT_THAT([&] { SnapshotFile(scratch / "backup").load(cramped, nullptr); },
              testing::ThrowsMessage<std::exception>(AllOf(HasSubstr("no room"), Not(HasSubstr("damaged")))));
  table::Table small(1 << 20);
  EXPECT_THAT([&] { SnapshotFile(scratch / "backup").load(small, nullptr); },
              testing::ThrowsMessage<Error>(AllOf(HasSubstr("raise `memory`"), Not(HasSubstr("damaged")))));
}

// As release 0.5.1 wrote of a damaged table: every checksum is right, and the state's hash is not.
TEST(SnapshotFile, InspectRefusesWhatCannotBeLoaded) {
  const Scratch scratch;
  const auto inspect_with = [&](std::uint64_t hash) {
    Buffer bytes;
    const Sink sink = [&](Bytes more) { append(bytes, more); };
    snapshot::write_preamble({kCapacity}, sink);
    store_at<std::uint32_t>(&bytes[kBackupMagic.size()], 3);
    store_at(&bytes[kBackupMagic.size() + 4], wal::checksum(Bytes(bytes).last(8)));
    snapshot::BlockWriter blocks;
    blocks.write(snapshot::BlockKind::start, bytes_of(log::Point{}), sink);
    blocks.write(snapshot::BlockKind::end, bytes_of(snapshot::End{.hash = hash}), sink);
    sink(bytes_of(BackupTrailer{}));
    std::ofstream(scratch / "backup", std::ios::binary) << to_text(bytes);
    inspect(scratch / "backup", [](std::string_view, const std::string&) {});
  };
  EXPECT_NO_THROW(inspect_with(0));
  EXPECT_THAT([&] { inspect_with(1); }, testing::ThrowsMessage<Error>(HasSubstr("where its source had")));
}

// Flips bits of a small backup in turn, and returns those that `inspect` of `inspected` lets pass.
std::vector<std::size_t> unnoticed_bits(const fs::path& backup, const fs::path& inspected) {
  Log log{1};
  log.open(Epoch{1});
  log.write(2, 10);
  Buffer bytes;
  log.write_snapshot([&](Bytes more) { append(bytes, more); });
  append(bytes, bytes_of(BackupTrailer{ClusterId{7}}));
  const auto passes = [&] {
    std::ofstream(backup, std::ios::binary) << to_text(bytes);
    try {
      inspect(inspected, [](std::string_view, const std::string&) {});
      return true;
    } catch (const Error&) {
      return false;
    }
  };
  EXPECT_TRUE(passes());
  std::vector<std::size_t> unnoticed;
  // Every bit of the preamble, and at least one of each later byte.
  for (std::size_t bit = 0; bit < 8 * bytes.size(); bit += bit < 192 ? 1 : 7) {
    bytes[bit / 8] ^= std::byte{1} << bit % 8;
    if (passes()) unnoticed.push_back(bit);
    bytes[bit / 8] ^= std::byte{1} << bit % 8;
  }
  return unnoticed;
}

TEST(SnapshotFile, InspectNoticesDamageToAnyByteOfABackup) {
  const Scratch scratch;
  EXPECT_THAT(unnoticed_bits(scratch / "backup", scratch / "backup"), testing::IsEmpty());
}

TEST(SnapshotFile, InspectOfAnArchiveNoticesDamageToAnyByteOfAGapsBackup) {
  const Scratch scratch;
  const fs::path archive = scratch / "archive";
  const ArchiveWriter writer(archive, ClusterId{7});
  EXPECT_THAT(unnoticed_bits(gap_backup_path(archive, Sequence{2}), archive), testing::IsEmpty());
}

}  // namespace
}  // namespace tidecast::disk::test
