#include "table/table.hpp"

#include <set>

#include "table/spans.hpp"
#include "table/test_table.hpp"
#include "table/viewer.hpp"

namespace tidecast::table {
namespace {

// Runs each change on a table and on a std::map.
class Model {
 public:
  explicit Model(std::uint64_t capacity) : table(capacity) {}

  // False if the contents would exceed the capacity.
  bool put(const std::string& key, const std::string& value) {
    const std::uint64_t used = used_ - cost_of(key) + Table::cost(key.size(), value.size());
    if (used > table.capacity()) return false;
    used_ = used;
    entries[key] = {value, next()};
    EXPECT_TRUE(table.put(user(key), to_bytes(value), now_));
    return true;
  }

  void patch(const std::string& key, std::size_t offset, const std::string& bytes) {
    const auto found = entries.find(key);
    const bool fits = found != entries.end() && offset + bytes.size() <= found->second.first.size();
    EXPECT_EQ(table.patch(user(key), offset, to_bytes(bytes), next()), fits);
    if (fits) found->second = {found->second.first.replace(offset, bytes.size(), bytes), now_};
  }

  void remove(const std::string& key) {
    used_ -= cost_of(key);
    table.remove(user(key), next());
    EXPECT_FALSE(table.find(user(key)));
    entries.erase(key);
  }

  void check() {
    EXPECT_EQ(table.used(), used_);
    EXPECT_EQ(table.keys(), entries.size());
    EXPECT_TRUE(table.verify());
    Table rebuilt(2 * table.capacity());
    for (const auto& [key, entry] : entries) {
      const std::optional<Entry> found = table.find(user(key));
      ASSERT_TRUE(found && to_text(found->value) == entry.first && found->written == entry.second);
      ASSERT_TRUE(rebuilt.put(user(key), to_bytes(entry.first), entry.second));
    }
    EXPECT_EQ(rebuilt.hash(), table.hash());

    auto unseen = entries;
    scan_all(table, [&](const BareKey& key, const Entry& entry) {
      const auto expected = unseen.extract(std::string(key.bytes));
      EXPECT_TRUE(expected &&
                  expected.mapped() == std::pair(std::string(to_text(entry.value)), entry.written));
    });
    EXPECT_TRUE(unseen.empty());
  }

  Table table;
  std::map<std::string, std::pair<std::string, Sequence>> entries;

 private:
  Sequence next() { return now_ = now_.next(); }
  std::uint64_t cost_of(const std::string& key) const {
    const auto found = entries.find(key);
    return found == entries.end() ? 0 : Table::cost(key.size(), found->second.first.size());
  }

  std::uint64_t used_ = 0;
  Sequence now_;
};

TEST(Table, AgreesWithAMapUnderRandomChanges) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Model model(4096 << (seed % 6));
    const std::uint64_t largest = seed < 6 ? 100 : 3000;
    std::vector<std::string> keys(model.table.capacity() / 100);
    for (std::string& key : keys) key = random_text(random, random.below(40));
    for (int step = 1; step <= 4000; ++step) {
      const std::string& key = keys[random.below(keys.size())];
      const std::uint64_t choice = random.below(10);
      if (choice < 5) {
        model.put(key, random_text(random, random.below(largest)));
      } else if (choice < 8) {
        const std::size_t offset = random.below(largest / 2);
        model.patch(key, offset, random_text(random, random.below(70)));
      } else {
        model.remove(key);
      }
      if (step % 1000 == 0) model.check();
    }
  }
}

TEST(Table, FillsToCapacityHoweverItIsFragmented) {
  Random random(1);
  Model model(2 << 20);
  std::uint64_t serial = 0;
  // Each size leaves a few survivors scattered over the pages that the next size needs.
  for (std::size_t size = 1; size <= kMaxValueBytes; size += size / 2 + 150) {
    const std::string value = random_text(random, size);
    std::vector<std::string> added;
    while (model.put(std::to_string(++serial), value)) added.push_back(std::to_string(serial));
    EXPECT_GT(model.table.used() + Table::cost(8, size), model.table.capacity());
    for (const std::string& key : added)
      if (!random.chance(0.03)) model.remove(key);
  }
  model.check();
}

