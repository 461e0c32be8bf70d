#include "disk/spilling_table.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "base/test_scratch.hpp"
#include "snapshot/snapshot.hpp"
#include "snapshot/test_book.hpp"
#include "snapshot/writer.hpp"
#include "writes/misfits.hpp"

namespace tidecast::disk {
namespace {

namespace fs = std::filesystem;
using snapshot::TestBook;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::uint64_t kCapacity = 32 << 20, kBudget = 32 << 10;

Source from(Bytes& stream) {
  return [&stream](MutableBytes out) {
    if (out.size() > stream.size()) fail("cut short");
    copy_bytes(stream.first(out.size()), out);
    stream = stream.subspan(out.size());
  };
}

Buffer still(const TestBook& book) {
  Buffer stream;
  snapshot::write_still(book.table, book.applied, [&](Bytes bytes) { append(stream, bytes); });
  return stream;
}

class SpillingTableTest : public testing::Test {
 protected:
  SpillingTableTest() { fs::create_directory(folder); }

  log::Point load(SpillingTable& table, Bytes stream, Bytes log = {}) {
    snapshot::read_preamble(from(stream));
    return table.load(from(stream),
                      [&](std::uint64_t most) { return std::exchange(log, log.subspan(most)).first(most); });
  }
  // Through a node's own loader.
  static void expect_state_of(const TestBook& book, SpillingTable& table) {
    EXPECT_EQ(table.used(), book.table.used());
    Buffer saved;
    table.save(kCapacity, book.applied, [&](Bytes bytes) { append(saved, bytes); });
    Bytes stream = saved;
    table::Table copy(snapshot::read_preamble(from(stream)).capacity);
    snapshot::load(from(stream), copy);
    const auto contents = snapshot::contents_of(book.table);
    EXPECT_TRUE(snapshot::contents_of(copy) == contents);
    std::size_t visits = 0;
    table.for_each([&](const auto&, const auto&) { ++visits; });
    EXPECT_EQ(visits, contents.size());
  }
  // It has no name, so only its descriptor leads to it.
  fs::path spill_file() const {
    for (const auto& fd : fs::directory_iterator("/proc/self/fd")) {
      std::error_code error;
      if (fs::read_symlink(fd, error).parent_path() == folder) return fd;
    }
    fail("nothing has spilled");
  }

  Scratch scratch;
  const fs::path folder = scratch / "spill";
};

TEST_F(SpillingTableTest, LoadsASnapshotOfAChangingBookAndFollowsItsLogInLittleMemoryAndBoundedRoom) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    TestBook book(kCapacity, seed);
    const std::uint64_t keys = 500U << seed;
    book.open_epoch(1);
    for (std::uint64_t i = 0; i < keys / 2; ++i) book.churn(keys);

    Buffer stream, log;
    book.on_record = [&](Bytes record) { append(log, record); };
    snapshot::SnapshotWriter writer(book.feed, {}, 2048,
                                    seed % 2 == 0 ? snapshot::Records::carried : snapshot::Records::omitted);
    book.feed.poll(book.applied);
    Random random(seed);
    const auto change = [&] { random.chance(0.01) ? book.open_epoch(50) : book.churn(keys); };
    const Sink sink = [&](Bytes bytes) {
      append(stream, bytes);
      if (!writer.has_scanned()) change();
    };
    while (writer.step(sink) != snapshot::SnapshotWriter::Step::done) {
      if (writer.has_scanned()) book.feed.poll(book.applied);
    }
    SpillingTable table(folder, kBudget);
    EXPECT_EQ(load(table, stream, log).sequence, book.applied.sequence);
    expect_state_of(book, table);

    book.on_record = [&](Bytes bytes) {
      const log::Record record = log::take_record(bytes).value();
      ASSERT_TRUE(table.prepare(record).empty());
      ASSERT_TRUE(table.apply(record, true));
      ASSERT_EQ(table.hash(), book.table.hash());
      ASSERT_LT(table.table().used(), 2 * (kBudget + book.table.totals().once_bytes));
    };
    for (std::uint64_t i = 0; i < keys; ++i) change();
    expect_state_of(book, table);
    EXPECT_LT(fs::file_size(spill_file()), 3 * book.table.used());
    EXPECT_TRUE(fs::is_empty(folder));
  }
}

