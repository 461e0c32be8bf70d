#include "table/lister.hpp"
#include "table/spans.hpp"
#include "table/test_table.hpp"
#include "table/viewer.hpp"

namespace tidecast::table {
namespace {

class Damage : public testing::Test {
 protected:
  static constexpr int kKeys = 40;

  void fill() {
    table.clear();
    for (int key = 0; key < kKeys; ++key)
      ASSERT_TRUE(table.put(user(name_of(key)), to_bytes(random_text(random, 32)), {1}));
    table.publish({1});
    serve(table);
  }

  static std::string name_of(int key) { return fmt::format("account:{:08}", key); }
  std::byte* at(std::uint64_t offset) const { return const_cast<std::byte*>(table.view().at(offset)); }
  View::Place place_of(int key) const { return table.view().locate(user(name_of(key))); }
  void flip(std::uint64_t offset, std::size_t bit) { *at(offset + bit / 8) ^= std::byte{1} << bit % 8; }

  Random random{1};
  Table table{kKeys * Table::cost(16, 32) * 2 / 3};
};

TEST_F(Damage, ScrubFindsAnyFlippedBitOfAnEntry) {
  for (std::size_t bit = 0; bit < 64 * 8; ++bit) {
    fill();
    ASSERT_TRUE(table.verify());
    flip(place_of(bit % kKeys).offset, bit);
    EXPECT_FALSE(table.verify()) << bit;
  }
}

TEST_F(Damage, ScrubFindsAnyFlippedBitOfTheIndex) {
  for (std::size_t bit = 0; bit < table.view().slots() * 64; ++bit) {
    fill();
    flip(kIndexOffset, bit);
    EXPECT_FALSE(table.verify()) << bit;
  }
}

TEST_F(Damage, ScrubFindsALostOrRepeatedSlot) {
  fill();
  poke(at(View::slot_offset(place_of(3).index)), 0);
  EXPECT_FALSE(table.verify());

  fill();
  const std::uint64_t empty = table.view().locate(user("missing")).index;
  poke(at(View::slot_offset(empty)), table.view().slot(place_of(3).index).bits);
  EXPECT_FALSE(table.verify());
}

TEST_F(Damage, APatchOrAMoveDoesNotHideIt) {
  const std::string last = name_of(kKeys - 1);
  const std::vector<std::function<void()>> writes{
      [&] { EXPECT_TRUE(table.patch(user(last), 0, to_bytes("over the damage"), {2})); },
      [&] {
        for (int key = 0; key < kKeys / 2; ++key) table.remove(user(name_of(key)), {2});
        fill_to_limit(table, 300, {2});
        EXPECT_TRUE(table.is_damaged());
      }};
  for (const auto& write : writes) {
    fill();
    flip(place_of(kKeys - 1).offset + 32, 0);
    write();
    EXPECT_FALSE(table.verify());
  }
}

// Or the damage would go with the old value, and leave a wrong hash that no scrub finds.
TEST_F(Damage, APutOrARemovalFindsAnyFlippedBitOfWhatItReplaces) {
  const std::string name = name_of(7);
  for (const std::size_t size : {32, 5000}) {
    for (std::size_t bit = 0; bit < 2 * 8 * (size == 32 ? 64 : 32); ++bit) {
      fill();
      for (int key = 8; key < kKeys; ++key) table.remove(user(name_of(key)), {1});
      ASSERT_TRUE(table.put(user(name), Buffer(size), {1}));
      flip(place_of(7).offset, bit / 2);
      bit % 2 == 0 ? table.remove(user(name), {2}) : void(table.put(user(name), to_bytes("new"), {2}));
      EXPECT_TRUE(table.is_damaged()) << bit;
    }
  }
}

// A put of each size replaces it in its cell, or in another. Size 0 stands for a removal.
class DamagedLargeValue : public testing::TestWithParam<std::size_t> {
 protected:
  static constexpr std::size_t kSize = 5000;