TEST(Table, HoldsItsLimitWithEveryClassPartlyUsed) {
  Table table(4 << 20);
  const std::string value(kMaxValueBytes, 'v');
  const auto add = [&](std::size_t size) {
    return table.put(user(std::to_string(table.keys())), to_bytes(value).first(size), {1});
  };
  for (std::size_t size = 0; size <= kMaxValueBytes; size = Table::cost(8, size) + 1) ASSERT_TRUE(add(size));
  while (add(0)) {
  }
  EXPECT_GT(table.used() + Table::cost(8, 0), Table::limit(table.capacity()));
  EXPECT_LE(table.used(), Table::limit(table.capacity()));

  const std::uint64_t hash = table.hash();
  EXPECT_FALSE(table.put(user("0"), to_bytes(value), {2}));
  EXPECT_EQ(table.hash(), hash);
  table.discard({2}, {9});
  EXPECT_TRUE(table.is_discarded({5}));
  EXPECT_TRUE(table.verify());
}

// By the path that takes a guess.
bool try_usual(Table& table, std::string_view key, std::uint32_t offset, Bytes bytes, Sequence by,
               std::uint64_t guess) {
  const auto sizes = [](auto size) { return static_cast<std::uint32_t>(size); };
  const Touch touch{hash_in(table, key), 0, guess, key.data(), bytes.data(), offset, sizes(bytes.size()),
                    sizes(key.size())};
  if (!touch.fits_guess(table.view(), table.shadow())) return false;
  table.store().patch_found(guess, offset, bytes, by);
  return true;
}

TEST(Table, APatchIsNotMisledByAGuess) {
  Table table(1 << 20);
  const auto guess = [&](std::string_view key) { return table.view().guess(hash_in(table, key)); };
  const Bytes bytes = to_bytes("new data");
  for (const char* key : {"account 1", "account 2"})
    ASSERT_TRUE(table.put(user(key), to_bytes("old bytes"), {1}));
  EXPECT_FALSE(try_usual(table, "account 1", 0, bytes, {2}, guess("account 2")));
  EXPECT_FALSE(try_usual(table, "account 1", 0, bytes, {2}, 0));
  EXPECT_FALSE(try_usual(table, "account 1", 4, bytes, {2}, guess("account 1")));
  EXPECT_FALSE(try_usual(table, "account 1", 12, bytes, {2}, guess("account 1")));

  const std::uint64_t gone = guess("account 1");
  table.remove(user("account 1"), {3});
  EXPECT_FALSE(try_usual(table, "account 1", 0, bytes, {4}, gone));
  EXPECT_EQ(to_text(table.find(user("account 2")).value().value), "old bytes");
  EXPECT_TRUE(table.verify());
}

TEST(Table, EveryByteOfAKeyCounts) {
  for (std::size_t size = 1; size <= 8 * kUsualKeyWords + 9; ++size) {
    const std::string key(size, 'k');
    Table table(1 << 16);
    ASSERT_TRUE(table.put(user(key), {}, {1}));
    for (std::size_t at = 0; at < size; ++at) {
      std::string other = key;
      other[at] = 'j';
      EXPECT_NE(hash_in(table, other), hash_in(table, key)) << size << ' ' << at;
      EXPECT_FALSE(table.view().locate(Key{Space::user, other, hash_in(table, key)})) << size << ' ' << at;
    }
  }
}