TEST_F(SpillingTableTest, OneRecordMayTouchMoreThanTheTableHolds) {
  TestBook book(kCapacity);
  Buffer requests;
  for (int i = 0; i < 80; ++i) {
    const std::string key = std::string(kMaxKeyBytes - 2, 'k') + std::to_string(i);
    book.put(key, book.text(kMaxValueBytes));
    writes::encode_write(std::array{writes::Clause{writes::Verb::patch, key, "new", 1000}}, requests);
  }
  SpillingTable table(folder, kBudget);
  load(table, still(book));
  book.on_record = [&](Bytes bytes) {
    const log::Record record = log::take_record(bytes).value();
    table.prepare(record);
    ASSERT_TRUE(table.apply(record));
  };
  book.write_record(requests);
  table.table_with("none");
  expect_state_of(book, table);
}

TEST_F(SpillingTableTest, APatchOfALargeValueBringsNothingIn) {
  TestBook book(kCapacity);
  for (int i = 0; i < 20; ++i) book.put(std::to_string(i), book.text(100'000));
  SpillingTable table(folder, kBudget);
  load(table, still(book));
  table.table_with("none");
  book.on_record = [&](Bytes bytes) {
    const log::Record record = log::take_record(bytes).value();
    table.prepare(record);
    ASSERT_TRUE(table.apply(record));
    ASSERT_EQ(table.table().keys(), 0);
  };
  for (std::uint32_t i = 0; i < 200; ++i) {
    Buffer request;
    const std::string key = std::to_string(i % 20), bytes = book.text(30);
    writes::encode_write(std::array{writes::Clause{writes::Verb::patch, key, bytes, i}}, request);
    book.write_record(request);
  }
  EXPECT_EQ(table.hash(), book.table.hash());
  expect_state_of(book, table);
}

TEST_F(SpillingTableTest, OwedPatchesKeepTheirPlaceAmongOtherChanges) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    TestBook book(kCapacity, seed);
    Random random(seed);
    const auto any_key = [&] { return std::to_string(random.below(60)); };
    const auto any_value = [&] { return book.text(random.chance(0.2) ? 100 : 3000 + random.below(9000)); };
    const auto change = [&] {
      Buffer requests;
      for (auto left = 1 + random.below(8); left > 0; --left) {
        const std::string key = any_key(), value = any_value();
        const auto offset = static_cast<std::uint32_t>(random.below(64));
        const writes::Clause clause =
            random.chance(0.9)
                ? writes::Clause{writes::Verb::patch, key, std::string_view(value).substr(70, 20), offset}
            : random.chance(0.7) ? writes::Clause{writes::Verb::put, key, value}
                                 : writes::Clause{writes::Verb::remove, key};
        writes::encode_write(std::array{clause}, requests);
      }
      book.write_record(requests);
    };
    for (int i = 0; i < 100; ++i) book.put(any_key(), any_value());

    Buffer stream;
    snapshot::SnapshotWriter writer(book.feed, {}, 2048, snapshot::Records::carried);
    book.feed.poll(book.applied);
    const Sink sink = [&](Bytes bytes) {
      append(stream, bytes);
      if (!writer.has_scanned()) change();
    };
    while (writer.step(sink) != snapshot::SnapshotWriter::Step::done) {
      if (writer.has_scanned()) book.feed.poll(book.applied);
    }
    SpillingTable table(folder, kBudget);
    load(table, stream);

    book.on_record = [&](Bytes bytes) {
      const log::Record record = log::take_record(bytes).value();
      ASSERT_TRUE(table.prepare(record, [](std::string_view key) { return key == "7"; }).empty());
      ASSERT_TRUE(table.apply(record, true));
    };
    for (int i = 0; i < 1500; ++i) change();
    expect_state_of(book, table);
  }
}