  static void fill(Table& table, std::optional<std::size_t> damaged_byte = {}) {
    table.clear();
    ASSERT_TRUE(table.put(user("other"), Buffer(kSize), {1}));
    ASSERT_TRUE(table.put(user("book"), Buffer(kSize), {1}));
    table.publish({1});
    serve(table);
    if (damaged_byte)
      const_cast<std::byte&>(table.find(user("book")).value().value[*damaged_byte]) = std::byte{1};
  }
  static void replace(Table& table) {
    if (GetParam() == 0) return table.remove(user("book"), {2});
    ASSERT_TRUE(table.put(user("book"), Buffer(GetParam(), std::byte{7}), {2}));
  }

  Table table{1 << 16};
};

TEST_P(DamagedLargeValue, LeavesNoTraceOnceItIsReplaced) {
  Table sound(table.capacity());
  fill(sound);
  replace(sound);
  for (std::size_t byte = 0; byte < kSize; byte += 49) {
    fill(table, byte);
    replace(table);
    table.publish({2});
    EXPECT_EQ(table.totals(), sound.totals()) << byte;
    EXPECT_TRUE(table.verify()) << byte;
  }
}

TEST_P(DamagedLargeValue, IsFoundAndNotServedIfThatWriteIsTakenBack) {
  const std::string_view key = "book";
  for (std::size_t byte = 0; byte < kSize; byte += 49) {
    fill(table, byte);
    table.run_ahead();
    table.rollback().begin_writes({2});
    replace(table);
    table.rollback().end_writes({2});
    EXPECT_FALSE(table.rewind()) << byte;
    serve(table);
    EXPECT_FALSE(Viewer(table.view()).read(Clock::now(), 0, {&key, 1})) << byte;
  }
}

INSTANTIATE_TEST_SUITE_P(ByEachChange, DamagedLargeValue, testing::Values(0, 8, 4900, 5000, 20'000));

// Reading all of it for each patch would leave a follower far behind its primary.
TEST(HashInDoubt, APatchReadsOnlyTheLinesThatItTouches) {
  Table table(1 << 20);
  ASSERT_TRUE(table.put(user("book"), Buffer(kMaxValueBytes), {1}));
  constexpr std::size_t kDamaged = 100'000;
  const_cast<std::byte&>(table.find(user("book")).value().value[kDamaged]) = std::byte{1};
  table.store().set_hash_in_doubt(true);
  for (std::size_t offset = 0; offset + 8 <= kMaxValueBytes; offset += 100) {
    if (offset + 8 + kLongLine > kDamaged && offset < kDamaged + kLongLine) continue;
    ASSERT_TRUE(table.patch(user("book"), offset, to_bytes("8 bytes."), {2})) << offset;
  }
  EXPECT_FALSE(table.patch(user("book"), kDamaged - 2, to_bytes("8 bytes."), {2}));
  EXPECT_TRUE(table.is_damaged());
}

TEST_F(Damage, ClearingAnEmptyTableEmptiesItsIndex) {
  flip(View::slot_offset(3), 5);
  table.clear();
  EXPECT_TRUE(table.verify());
}

TEST_F(Damage, ARewindDoesNotGoByTheHeader) {
  fill();
  const Totals published = table.store().totals();
  table.run_ahead();
  table.rollback().begin_writes({2});
  table.remove(user(name_of(7)), {2});
  table.rollback().end_writes({2});
  flip(offsetof(Header, begun), 1);
  EXPECT_TRUE(table.rewind());
  EXPECT_EQ(table.store().totals(), published);
}

TEST_F(Damage, ScrubFindsAnyFlippedBitOfAHolesLinks) {
  for (std::size_t bit = 0; bit < 8 * kKeyOffset; ++bit) {
    fill();
    const std::uint64_t hole = place_of(4).offset;
    for (int key = 3; key <= 5; ++key) table.remove(user(name_of(key)), {2});
    ASSERT_TRUE(table.verify());
    flip(hole, bit);
    EXPECT_FALSE(table.verify()) << bit;
  }
}

// The link from its newest hole leads to the entry of key 4.
class DamagedHoles : public Damage {
 protected:
  void SetUp() override {
    fill();
    const std::uint64_t hole = place_of(3).offset;
    table.remove(user(name_of(3)), {2});
    poke(at(hole), peek(at(hole)) | place_of(4).offset);
  }
};

TEST_F(DamagedHoles, APutDoesNotFollowTheList) {
  const Buffer linked(at(place_of(4).offset), at(place_of(4).offset) + Heap::kLeastCell);
  for (const char* key : {"takes the hole", "new"}) EXPECT_FALSE(table.put(user(key), {}, {4}));
  EXPECT_TRUE(table.is_damaged());
  EXPECT_TRUE(std::ranges::equal(linked, Bytes(at(place_of(4).offset), linked.size())));
}

TEST_F(DamagedHoles, ARemovalDoesNotLinkItsCellToTheList) {
  table.remove(user(name_of(5)), {4});
  EXPECT_TRUE(table.is_damaged());
  EXPECT_TRUE(place_of(4));
}

TEST_F(Damage, AnyFieldOfTheHeaderThatCanMisleadIsFoundAndWrittenAgain) {
  const std::pair<std::size_t, std::size_t> fields[] = {{offsetof(Header, identity), sizeof(Identity)},
                                                        {offsetof(Header, hasher), sizeof(Hasher)},
                                                        {offsetof(Header, stride), 8},
                                                        {offsetof(Header, stride_inverted), 8},
                                                        {offsetof(Header, deadline_ns), 16},
                                                        {offsetof(Header, proven_ns), 8},
                                                        {offsetof(Header, applied), 16},
                                                        {offsetof(Header, last_discarded), 16},
                                                        {offsetof(Header, condition), 1},
                                                        {offsetof(Header, compacted), 16},
                                                        {offsetof(Header, stripes) + 800, 16},
                                                        {offsetof(Header, decided), 32}};
  const std::uint64_t key_hash = hash_in(table, name_of(1));
  for (const auto& [offset, size] : fields) {
    for (std::size_t byte = offset; byte < offset + size; ++byte) {
      fill();
      ASSERT_TRUE(table.verify()) << byte;
      ASSERT_EQ(hash_in(table, name_of(1)), key_hash) << byte;
      flip(byte, 6);
      EXPECT_FALSE(table.verify()) << byte;
    }
  }
}

TEST_F(Damage, AKeptTablesHeaderIsWrittenAgain) {
  fill();
  const Buffer bookkeeping = table.bookkeeping();
  table.keep();
  for (const std::size_t byte :
       {offsetof(Header, hasher) + 20, offsetof(Header, applied), offsetof(Header, stripes)})
    flip(byte, 6);
  Table again(std::move(table.memory()), table.capacity(), bookkeeping);
  EXPECT_EQ(again.applied(), Sequence{1});
  EXPECT_TRUE(again.verify());
}

TEST_F(Damage, ScanDoesNotTakeADamagedEntryForAHoleOrForAnEmptyOne) {
  for (const auto& [offset, size, byte] : {std::tuple{kShapeOffset, 4, 0xff}, std::tuple{0UL, 16, 0}}) {
    fill();
    std::memset(at(place_of(7).offset + offset), byte, size);
    EXPECT_THROW(scan_all(table, [](const BareKey&, const Entry&) {}), Error);
  }
}

TEST(Scrubber, FindsNothingWrongWithAChangingTableUntilItIsDamaged) {
  Table table(1 << 18);
  const std::jthread scrubbing = repeat([&] { table.scrubber().run_for(1ms); });
  Random random(1);
  for (std::uint64_t by = 1; by < (kThreadSanitizer ? 30'000 : 300'000); ++by) {
    const std::string key = std::to_string(random.below(600));
    const std::string bytes = random_text(random, by / 5000 % 3 * 400 + random.below(100));
    if (by % 3 == 0) table.remove(user(key), {by});
    std::ignore = by % 3 == 1 ? table.put(user(key), to_bytes(bytes), {by})
                              : table.patch(user(key), 0, to_bytes(bytes).first(bytes.size() / 8), {by});
    ASSERT_TRUE(table.check_suspect()) << by;
  }
  table.clear();
  ASSERT_TRUE(table.put(user("k"), to_bytes("value"), {1}));
  const_cast<std::byte&>(table.find(user("k")).value().value[0]) = {};
  for (const Instant end = Clock::now() + 60s; table.check_suspect();) ASSERT_LT(Clock::now(), end);
}

TEST_F(Damage, ScanHandsNoDamagedEntryOn) {
  fill();
  flip(place_of(7).offset + 32, 0);
  EXPECT_THROW(scan_all(table, [](const BareKey& key, const Entry&) { EXPECT_NE(key.bytes, name_of(7)); }),
               Error);
}

class DamagedReads : public Damage {
 protected:
  // The whole value, and a few bytes that lie before any damage to it.
  void expect_right_or_refused(const std::function<void()>& strike, std::size_t size = 32) {
    fill();
    for (int key = 8; key < kKeys && size > 32; ++key) table.remove(user(name_of(key)), {1});
    const std::string name = name_of(7), value = random_text(random, size);
    ASSERT_TRUE(table.put(user(name), to_bytes(value), {1}));
    strike();
    for (const Range& range : {Range{name}, Range{name, 0, 4}}) {
      const Query query{{&range, 1}};
      const Reading reading = viewer.read(Clock::now(), {&query, 1}).front();
      EXPECT_TRUE(reading ? reading.values[0] == value.substr(0, range.size)
                          : reading.refusal == Refusal::stale);
    }
  }

  Viewer viewer{table.view()};
};

TEST_F(DamagedReads, NoBitOfAnEntryItsSlotOrTheHasherMakesOneWrong) {
  for (std::size_t bit = 0; bit < 64 * 8; ++bit) {
    SCOPED_TRACE(bit);
    expect_right_or_refused([&] { flip(place_of(7).offset, bit); });
    expect_right_or_refused([&] { flip(View::slot_offset(place_of(7).index), bit % 64); });
    expect_right_or_refused([&] { flip(offsetof(Header, hasher), bit % (8 * sizeof(Hasher))); });
    expect_right_or_refused([&] { flip(offsetof(Header, stride), bit % 64); });
  }
}

// Every value of each of its bytes, and then zeros, ones and noise over each half and the whole.
std::vector<std::uint64_t> spoilt(std::uint64_t word, Random& random) {
  std::vector<std::uint64_t> words;
  for (int shift = 0; shift < 64; shift += 8)
    for (std::uint64_t bits = 1; bits < 256; ++bits) words.push_back(word ^ bits << shift);
  for (const std::uint64_t part : {0xffffffffULL, ~0xffffffffULL, ~0ULL}) {
    words.insert(words.end(), {word & ~part, word | part});
    for (int noise = 0; noise < 100; ++noise) words.push_back(word ^ (random.next() & part));
  }
  return words;
}

TEST_F(DamagedReads, NorDoSeveralBitsOfASlotOrOfTheStride) {
  table.set_secret({1, 2});
  fill();
  for (int key = 0; key < kKeys; key += 4) {
    const std::string name = name_of(key);
    const std::string_view wanted = name;
    for (const std::uint64_t offset : {View::slot_offset(place_of(key).index), offsetof(Header, stride)}) {
      const std::uint64_t word = peek(at(offset));
      for (const std::uint64_t other : spoilt(word, random)) {
        if (other == 0 && offset >= kIndexOffset) continue;  // That is an empty slot, but not in a file.
        poke(at(offset), other);
        const Reading reading = viewer.read(Clock::now(), 0, {&wanted, 1});
        ASSERT_TRUE(!reading || reading.values[0]) << std::hex << offset << ' ' << (word ^ other);
        Lister lister;
        const Listing page = lister.list(table.view(), Clock::now(), name, 0);
        ASSERT_TRUE(!page || page.cursor != 0 || page.values.size() == 1) << std::hex << (word ^ other);
      }
      poke(at(offset), word);
    }
  }
}

TEST_F(DamagedReads, NorDoesABitOfASlotThatARemovalPassesOver) {
  for (std::size_t bit = 0; bit < 64; ++bit) {
    SCOPED_TRACE(bit);
    for (std::uint64_t secret = 1; secret <= 8; ++secret) {
      table.set_secret({secret, 0});
      expect_right_or_refused([&] {
        flip(View::slot_offset(place_of(7).index), bit);
        for (int key = 0; key < kKeys; ++key)
          if (key != 7) table.remove(user(name_of(key)), {1});
      });
    }
  }
}

TEST_F(DamagedReads, NorDoesABitOfAKeyThatIsIndexedAgain) {
  expect_right_or_refused([&] {
    flip(place_of(7).offset + kKeyOffset, 0);
    table.set_secret({1, 2});
    serve(table);
  });
  EXPECT_TRUE(table.is_damaged());
}

// A cell keeps its bytes when the table is cleared. Of cells of 256 bytes, some lie one bit apart.
TEST_F(DamagedReads, NorDoesASlotThatHasComeToNameAnOldCopyOfItsKey) {
  const std::string_view key = "key";
  const auto put_after = [&](int others, char fill) {
    table.clear();
    for (int other = 0; other < others; ++other)
      EXPECT_TRUE(table.put(user(name_of(other)), Buffer(224), {1}));
    EXPECT_TRUE(table.put(user(key), to_bytes(std::string(224, fill)), {1}));
    return table.view().locate(user(key));
  };
  for (const int others : {0, 1}) {
    const std::uint64_t old = put_after(others + 1, 'o').offset;
    const View::Place place = put_after(others, 'n');
    *reinterpret_cast<std::uint64_t*>(at(View::slot_offset(place.index))) ^= (old ^ place.offset) / kBlock;
    table.publish({1});
    serve(table);
    if (std::has_single_bit(old ^ place.offset)) {
      EXPECT_FALSE(viewer.read(Clock::now(), 0, {&key, 1}));
      EXPECT_EQ(table.view().guess(hash_in(table, key)), 0U);
    }
  }
}

// The table is a primary's. Its published state has discarded numbers, and it has removed a key since.
TEST_F(DamagedReads, NorDoesDamageToAnyWordOfTheHeader) {
  fill();
  table.discard({2}, {kAllFiveNumbers});
  const Sequence applied{kAllFiveNumbers + 1};
  table.publish(applied);
  const Instant now = Clock::now();
  table.serve_until(now + 1ms, now);
  const std::string name = name_of(7), other_name = name_of(8);
  const std::string_view removed = name, kept = other_name;
  table.run_ahead();
  table.rollback().begin_writes(applied.next());
  table.remove(user(name), applied.next());
  table.rollback().end_writes(applied.next());
  const auto expect_no_wrong_read = [&](std::size_t offset, std::uint64_t other) {
    const std::uint64_t word = peek(at(offset));
    SCOPED_TRACE(fmt::format("bits {:x} at {}", word ^ other, offset));
    poke(at(offset), other);
    const Reading nothing = viewer.read(now, 0, {});
    EXPECT_TRUE(!nothing || nothing.sequence == applied.value);
    const Reading one = viewer.read(now, 0, {&kept, 1});
    EXPECT_TRUE(!one || (one.sequence == applied.value && one.values[0]));
    EXPECT_FALSE(viewer.read(now + 1ms, 0, {}));
    EXPECT_FALSE(viewer.read(now, 3, {}));
    EXPECT_FALSE(viewer.read(now, 0, {&removed, 1}));
    EXPECT_FALSE(Lister().list(table.view(), now, "none", 0));
    poke(at(offset), word);
  };
  const std::size_t stripes = offsetof(Header, stripes);
  const std::size_t own = stripes + View::stripe_of(table.view().home(hash_in(table, name))) * sizeof(Mark);
  for (std::size_t offset = 0; offset < offsetof(Header, begun) + sizeof(Mark); offset += sizeof(Word)) {
    if (offset - stripes < sizeof(Header::stripes) && offset - own >= sizeof(Mark)) continue;
    for (const std::uint64_t other : spoilt(peek(at(offset)), random))
      if (!HasFailure()) expect_no_wrong_read(offset, other);
  }
}

TEST(DamagedHeader, MakesNoCursorABadOne) {
  Table table(16 << 20);
  table.discard({2}, {kAllFiveNumbers});
  table.publish({kAllFiveNumbers + 1});
  serve(table);
  Lister lister;
  const ListCursor cursor = lister.list(table.view(), Clock::now(), "", 0).cursor;
  ASSERT_NE(cursor, 0U);
  for (std::size_t byte = 0; byte < sizeof(Mark); ++byte) {
    for (const std::byte bits : {std::byte{4}, std::byte{12}}) {
      table.memory().data()[offsetof(Header, last_discarded) + byte] ^= bits;
      EXPECT_EQ(lister.list(table.view(), Clock::now(), "", cursor).refusal, Refusal::stale) << byte;
      table.memory().data()[offsetof(Header, last_discarded) + byte] ^= bits;
    }
  }
}

TEST(Twinned, NeverLooksDamagedDuringAStore) {
  Mark mark;
  const std::jthread writer = repeat([&] { mark.store(mark + 0x1'0001); });
  for (const Instant end = Clock::now() + 100ms; Clock::now() < end;) ASSERT_TRUE(Mark::is_intact(mark));
}

TEST_F(DamagedReads, AListingDoesNotTakeACopyOfAnotherSlotForAKeysOwn) {
  fill();
  for (int key = 0; key < kKeys * kKeys; ++key) {
    std::byte* const slot = at(View::slot_offset(place_of(key / kKeys).index));
    const std::uint64_t word = peek(slot);
    poke(slot, table.view().slot(place_of(key % kKeys).index).bits);
    Lister lister;
    const Listing page = lister.list(table.view(), Clock::now(), name_of(key / kKeys), 0);
    ASSERT_TRUE(!page || page.cursor != 0 || page.values.size() == 1) << key;
    poke(slot, word);
  }
}

TEST_F(DamagedReads, NorDoesABitOfALargeValue) {
  expect_right_or_refused([&] { flip(place_of(7).offset + 32, 0); }, 5000);
  const std::string name = name_of(7);
  const std::string_view key = name;
  EXPECT_EQ(viewer.read(Clock::now(), 0, {&key, 1}).reason, "damaged");
}

// The writer changes the last keys faster than their values can be verified.
TEST(HotLargeValue, RangesOfManyAreServedAtTheFirstTry) {
  constexpr std::size_t kValues = 128;
  Table table(kValues * Heap::kPageBytes);
  std::vector<std::string> keys(kValues);
  std::vector<Range> ranges;
  for (std::string& key : keys) {
    key = std::to_string(ranges.size());
    ranges.push_back({key, 0, 8});
    ASSERT_TRUE(table.put(user(key), Buffer(kMaxValueBytes), {1}));
  }
  table.publish({1});
  serve(table);
  const std::jthread writer = repeat([&] {
    for (const std::string& key : std::span(keys).last(kValues / 2))
      std::ignore = table.patch(user(key), 64, to_bytes("more"), table.applied().next());
    table.publish(table.applied().next());
    std::this_thread::sleep_for(200us);
  });
  Viewer viewer(table.view());
  const Query query{ranges};
  int served = 0;
  const auto& applied = table.view().header().applied;
  for (int read = 0; read < 100; ++read) {
    // Each begins just after a write, so a writer that loses its core costs one read and not all.
    for (const std::uint64_t seen = applied; applied == seen;) std::this_thread::yield();
    served += viewer.read(Clock::now(), {&query, 1}).front() ? 1 : 0;
  }
  EXPECT_GT(served, 50);
}

// Whether any read of a damaged value is served in that time, while patches go on elsewhere in it.
bool is_served_while_hot(std::size_t size, Duration time, std::uint64_t flipped_in_shape = 0) {
  Table table(1 << 20);
  EXPECT_TRUE(table.put(user("hot"), Buffer(size), {1}));
  table.publish({1});
  serve(table);
  const_cast<std::byte&>(table.find(user("hot")).value().value[0]) = std::byte{1};
  std::byte* const entry = table.memory().data() + table.view().locate(table.view().key(user("hot"))).offset;
  poke(entry + kShapeOffset, Shape::at(entry).bits ^ flipped_in_shape);
  const std::jthread writer = repeat([&] {
    std::ignore = table.patch(user("hot"), 64, to_bytes("more"), table.applied().next());
    table.publish(table.applied().next());
    std::this_thread::sleep_for(20us);
  });
  Viewer viewer(table.view());
  const Range range{"hot", 0, 8};
  const Query query{{&range, 1}};
  for (const Instant end = Clock::now() + time; Clock::now() < end;)
    if (viewer.read(Clock::now(), {&query, 1}).front()) return true;
  return false;
}

TEST(HotRecord, IsNotServedDamaged) { EXPECT_FALSE(is_served_while_hot(400, 300ms)); }

TEST(HotRecord, IsNotServedWithADamagedSize) {
  constexpr std::uint64_t kHighBit = Shape::of(Space::user, 0, 1 << 17).bits;
  EXPECT_FALSE(is_served_while_hot(400, 300ms, kHighBit));
}

TEST(HotLargeValue, IsNotServedDamaged) { EXPECT_FALSE(is_served_while_hot(kMaxValueBytes, 300ms)); }

TEST_F(DamagedReads, AListingDoesNotPassOverADamagedKey) {
  fill();
  flip(place_of(7).offset + kKeyOffset, 0);
  Lister lister;
  Listing page = lister.list(table.view(), Clock::now(), "", 0);
  while (page && page.cursor != 0) page = lister.list(table.view(), Clock::now(), "", page.cursor);
  EXPECT_EQ(page.refusal, Refusal::stale);
}

TEST(LongRun, AListingDoesNotPassOverADamagedKeyFarFromItsHome) {
  Table table(1 << 16);
  const View& view = table.view();
  std::string key;
  for (int number = 0; table.keys() < Slot::kFar + 20; ++number) {
    key = std::to_string(number);
    if (view.home(hash_in(table, key)) < View::kStripeSlots) {
      ASSERT_TRUE(table.put(user(key), {}, {1}));
    }
  }
  table.publish({1});
  serve(table);
  Lister lister;
  ASSERT_EQ(lister.list(view, Clock::now(), "", 0).values.size(), table.keys());
  table.memory().data()[view.locate(user(key)).offset + kKeyOffset] ^= std::byte{64};
  Listing page = lister.list(view, Clock::now(), "", 0);
  while (page && page.cursor != 0) page = lister.list(view, Clock::now(), "", page.cursor);
  EXPECT_EQ(page.refusal, Refusal::stale);
}

TEST_F(Damage, ReadersAndTheWriterStayInBounds) {
  Viewer viewer(table.view());
  for (int round = 0; round < 300; ++round) {
    fill();
    std::array<std::pair<View::Place, Slot>, kKeys> before;
    for (int key = 0; key < kKeys; ++key)
      before[key] = {place_of(key), table.view().slot(place_of(key).index)};
    for (int key = 0; key < kKeys; ++key) {
      const View::Place place = place_of(key);
      if (!place) continue;
      const std::uint64_t key_hash = hash_in(table, name_of(key));
      const std::uint64_t far = random.chance(0.5) ? table.view().size() - kBlock : random.below(1ULL << 40);
      if (random.chance(0.3)) poke(at(View::slot_offset(place.index)), Slot::of(key_hash, far).bits);
      if (random.chance(0.3)) poke(at(place.offset + kShapeOffset), place.shape.bits ^ random.next() << 12);
    }
    for (std::uint64_t index = 0; round % 2 == 0 && index < table.view().slots(); ++index)
      if (table.view().slot(index).empty()) poke(at(View::slot_offset(index)), random.next());

    for (int key = 0; key < kKeys; ++key) {
      const std::string name = name_of(key);
      const std::string_view wanted = name;
      const Reading reading = viewer.read(Clock::now(), 0, {&wanted, 1});
      const auto& [place, slot] = before[key];
      const bool is_intact = table.view().slot(place.index).bits == slot.bits &&
                             Shape::at(at(place.offset)).bits == place.shape.bits;
      EXPECT_EQ(reading && reading.values[0].value_or("").size() == 32, is_intact);
      EXPECT_TRUE(reading ? reading.values[0].value_or("").size() <= 32 : reading.refusal == Refusal::stale);
    }
    for (int key = 0; key < kKeys; ++key) {
      std::ignore = table.put(user(name_of(key)), to_bytes(random_text(random, random.below(300))), {2});
      table.remove(user(name_of(random.below(kKeys))), {2});
    }
    EXPECT_FALSE(table.verify());
  }
}

}  // namespace
}  // namespace tidecast::table