TEST(Table, AUsualPatchGivesTheHashOfAnyOther) {
  Random random(1);
  Table usual(1 << 16), other(1 << 16);
  const std::string_view key = "account 1";
  const std::string value = random_text(random, 100);
  for (Table* table : {&usual, &other}) ASSERT_TRUE(table->put(user(key), to_bytes(value), {1}));
  Sequence by{1};
  for (std::size_t size = 0; size <= value.size(); ++size) {
    for (std::uint32_t offset = 0; offset + size <= value.size(); ++offset) {
      if (!is_usual_patch(offset, size)) continue;
      const std::string bytes = random_text(random, size);
      by = by.next();
      ASSERT_TRUE(
          try_usual(usual, key, offset, to_bytes(bytes), by, usual.view().guess(hash_in(usual, key))));
      ASSERT_TRUE(other.patch(user(key), offset, to_bytes(bytes), by));
      ASSERT_EQ(usual.hash(), other.hash()) << size << ' ' << offset;
    }
  }
  EXPECT_GE(by.value, value.size() / 8) << "every aligned integer is usual";
  EXPECT_TRUE(usual.verify());
}

TEST(Table, APatchOfAnySizeAnywhereGivesTheHashOfAPut) {
  Random random(1);
  for (const std::size_t size : {std::size_t{70}, std::size_t{9000}, kMaxValueBytes}) {
    Model model(1 << 20);
    ASSERT_TRUE(model.put("k", random_text(random, size)));
    for (std::size_t length = 0; length <= 70; ++length) {
      for (const std::size_t offset : {std::size_t{0}, random.below(size - length + 1), size - length})
        model.patch("k", offset, random_text(random, length));
      if (length % 10 == 0) model.check();
    }
  }
}

TEST(Table, KeysOfEverySizeThatDifferInOneByteAreToldApart) {
  Model model(4 << 20);
  std::set<std::uint64_t> hashes;
  for (std::size_t size = 1; size <= 80; ++size) {
    for (std::size_t at = 0; at <= size; ++at) {
      std::string key(size, 'k');
      if (at < size) key[at] = 'j';
      ASSERT_TRUE(model.put(key, key));
      hashes.insert(hash_in(model.table, key));
      const View::Place plain = model.table.view().locate(user(key));
      Shape shape;
      EXPECT_EQ(model.table.view().holds(plain.offset, {Space::user, std::string(size, 'k'), 0}, shape),
                at == size);
    }
  }
  EXPECT_EQ(hashes.size(), model.entries.size());
  model.check();
}

TEST(Table, RemovalsCloseGapsInARunLongerThanASlotCanCount) {
  Model model(1 << 18);
  const View& view = model.table.view();
  std::vector<std::string> keys;
  for (int number = 0; keys.size() < 2 * Slot::kFar; ++number) {
    // The run starts near the index's end, and wraps round.
    const std::string key = std::to_string(number);
    if (view.home(hash_in(model.table, key)) + 30 >= view.slots() && model.put(key, "v")) keys.push_back(key);
  }
  for (std::size_t at = 0; at < keys.size(); at += 3) model.remove(keys[at]);
  model.check();
}

// What a removal costs must not depend on the values.
TEST(Table, ARemovalReadsNoValueAndMovesNoEntry) {
  Table table(8 << 20);
  for (const char* key : {"a", "b", "c"}) ASSERT_TRUE(table.put(user(key), Buffer(kMaxValueBytes), {1}));
  const std::uint64_t first = table.view().locate(user("a")).offset;
  const auto protect = [&](int access) {
    for (std::uint64_t cell = 0; cell < 3; ++cell) {
      const std::uint64_t entry = first + cell * Heap::kPageStride;
      auto* value = const_cast<std::byte*>(table.view().at(round_up(entry + kCacheLine, kPageBytes)));
      ASSERT_EQ(::mprotect(value, kMaxValueBytes - 2 * kPageBytes, access), 0);
    }
  };
  protect(PROT_NONE);
  table.remove(user("a"), {2});
  table.remove(user("b"), {2});
  protect(PROT_READ | PROT_WRITE);
  EXPECT_EQ(table.keys(), 1U);
  EXPECT_TRUE(table.verify());
}