TEST_F(SpillingTableTest, LeavesOutAllOfAWriteThatDoesNotFitASpilledKey) {
  TestBook book(kCapacity);
  for (int i = 0; i < 1000; ++i) book.put(std::to_string(i), book.text(100));
  const std::string large = book.text(100'000);
  book.put("large", large);
  SpillingTable table(folder, kBudget);
  load(table, still(book));
  table.table_with("none");
  ASSERT_EQ(table.table().keys(), 0);

  book.put("1", book.text(200));  // The copy misses this.
  book.on_record = [&](Bytes bytes) {
    const log::Record record = log::take_record(bytes).value();
    EXPECT_THAT(table.prepare(record), testing::ElementsAre(book.applied.sequence));
    EXPECT_TRUE(table.apply(record));
  };
  Buffer request;
  writes::encode_write(std::array{writes::Clause{writes::Verb::put, "2", "new"},
                                  writes::Clause{writes::Verb::patch, "large", "patched", 0},
                                  writes::Clause{writes::Verb::patch, "1", "x", 150}},
                       request);
  book.write_record(request);
  EXPECT_EQ(table.table_with("2").find({table::Space::user, "2"}).value().value.size(), 100);
  EXPECT_TRUE(to_text(table.table_with("large").find({table::Space::user, "large"}).value().value) == large);
  EXPECT_THAT(writes::left_out_of(table.table()), testing::ElementsAre(book.applied.sequence));
}

TEST_F(SpillingTableTest, RefusesAStateWithAnotherHashThoughItsChecksumsAreRight) {
  TestBook book(kCapacity);
  for (int i = 0; i < 4000; ++i) book.put(std::to_string(i), book.text(100));
  const Buffer sound = still(book);
  Buffer wrong(sound.begin(), sound.begin() + snapshot::kPreambleBytes);
  snapshot::BlockReader reader;
  snapshot::BlockWriter writer;
  int number = 0;
  for (Bytes rest = Bytes(sound).subspan(wrong.size()); const auto block = reader.take(rest);) {
    Buffer body(block->body.begin(), block->body.end());
    if (++number == 2) body.back() ^= std::byte{1};
    writer.write(block->kind, body, [&](Bytes bytes) { append(wrong, bytes); });
  }
  SpillingTable table(folder, kBudget);
  EXPECT_THAT([&] { load(table, wrong); }, ThrowsMessage<Error>(HasSubstr("where its source had")));
}

TEST_F(SpillingTableTest, BlamesNoInputForAFileThatIsDamagedOrCannotBeMade) {
  TestBook book(kCapacity);
  for (int i = 0; i < 4000; ++i) book.put(std::to_string(i), book.text(100));
  SpillingTable table(folder, kBudget), homeless(folder / "none", kBudget);
  EXPECT_THAT([&] { load(homeless, still(book)); }, ThrowsMessage<snapshot::TableError>(HasSubstr("TMPDIR")));

  load(table, still(book));
  const Fd file(::open(spill_file().c_str(), O_WRONLY | O_CLOEXEC));
  ASSERT_EQ(::pwrite(file.get(), "damage!!", 8, 64), 8);
  const auto is_damaged = ThrowsMessage<snapshot::TableError>(HasSubstr("is damaged"));
  EXPECT_THAT([&] { table.for_each([](const auto&, const auto&) {}); }, is_damaged);
  const auto read_all = [&] {
    for (int i = 0; i < 4000; ++i) table.table_with(std::to_string(i));
  };
  EXPECT_THAT(read_all, is_damaged);
}

TEST(SpillIndex, TellsApartEntriesOfOneHashAndLosesNoneToARemoval) {
  SpillIndex index;
  std::map<std::uint64_t, std::uint64_t> hashes;  // By place.
  Random random(1);
  for (std::uint64_t place = 8; place <= 8 * 20'000; place += 8) {
    // All in one shard, and many at its end, so that their run wraps.
    const std::uint64_t hash = (random.chance(0.02) ? UINT64_MAX : random.next()) >> 54 << 54;
    index.add(hashes[place] = hash, place);
    if (!random.chance(0.8)) continue;
    const auto gone = hashes.lower_bound(random.below(place));
    ASSERT_TRUE(index.take(gone->second, [&](std::uint64_t at) { return at == gone->first; }));
    ASSERT_FALSE(index.move(gone->second, gone->first, gone->first));
    hashes.erase(gone);
  }
  for (const auto& [place, hash] : hashes) ASSERT_TRUE(index.move(hash, place, place));
}

}  // namespace
}  // namespace tidecast::disk
