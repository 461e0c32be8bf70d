// Snapshots that are large enough for a loader's helpers to start.
#include <gmock/gmock.h>

#include "snapshot/splicer.hpp"
#include "snapshot/test_book.hpp"
#include "snapshot/writer.hpp"

namespace tidecast::snapshot {
namespace {

constexpr std::uint64_t kCapacity = 2 * Loader::kLoadedAlone, kKeys = 60'000;

class LoadWithHelpers : public testing::TestWithParam<double> {
 protected:
  // The parameter is the share of the table that is used.
  void SetUp() override {
    book.on_record = [&](Bytes record) { append(log, record); };
    book.open_epoch(1);
    for (std::uint64_t key = 0; static_cast<double>(book.table.used()) < GetParam() * kCapacity; ++key)
      if (!book.put(std::to_string(key), book.text(200 + key % 500))) break;
    SnapshotWriter writer(book.feed, {}, 48 * 1024, Records::omitted);
    while (writer.step([&](Bytes bytes) { append(stream, bytes); }) != SnapshotWriter::Step::done) {
      if (!writer.has_scanned()) book.churn(kKeys, 100);
      book.feed.poll(book.applied);
    }
    start = writer.start().position;
  }

  // Returns the copy with the records in place.
  Buffer splice(table::Table& table, std::size_t helpers) {
    Buffer copy;
    Splicer splicer(table, [&](Bytes bytes) { append(copy, bytes); }, {.count = helpers});
    for (Bytes rest = stream; !splicer.is_done();) {
      const std::size_t taken = splicer.take(rest);
      if (taken == 0) fail("the snapshot is cut short");
      most_taken = std::max(most_taken, taken);
      rest = rest.subspan(taken);
      if (splicer.owed() > 0)
        splicer.replay(Bytes(log).subspan(splicer.point()->position.value, splicer.owed()));
    }
    return copy;
  }
  static void load(table::Table& table, Bytes rest, const OmittedRecords& omitted) {
    const Source source = [&](MutableBytes to) {
      copy_bytes(rest.first(to.size()), to);
      rest = rest.subspan(to.size());
    };
    read_preamble(source);
    for (Loader loader(table, omitted, {.count = 2}); !loader.step(source);) continue;
  }
  void expect_the_book(table::Table& table) {
    EXPECT_TRUE(contents_of(table) == contents_of(book.table));
    EXPECT_EQ(table.totals(), book.table.totals());
    EXPECT_TRUE(table.verify());
  }

  TestBook book{kCapacity};
  Buffer log, stream;
  Position start;
  std::size_t most_taken = 0;
};
INSTANTIATE_TEST_SUITE_P(Used, LoadWithHelpers, testing::Values(0.8, 1.0));

TEST_P(LoadWithHelpers, ATransferAndItsCopyGiveTheSameTable) {
  table::Table table(kCapacity);
  const Buffer copy = splice(table, 3);
  EXPECT_GT(most_taken, Loader::kRunBytes / 2);
  expect_the_book(table);
  load(table, copy, {});
  expect_the_book(table);
}

TEST_P(LoadWithHelpers, SoDoesACheckpoint) {
  table::Table table(kCapacity);
  load(table, stream, [&, at = start.value](std::uint64_t most) mutable {
    return Bytes(log).subspan(std::exchange(at, at + most), most);
  });
  expect_the_book(table);
}

TEST_P(LoadWithHelpers, ADamagedBlockIsRefusedAndTheTableCanBeLoadedAgain) {
  table::Table table(kCapacity);
  std::byte& damaged = stream[Loader::kLoadedAlone + Loader::kRunBytes];
  damaged ^= std::byte{1};
  EXPECT_THAT([&] { splice(table, 2); }, testing::ThrowsMessage<Error>(testing::HasSubstr("is damaged")));
  damaged ^= std::byte{1};
  splice(table, 2);
  expect_the_book(table);
}

TEST_P(LoadWithHelpers, ATableThatIsTooSmallIsSaidToBe) {
  table::Table table(Loader::kLoadedAlone * 3 / 4);
  EXPECT_THROW(splice(table, 2), TableError);
}

}  // namespace
}  // namespace tidecast::snapshot
