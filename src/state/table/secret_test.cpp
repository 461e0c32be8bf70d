#include <set>

#include "table/lister.hpp"
#include "table/spans.hpp"
#include "table/test_table.hpp"
#include "tidecast/reader.hpp"

namespace tidecast::table {
namespace {

constexpr std::uint64_t kCapacity = 8 << 20;
constexpr int kKeys = 20'000;

std::string name_of(int number) { return fmt::format("account:{}", number); }

void fill(Table& table) {
  for (int number = 0; number < kKeys; ++number)
    ASSERT_TRUE(table.put(user(name_of(number)), bytes_of(number), {1}));
  table.publish({1});
  serve(table);
}

std::uint64_t longest_run(const View& view) {
  std::uint64_t longest = 0;
  for (std::uint64_t index = 0, run = 0; index < view.slots(); ++index) {
    run = view.slot(index).empty() ? 0 : run + 1;
    longest = std::max(longest, run);
  }
  return longest;
}

TEST(Secret, KeysChosenForOneSlotAreSpreadInAnyOtherTable) {
  for (const std::size_t size : {4, 7, 8, 16, 31, 48, 49, 64, 250, 1024}) {
    Table known(1 << 20), other(1 << 20);
    std::string key(size, 'k');
    for (std::uint32_t number = 0; known.keys() < 300; ++number) {
      std::memcpy(key.data(), &number, sizeof number);
      if (known.view().home(hash_in(known, key)) / 64 != 1) continue;
      for (Table* table : {&known, &other}) ASSERT_TRUE(table->put(user(key), {}, {1}));
    }
    EXPECT_GE(longest_run(known.view()), 250U) << size;
    EXPECT_LT(longest_run(other.view()), 30U) << size;
    EXPECT_EQ(known.hash(), other.hash());
  }
}

// A page starts with the run in which the one before ended.
TEST(Secret, ARunThatFillsAPageDoesNotStopAListing) {
  Table table(1 << 20);
  std::string key(kMaxKeyBytes, 'k');
  for (std::uint32_t number = 0; table.keys() < 130; ++number) {
    std::memcpy(key.data(), &number, sizeof number);
    if (table.view().rank(hash_in(table, key)) / View::kStripeSlots != 2) continue;
    ASSERT_TRUE(table.put(user(key), {}, {1}));
  }
  table.publish({1});
  serve(table);
  Lister lister;
  std::size_t listed = 0;
  ListCursor cursor = 0;
  do {
    const Listing page = lister.list(table.view(), Clock::now(), "", cursor);
    ASSERT_TRUE(page) << page.reason;
    listed += page.values.size();
    cursor = page.cursor;
  } while (cursor != 0);
  EXPECT_EQ(listed, table.keys());
}

// It keeps only the keys of a listing's first page, whose hashes are the lowest.
TEST(Secret, AWriterThatCanListBuildsNoLongRun) {
  Table table(1 << 20);
  serve(table);
  std::set<std::string> kept;
  for (int number = 0; number < 200'000;) {
    std::vector<std::string> tried;
    while (tried.size() < 4000) ASSERT_TRUE(table.put(user(tried.emplace_back(name_of(number++))), {}, {1}));
    table.publish({1});
    Lister lister;
    const Listing page = lister.list(table.view(), Clock::now(), "", 0);
    for (const auto& key : page.values.first(std::min(page.values.size(), kept.size() + 12)))
      kept.emplace(*key);
    for (const std::string& key : tried)
      if (!kept.contains(key)) table.remove(user(key), {1});
  }
  EXPECT_LT(longest_run(table.view()), 200U);
}

std::vector<std::string> first_listed(const Table& table, std::size_t most) {
  std::vector<std::string> keys;
  Lister lister;
  ListCursor cursor = 0;
  do {
    const Listing page = lister.list(table.view(), Clock::now(), "", cursor);
    EXPECT_TRUE(page) << page.reason;
    for (const auto& key : page.values) keys.emplace_back(key.value());
    cursor = page.cursor;
  } while (cursor != 0 && keys.size() < most);
  keys.resize(std::min(keys.size(), most));
  return keys;
}

TEST(Purge, OfTheFirstKeysListedCrowdsNoRunAndListingsStayWhole) {
  constexpr std::size_t kKept = 3000;
  for (const std::size_t step : {500, 100}) {
    Table table(1 << 20);
    serve(table);
    std::uint64_t longest = 0;
    for (int number = 0; number < 250'000;) {
      while (table.keys() < kKept) ASSERT_TRUE(table.put(user(name_of(number++)), {}, {1}));
      table.publish({1});
      if (number % 5000 == 0) {
        const std::vector<std::string> all = first_listed(table, SIZE_MAX);
        ASSERT_EQ(all.size(), kKept);
        ASSERT_EQ(std::set(all.begin(), all.end()).size(), kKept);
        longest = std::max(longest, longest_run(table.view()));
      }
      for (const std::string& key : first_listed(table, step)) table.remove(user(key), {1});
    }
    EXPECT_LT(longest, 100U) << step;
  }
}

TEST(Secret, EachRunOfHashesHasARunOfSlotsToItself) {
  for (const std::uint64_t capacity : {0ULL, 1000ULL, 5000ULL, 1ULL << 20, 1ULL << 30}) {
    const Table table(capacity);
    const View& view = table.view();
    std::vector<bool> is_taken(view.slots() / View::kStripeSlots);
    for (std::uint64_t rank = 0; rank < view.slots(); rank += View::kStripeSlots)
      is_taken.at(view.run_at(rank) / View::kStripeSlots) = true;
    EXPECT_EQ(std::ranges::count(is_taken, false), 0) << capacity;
  }
}

// Such pairs cancel in a hash that adds one input to another, or to the size, with nothing secret between.
TEST(Secret, NoTwoChangesToAKeyCancel) {
  const Table table(1 << 16);
  std::set<std::uint64_t> hashes;
  std::size_t count = 0;
  for (std::size_t size = 0; size <= 72; ++size) {
    for (const Space space : {Space::user, Space::system}) {
      for (std::size_t first = 0; first <= size; ++first) {
        for (std::size_t second = std::min(first + 1, size); second <= size; ++second, ++count) {
          std::string key(size + 1, 0);
          key[first] = key[second] = 1;
          hashes.insert(table.view().hash(space, {key.data(), size}));
        }
      }
    }
  }
  EXPECT_EQ(hashes.size(), count);
}

TEST(Secret, AnotherKeepsEveryEntryAndTheStateHash) {
  Table table(kCapacity);
  fill(table);
  for (int number = 0; number < kKeys; number += 3) table.remove(user(name_of(number)), {2});
  ASSERT_TRUE(table.put(user(""), Buffer(kMaxValueBytes), {2}));
  table.discard({3}, {9});
  const std::uint64_t hash = table.hash(), key_hash = hash_in(table, name_of(1));

  table.set_secret({1, 2});
  EXPECT_NE(hash_in(table, name_of(1)), key_hash);
  EXPECT_EQ(table.hash(), hash);
  for (int number = 0; number < kKeys; ++number)
    EXPECT_EQ(table.find(user(name_of(number))).has_value(), number % 3 != 0) << number;
  EXPECT_TRUE(table.find(user("")));
  EXPECT_TRUE(table.is_discarded({5}));
  EXPECT_TRUE(table.verify());
}

using SecretFile = TableFileTest;

TEST_F(SecretFile, AReaderMissesNoKeyWhileItChanges) {
  Table table(file, 1 << 16);
  std::vector<std::string> names;
  for (int number = 0; number < 100; ++number)
    ASSERT_TRUE(table.put(user(names.emplace_back(name_of(number))), {}, {1}));
  table.publish({1});
  const std::vector<std::string_view> keys(names.begin(), names.end());
  Reader reader = Reader::open(file);
  const std::jthread writer = repeat([&] {
    table.set_secret(unpredictable<SlotSecret>());
    serve(table);
    std::this_thread::sleep_for(1us);
  });
  for (int served = 0; served < 20'000;) {
    const Reading reading = reader.read(keys);
    served += reading ? 1 : 0;
    for (const auto& value : reading.values) ASSERT_TRUE(value);
  }
}

TEST_F(SecretFile, ACursorHoldsOnlyUnderItsOwn) {
  Table table(file, kCapacity);
  fill(table);
  const SlotSecret own = table.secret();
  Reader reader = Reader::open(file);
  const ListCursor cursor = reader.list("", 0).cursor;
  ASSERT_NE(cursor, 0U);
  EXPECT_EQ(reader.list("", {cursor.place ^ 1, cursor.seal}).reason, "bad_cursor");

  table.set_secret({1, 2});
  serve(table);
  EXPECT_EQ(reader.list("", cursor).reason, "bad_cursor");
  table.set_secret(own);
  serve(table);
  EXPECT_TRUE(reader.list("", cursor));
}

TEST_F(SecretFile, AListingDoesNotGoOnAfterNumbersAreDiscarded) {
  Table table(file, kCapacity);
  fill(table);
  Reader reader = Reader::open(file);
  const ListCursor cursor = reader.list("", 0).cursor;
  table.discard({2}, {kAllFiveNumbers});
  table.publish({kAllFiveNumbers + 1});
  EXPECT_EQ(reader.list("", cursor).reason, "bad_cursor");
  EXPECT_TRUE(reader.list("", reader.list("", 0).cursor));
}

// A hash in 24 bits would repeat itself a few times among so many.
TEST(Cursor, NoTwoPowerCutsGiveItTheSameCode) {
  Table table(1 << 18);
  for (int number = 0; number < 200; ++number)
    ASSERT_TRUE(table.put(user(name_of(number) + std::string(1000, 'k')), {}, {1}));
  table.set_secret({1, 2});
  table.publish({1});
  serve(table);
  Lister lister;
  std::set<std::uint64_t> cursors;
  for (int cuts = 0; cuts < 12'000; ++cuts) {
    const Sequence last = table.applied() + kAllFiveNumbers;
    table.discard(table.applied().next(), last - 1);
    table.publish(last);
    const Listing page = lister.list(table.view(), Clock::now(), "", 0);
    ASSERT_TRUE(page && page.cursor != 0 && cursors.insert(page.cursor.seal).second) << cuts;
  }
}

}  // namespace
}  // namespace tidecast::table
