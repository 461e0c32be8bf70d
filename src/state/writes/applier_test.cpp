// The applier takes usual items by a path of their own. These tests hold it to the plain decoder.
#include "writes/applier.hpp"

#include "base/error.hpp"
#include "base/random.hpp"
#include "base/team.hpp"
#include "writes/bulk_applier.hpp"
#include "writes/change_encoder.hpp"
#include "writes/test_primary.hpp"

namespace tidecast::writes::test {
namespace {

constexpr std::size_t kKeys = 40;
constexpr std::size_t kLeastValue = 200;

// Sizes lie on both sides of the usual ones.
std::string name_of(std::size_t key) { return std::string(6 + key * 7 % 47, static_cast<char>('0' + key)); }

// Each record starts its clients afresh, and may patch a key that is missing, so it is for replay().
OwnedRecord random_record(Random& random, Sequence previous, std::size_t writes) {
  Buffer noise(1000), body(writes * 8000);
  for (std::byte& byte : noise) byte = static_cast<std::byte>(random.next());
  ChangeEncoder log(body.data());
  std::array<std::uint64_t, 2> requests{};
  std::size_t client = 0;
  for (std::size_t write = 0; write < writes; ++write) {
    std::string key = name_of(random.below(kKeys));
    for (std::uint64_t left = random.below(5); left != 0; --left) {
      if (random.chance(0.8)) key = name_of(random.below(kKeys));
      const double kind = random.fraction();
      if (kind < 0.75) {
        log.patch(key, random.below(kLeastValue), Bytes(noise).subspan(write % 900, 6 + random.below(30)));
      } else if (kind < 0.95) {
        log.put(key, Bytes(noise).first(random.below(2) * kLeastValue + random.below(800)));
      } else {
        log.remove(key);
      }
    }
    if (random.chance(0.8)) {
      const auto hash = BodyHash::of(bytes_of(random.below(1 << 28)));
      const bool is_same = random.chance(0.95);
      if (!is_same) client = random.below(requests.size());
      const std::uint64_t request = ++requests[client];
      log.once({.client = client == 0 ? "gateway" : "auditor",
                .request = request,
                .body_hash = hash,
                .paging = OnceRecord::starts_page(request) ? Paging::add : Paging::none},
               is_same && request > 1);
    }
    log.end_write();
  }
  body.resize(log.end() - body.data());
  return make_record(log::RecordKind::writes, previous, writes, std::move(body));
}

void replay_plainly(table::Table& table, const log::Record& record) {
  for_each_write(record, [&](const Write& write) {
    for (const Change& change : write.changes) {
      const table::BareKey key{table::Space::user, change.key};
      const OnceRecord client(change);
      switch (change.kind) {
        case ChangeKind::put: ASSERT_TRUE(table.put(key, change.bytes, write.sequence)); break;
        case ChangeKind::patch:
          std::ignore = table.patch(key, change.offset, change.bytes, write.sequence);
          break;
        case ChangeKind::remove: table.remove(key, write.sequence); break;
        case ChangeKind::forget: client.forget(table, change.offset, write.sequence); break;
        case ChangeKind::claim: ASSERT_TRUE(client.claim(table, Tenure::from(change.bytes), write.sequence));
      }
    }
    if (!write.once) return;
    add_receipt(table, *write.once, write.sequence);
  });
}

// In so small a table, entries move between a record's decoding and its turn.
constexpr int kTightCapacity = 24 << 10;

// Gives a queue random records, commits some, and abandons others. Each that comes out has the plain totals.
void expect_plain_totals(std::uint64_t capacity, std::size_t appliers, bool has_threads,
                         bool come_and_go = false) {
  SCOPED_TRACE(fmt::format("{} bytes, {} appliers", capacity, appliers));
  Random random(capacity + appliers);
  table::Table plain(1 << 20), table(capacity);
  table.set_secret({1, 2});
  Applier whole(table);
  std::deque<OwnedRecord> pending;
  ApplierQueue queue(whole, {.appliers = appliers, .skips_misfits = true, .round_bytes = 1024});
  Doorbell bell;
  Team team("applier", std::vector(has_threads ? appliers : 0, Team::kAnyCore), Idle::sleep, bell,
            [&](std::size_t applier) { return queue.work(applier); });
  while (table.applied().value < 10'000) {
    if (pending.size() < 8) {
      const Sequence last = pending.empty() ? table.applied() : pending.back().header.last();
      const std::size_t writes = 1 + random.below(random.chance(0.1) ? 150 : 10);
      queue.push(pending.emplace_back(random_record(random, last, writes)).view());
    }
    queue.commit(SIZE_MAX, random.below(4000));
    team.wake();
    if (queue.threads() == 0) queue.work_alone();
    has_threads ? std::this_thread::yield() : void(queue.work(random.below(appliers)));
    const bool rests = random.chance(0.02);
    if (rests) queue.finish();
    ASSERT_FALSE(queue.has_failed());
    for (; queue.pop(); pending.pop_front()) {
      replay_plainly(plain, pending.front().view());
      ASSERT_EQ(table.totals(), plain.totals());
      ASSERT_EQ(table.applied(), pending.front().header.last());
    }
    if (!rests) continue;
    queue.rest();
    pending.clear();
    ASSERT_EQ(table.totals(), plain.totals());
    ASSERT_TRUE(table.verify());
    table.set_secret({random.next(), 1});
    if (!come_and_go) continue;
    queue.halt(Patience::kEndless);
    queue.use_threads(random.below(appliers + 1));
  }
  EXPECT_TRUE(capacity > kTightCapacity || table.store().compactions() > 100);
}

TEST(ApplierQueue, AnyOrderOfStepsGivesTheStateOfOneChangeAtATime) {
  for (const std::uint64_t capacity : {kTightCapacity, 40 << 10, 1 << 20})
    for (const std::size_t appliers : {1, 2, 3, 8}) expect_plain_totals(capacity, appliers, false);
}

TEST(ApplierQueue, SoDoAppliersThatComeAndGo) {
  for (const std::uint64_t capacity : {kTightCapacity, 40 << 10, 1 << 20})
    for (const bool has_threads : {false, true}) expect_plain_totals(capacity, 3, has_threads, true);
}

TEST(ApplierQueue, SoDoRealThreads) {
  for (const std::uint64_t capacity : {kTightCapacity, 40 << 10})
    for (const std::size_t appliers : {1, 4}) expect_plain_totals(capacity, appliers, true);
}

TEST(ApplierQueue, ReadersSeeOnlyANumberThatAllHavePassed) {
  table::Table table(1 << 20);
  table.set_secret({1, 2});
  Buffer body(8000);
  ChangeEncoder log(body.data());
  for (std::size_t key = 0; key < kKeys; ++key) log.put(name_of(key), {});
  log.end_write();
  body.resize(log.end() - body.data());
  const OwnedRecord record = make_record(log::RecordKind::writes, {}, 1, body);
  Applier whole(table);
  ApplierQueue queue(whole, {.appliers = 3});
  queue.push(record.view());
  for (const std::size_t applier : {0, 1, 2}) queue.work(applier);
  EXPECT_EQ(table.store().totals().keys, 0);
  queue.commit();
  for (const std::size_t applier : {0, 2, 1}) {
    EXPECT_EQ(table.view().header().applied, 0);
    EXPECT_FALSE(queue.pop());
    queue.work(applier);
    EXPECT_GT(table.store(applier).totals().keys, 0);
  }
  EXPECT_EQ(table.view().header().applied, 1);
  EXPECT_TRUE(queue.pop());
  EXPECT_EQ(table.keys(), kKeys);
}

TEST(ApplierQueue, NamesTheFirstMisfitOfAnyShare) {
  Primary primary;
  std::vector<Buffer> batch(1);
  encode_write(Clauses{put("a", "1")}, batch[0]);
  for (std::size_t key = 0; key < kKeys; ++key) {
    primary.write({put(name_of(key), "value")});
    encode_write(Clauses{patch(name_of(key), 0, "x")}, batch[0]);
  }
  primary.sequence(batch);
  for (std::uint64_t secret = 1; secret < 10; ++secret) {
    table::Table table(1 << 20);
    table.set_secret({secret, 2});
    Applier whole(table);
    ApplierQueue queue(whole, {.appliers = 4});
    queue.push(primary.pending.back().view());
    queue.commit();
    queue.finish();
    EXPECT_FALSE(queue.pop());
    queue.rest();
    EXPECT_EQ(whole.take_misfit(), Sequence{kKeys + 2});
    EXPECT_EQ(table.view().header().applied, 0);
  }
}

// A crowded index has runs of slots that cross from one share to the next. A full table has rounds that
// cannot be shared, and holes of every share to close.
TEST(BulkApplier, AnyThreadsGiveTheStateOfOneChangeAtATime) {
  for (const std::uint64_t capacity : {24 << 10, 40 << 10, 1 << 20}) {
    Random random(capacity);
    table::Table plain(1 << 20), table(capacity);
    log::Point point;
    for (const std::size_t threads : {3, 1, 8, 2}) {
      BulkApplier applier(table, true, threads);
      for (int round = 0; round < 60; ++round) {
        table.set_secret({random.next(), 1});
        Buffer records;
        for (Sequence last = point.sequence; records.empty() || random.chance(0.8);) {
          const OwnedRecord record = random_record(random, last, 1 + random.below(20));
          last = record.header.last();
          replay_plainly(plain, record.view());
          append(records, bytes_of(record.header));
          append(records, record.body);
        }
        ASSERT_TRUE(applier.run(records, point));
        ASSERT_EQ(table.totals(), plain.totals()) << capacity << ' ' << threads << ' ' << round;
        ASSERT_EQ(table.applied(), point.sequence);
        ASSERT_TRUE(table.verify());
      }
    }
    const Buffer bookkeeping = table.bookkeeping();
    table.keep();
    table::Table kept(std::move(table.memory()), capacity, bookkeeping);
    EXPECT_EQ(kept.totals(), plain.totals());
    while (kept.put({table::Space::user, std::to_string(kept.keys())}, {}, point.sequence)) continue;
    EXPECT_GT(kept.used() + table::Table::cost(0, 0), table::Table::limit(capacity));
    EXPECT_TRUE(kept.verify());
  }
}

TEST(BulkApplier, StopsAtAPatchThatDoesNotFit) {
  table::Table table(1 << 20);
  Buffer body(100);
  ChangeEncoder log(body.data());
  log.patch("a missing key", 0, to_bytes("8 bytes."));
  log.end_write();
  body.resize(log.end() - body.data());
  Buffer records;
  append(records, bytes_of(make_record(log::RecordKind::writes, {}, 1, body).header));
  append(records, body);
  log::Point point;
  EXPECT_FALSE(BulkApplier(table, false, 2).run(records, point));
  EXPECT_EQ(table.applied(), Sequence{});
}

TEST(Applier, TakesADamagedOrTruncatedBodyOnlyAsThePlainDecoderDoes) {
  Random random(2);
  table::Table plain(16 << 20), table(16 << 20);
  Applier applier(table);
  int refused = 0;
  for (int tries = 0; tries < 20'000; ++tries) {
    OwnedRecord record = random_record(random, table.applied(), 1 + random.below(4));
    if (random.chance(0.1)) {
      record.body = Buffer(record.body.data(), record.body.data() + random.below(record.body.size()));
    } else {
      record.body[random.below(std::min<std::size_t>(record.body.size(), 64))] ^=
          static_cast<std::byte>(1 << random.below(8));
    }
    if (applier.replay(record.view())) {
      replay_plainly(plain, record.view());
    } else {
      ASSERT_THROW(for_each_write(record.view(), [](const Write&) {}), Error);
      ++refused;
    }
    ASSERT_EQ(table.hash(), plain.hash()) << tries;
  }
  EXPECT_GT(refused, 2000);
}

TEST(Plan, PublishesALongRecordAsItGoesAndNothingLaterComesBefore) {
  Random random(3);
  const OwnedRecord record = random_record(random, {}, 2000);
  Plan plan;
  ASSERT_TRUE(plan.make(record.view(), table::Table(1 << 16).view()));
  std::uint64_t published = 0, reached = 0, publishes = 0;
  for (const Plan::Step& step : plan.steps()) {
    ASSERT_GT(step.by.value, published);
    reached = std::max<std::uint64_t>(reached, step.by.value);
    if (step.action != Plan::Action::publish) continue;
    ASSERT_EQ(reached, step.by.value);
    published = step.by.value;
    ++publishes;
  }
  EXPECT_GT(publishes, record.body.size() / 8192);
}

}  // namespace
}  // namespace tidecast::writes::test