TEST(Table, KeepsToTheSizeLimits) {
  Model model(1 << 20);
  const std::string key(kMaxKeyBytes, 'k');
  const std::string value(kMaxValueBytes, 'v');
  EXPECT_TRUE(model.put(key, value));
  EXPECT_TRUE(model.put("", ""));
  model.patch(key, kMaxValueBytes - 1, "x");
  model.patch(key, kMaxValueBytes, "x");
  EXPECT_FALSE(model.table.patch(user(key), SIZE_MAX, to_bytes("xx"), {9}));
  EXPECT_FALSE(model.table.put(user(key + "k"), {}, {9}));
  EXPECT_FALSE(model.table.put(user("k"), to_bytes(value + "v"), {9}));
  model.check();
  EXPECT_THROW(Table(Table::kMaxCapacity + 1), Error);
}

TEST(Table, ThirtyMillionRecordsFitTheMemoryBudget) {
  EXPECT_LE(Table::footprint(30'000'000 * Table::cost(16, 400)), 15'950'000'000U);
}

TEST(Table, HashTellsStatesApart) {
  const auto hash_of = [](const BareKey& key, const std::string& value, std::uint64_t by) {
    Table table(4096);
    EXPECT_TRUE(table.put(key, to_bytes(value), {by}));
    return table.hash();
  };
  const std::string a(16, 'a');
  const std::string b(16, 'b');
  const std::set<std::uint64_t> hashes{0,
                                       hash_of(user("k"), a + b, 1),
                                       hash_of(user("k"), b + a, 1),
                                       hash_of(user("k"), a + b, 2),
                                       hash_of(user("j"), a + b, 1),
                                       hash_of({Space::system, "k"}, a + b, 1),
                                       hash_of(user("k"), "", 1),
                                       hash_of(user("k"), std::string(1, 0), 1),
                                       hash_of(user("k"), std::string(2, 0), 1)};
  EXPECT_EQ(hashes.size(), 9U);
}

TEST(Table, SystemKeysAreHiddenFromReaders) {
  Table table(4096);
  ASSERT_TRUE(table.put({Space::system, "k"}, to_bytes("v"), {1}));
  table.publish({1});
  serve(table);
  EXPECT_EQ(table.keys(), 0U);
  const std::string_view key = "k";
  Viewer viewer(table.view());
  EXPECT_EQ(viewer.read(Clock::now(), 0, {&key, 1}).values[0], std::nullopt);
}

TEST(Table, DiscardedSpansTravelInAScan) {
  Table table(4096);
  table.discard({10}, {19});
  table.discard({30}, {39});
  const std::uint64_t hash = table.hash();
  table.discard({10}, {19});
  EXPECT_EQ(table.hash(), hash);
  EXPECT_EQ(table.used(), 0U);

  Table copy(4096);
  scan_all(table, [&](const BareKey& key, const Entry& entry) {
    EXPECT_TRUE(copy.put(key, entry.value, entry.written));
  });
  copy.publish({50});
  serve(copy);
  EXPECT_EQ(copy.hash(), hash);
  Viewer viewer(copy.view());
  for (std::uint64_t number = 0; number <= 50; ++number) {
    const bool discarded = number / 10 % 2 == 1 && number < 40;
    EXPECT_EQ(copy.is_discarded({number}), discarded);
    EXPECT_EQ(viewer.read(Clock::now(), number, {}).refusal, discarded ? Refusal::discarded : Refusal::none);
  }
}

TEST(Table, TheOldestSpansMergeRatherThanVanish) {
  Table table(4096);
  for (std::uint64_t span = 1; span <= kMaxOldSpans + 1; ++span) table.discard({10 * span}, {10 * span + 1});
  for (std::uint64_t span = 1; span <= kMaxOldSpans + 1; ++span) EXPECT_TRUE(table.is_discarded({10 * span}));
  EXPECT_TRUE(table.is_discarded({15}));
  EXPECT_FALSE(table.is_discarded({25}));
}

// Applies an opening record that follows `previous`, and returns its own number.
Sequence open_after(Table& table, Sequence previous, std::uint64_t numbers = kAllFiveNumbers) {
  table.discard(previous.next(), previous + (numbers - 1));
  return previous + numbers;
}

TEST(Table, EpochsWithoutWritesDiscardOnlyTheirOwnSpans) {
  Table table(4096);
  std::vector<Sequence> kept{open_after(table, {5}) + 10};
  while (kept.size() < 2 * kMaxSpans) kept.push_back(open_after(table, kept.back()));
  const Sequence written = kept.back() + 1;
  table.publish(open_after(table, written));
  serve(table);
  Viewer viewer(table.view());
  const auto expect = [&](Sequence number, bool discarded) {
    EXPECT_EQ(table.is_discarded(number), discarded);
    EXPECT_EQ(viewer.read(Clock::now(), number.value, {}).refusal == Refusal::discarded, discarded);
  };
  const std::uint64_t hash = table.hash();
  for (const Sequence number : std::span(kept).first(kept.size() - 1)) {
    expect(number, false);
    expect(number + 1, true);
    expect(number + (kAllFiveNumbers - 1), true);
    open_after(table, number);  // As the records after a snapshot's entries do.
  }
  EXPECT_EQ(table.hash(), hash);
  expect(kept.back(), false);
  expect(written, false);
  expect(written + 1, true);
}

TEST(Table, FailedFoundingsShareTheSpanOfTheirRestore) {
  Table table(4096), at_once(4096);
  table.discard({6}, {7});
  table.discard({7}, {999});
  table.discard({999}, {1999});
  at_once.discard({6}, {1999});
  EXPECT_EQ(table.hash(), at_once.hash());
}

TEST(Table, TheOpeningsOfOlderLogsKeepASpanEach) {
  Table table(4096);
  std::vector<Span> spans;
  for (Sequence end; spans.size() < 3;) {
    const Sequence previous = std::exchange(end, open_after(table, end, (1 << 26) + 1));
    spans.push_back({previous + 1, previous + (1 << 26)});
  }
  Table recorded(4096);
  const BareKey key{Space::system, kSpansKey};
  ASSERT_TRUE(recorded.put(key, std::as_bytes(std::span(spans)), spans.back().last));
  EXPECT_EQ(table.hash(), recorded.hash());
}

TEST(Table, NoKeptWriteIsCalledDiscardedAfterAnyNumberOfPowerCuts) {
  Table table(4096);
  const Sequence first = open_after(table, {}) + 1;
  Sequence written = first;
  for (std::size_t cut = 0; cut < 2 * kMaxOldSpans; ++cut) written = open_after(table, written) + 1;
  EXPECT_FALSE(table.is_discarded(first));

  const BareKey key{Space::system, kSpansKey};
  std::vector<Span> spans;
  for (written = {}; spans.size() + 1 < kMaxSpans; written = written + (kAllFiveNumbers + 1))
    spans.push_back({written + 1, written + (kAllFiveNumbers - 1)});
  ASSERT_TRUE(table.put(key, std::as_bytes(std::span(spans)), spans.back().last));
  written = open_after(table, written) + 1;
  EXPECT_FALSE(table.is_discarded(first));
  table.publish(open_after(table, written));
  serve(table);
  EXPECT_FALSE(table.is_damaged());
  EXPECT_TRUE(Viewer(table.view()).read(Clock::now(), written.value, {}));
  const auto reason = [&](Sequence number) {
    return std::string(Viewer(table.view()).read(Clock::now(), number.value, {}).reason);
  };
  EXPECT_EQ(reason(first), "too_old");
  EXPECT_EQ(reason(spans[2].first()), "discarded");
  EXPECT_EQ(reason(spans[2].last + 1), "");
}

TEST(Table, ClearLeavesANewTable) {
  Table table(4096);
  ASSERT_TRUE(table.put(user("k"), to_bytes("v"), {1}));
  table.discard({2}, {3});
  table.publish({3});
  serve(table);
  table.clear();
  EXPECT_EQ(table.hash() | table.used() | table.keys() | table.applied().value, 0U);
  EXPECT_FALSE(table.find(user("k")));
  EXPECT_FALSE(table.is_discarded({2}));
  EXPECT_EQ(Viewer(table.view()).read(Clock::now(), 0, {}).reason, "loading");
}

}  // namespace
}  // namespace tidecast::table
