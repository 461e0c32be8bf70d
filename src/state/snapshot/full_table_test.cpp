// Whatever a table writes, a table of that size loads.
#include <gtest/gtest.h>

#include "snapshot/snapshot.hpp"
#include "snapshot/splicer.hpp"
#include "snapshot/test_book.hpp"
#include "snapshot/writer.hpp"

namespace tidecast::snapshot {
namespace {

using writes::Verb;

constexpr std::uint64_t kCapacity = 8 << 20;

// Keeps a table full, while its values and its clients' records come, go, grow and shrink.
class Crowd {
 public:
  explicit Crowd(std::uint64_t seed) : book(kCapacity, seed), random(seed) {
    book.open_epoch(1);
    while (put(keys_++, 100 << random.below(7))) continue;
  }

  // Frees up to half of the table, and fills it again in another way.
  void change() {
    const std::uint64_t goal =
        book.table.store().totals().used - random.below(kCapacity >> (1 + random.below(8)));
    const bool shrinks = random.chance(0.4);
    for (std::uint64_t tries = 0; tries < keys_ && book.table.store().totals().used > goal; ++tries) {
      const std::uint64_t key = next_++ % keys_;
      shrinks ? put(key, 8) : book.write({Verb::remove, std::to_string(key)});
      book.write({Verb::forget, "client" + std::to_string(key)});
    }
    for (int i = 0; i < 20; ++i) book.write({Verb::patch, std::to_string(random.below(keys_)), book.text(8)});
    const std::size_t size = 256 << random.below(11);
    for (std::uint64_t tries = 0, key = random.below(keys_); tries < keys_ && put(key++ % keys_, size);
         ++tries)
      if (random.chance(0.2)) use_name("client" + std::to_string(key));
  }

  TestBook book;
  Random random;
  std::uint64_t most_used = 0;

 private:
  bool put(std::uint64_t key, std::size_t size) {
    return note(book.put(std::to_string(key), book.text(size - random.below(size / 2))));
  }
  void use_name(const std::string& name) {
    if (random.chance(0.3)) {
      note(book.write({.verb = Verb::claim, .key = name, .claim = writes::kAnyClaim}));
      return;
    }
    for (std::int64_t request = 1; request <= 2; ++request)
      note(book.write({.verb = Verb::once, .key = name, .number = request}));
  }
  bool note(bool is_done) {
    most_used = std::max(most_used, book.table.store().totals().used);
    return is_done;
  }

  std::uint64_t keys_ = 0, next_ = 0;
};

struct Written {
  Buffer stream, log;
};

// As on a primary, whose commits stall now and then. The writes come in bursts, and may stop for good.
Written write_crowded(Crowd& crowd, Records records) {
  TestBook& book = crowd.book;
  Written written;
  book.on_record = [&](Bytes record) { append(written.log, record); };
  book.holds_commits = true;
  SnapshotWriter writer(book.feed, {}, kChunkBytes << crowd.random.below(6), records);
  book.feed.poll(book.applied);
  std::uint64_t bursts = 1 + crowd.random.below(12);
  const Sink sink = [&](Bytes bytes) { append(written.stream, bytes); };
  while (writer.step(sink) != SnapshotWriter::Step::done) {
    if (crowd.random.chance(0.3)) book.commit();
    for (; bursts > 0 && !writer.has_scanned() && crowd.random.chance(0.3); --bursts) crowd.change();
    book.feed.poll(book.applied);
  }
  book.commit();
  book.on_record = [](Bytes) {};
  return written;
}

Bytes take_records(Bytes& log, std::uint64_t most) {
  const Bytes all = log;
  for (Bytes rest = log.first(std::min(most, log.size())); const auto record = log::take_record(rest);)
    log = log.subspan(record->header.size);
  return all.first(all.size() - log.size());
}

// The table's limit has a margin, so being within it would prove little.
void expect_room(const Crowd& crowd, const table::Table& copy) { ASSERT_LE(copy.used(), crowd.most_used); }

// Applies the writes that came after the snapshot's end.
void expect_state(const Crowd& crowd, table::Table& copy, Bytes log) {
  writes::Applier applier(copy);
  while (const auto record = log::take_record(log)) {
    if (record->header.last() <= copy.applied()) continue;
    ASSERT_TRUE(applier.apply(*record));
  }
  EXPECT_TRUE(contents_of(copy) == contents_of(crowd.book.table));
}

void expect_to_load(const Crowd& crowd, Bytes stream, Bytes log) {
  const Source source = [&](MutableBytes out) {
    copy_bytes(stream.first(out.size()), out);
    stream = stream.subspan(out.size());
  };
  table::Table copy(read_preamble(source).capacity);
  Loader loader(copy, [&, rest = log](std::uint64_t most) mutable {
    expect_room(crowd, copy);
    return take_records(rest, std::min(most, log::kMaxRecordBytes));
  });
  while (!loader.step(source)) ASSERT_NO_FATAL_FAILURE(expect_room(crowd, copy));
  expect_state(crowd, copy, log);
}

class FullTable : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FullTable, LoadsItsCheckpoint) {
  Crowd crowd(GetParam());
  const auto [stream, log] = write_crowded(crowd, Records::omitted);
  expect_to_load(crowd, stream, log);
}

TEST_P(FullTable, LoadsItsBackup) {
  Crowd crowd(GetParam() + 1000);
  const auto [stream, log] = write_crowded(crowd, Records::carried);
  expect_to_load(crowd, stream, log);
}

TEST_P(FullTable, LoadsAPeersSnapshotAndTheCheckpointMadeOfIt) {
  Crowd crowd(GetParam() + 2000);
  const auto [stream, log] = write_crowded(crowd, Records::omitted);
  table::Table copy(kCapacity);
  Buffer checkpoint;
  Splicer splicer(copy, [&](Bytes bytes) { append(checkpoint, bytes); });
  for (Bytes blocks = stream, records = log; !splicer.is_done();) {
    blocks = blocks.subspan(splicer.take(blocks));
    if (splicer.owed() > 0) splicer.replay(take_records(records, std::min(splicer.owed(), kMaxBlockBytes)));
    ASSERT_NO_FATAL_FAILURE(expect_room(crowd, copy));
  }
  expect_state(crowd, copy, log);
  expect_to_load(crowd, checkpoint, log);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullTable, testing::Range<std::uint64_t>(0, 16));

}  // namespace
}  // namespace tidecast::snapshot
