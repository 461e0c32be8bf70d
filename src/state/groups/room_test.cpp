// What happens as find.memory runs out.
#include "base/test_open_bug.hpp"
#include "groups/test_book.hpp"
#include "groups/tree_edit.hpp"

namespace tidecast::groups {
namespace {

std::string digits(Random& random, std::size_t count) {
  std::string text(count, 0);
  for (char& letter : text) letter = "0123456789abcdef"[random.below(16)];
  return text;
}

// Each that is served must be right.
std::size_t count_refused(Book& book, std::uint64_t first, std::uint64_t end) {
  book.publish();
  std::size_t refused = 0;
  for (std::uint64_t account = first; account < end; ++account) {
    if (book.find(positions_of(account)).reason == "no_room") {
      ++refused;
    } else {
      EXPECT_TRUE(book.find_all(positions_of(account)) == expected(book.contents, positions_of(account)))
          << account;
    }
  }
  return refused;
}

// Thousands of trees have the same awkward shape, so whatever one takes of the spare blocks, all do.
TEST(FullGroups, KeepTheirSpareBlocks) {
  constexpr int kAccounts = 3000;
  auto owned = make_groups(64 << 20, {kByAccount});
  Groups& groups = *owned;
  Book book(std::move(owned));
  const auto give_all = [&](const std::string& symbol) {
    for (int account = 0; account < kAccounts; ++account) book.put(position(10'000 + account, symbol));
  };
  for (const int symbol : {542, 548, 372, 609, 645, 249, 283, 214, 439, 770, 118, 369,
                           647, 847, 966, 990, 888, 126, 270, 975, 589, 895, 544})
    give_all(std::to_string(symbol) + std::string(symbol == 542 || symbol == 888 ? 450 : 65, 'x'));
  Random random(1);
  while (book.room().used < book.room().memory)
    ASSERT_TRUE(groups.add(position(1, digits(random, 900)), {}, 0));
  const std::uint64_t used = book.room().used;
  for (const char* symbol : {"405", "389", "992"}) give_all(symbol);
  EXPECT_LE(book.room().used, used + 100 * sizeof(Block));
  EXPECT_LE(count_refused(book, 10'000, 10'000 + kAccounts), book.room().overflows);
  EXPECT_TRUE(book.table.verify());
}

// Keys that share starts of many lengths leave some nodes overfull.
TEST(FullGroups, SplitNoNodeForAKeyThatFitsItsLeaf) {
  constexpr std::uint32_t kBlocks = 40'000;
  Buffer memory(Region::size_for(kBlocks));
  Pool pool;
  pool.place(std::to_address(memory.end()), kBlocks);
  pool.set_state({.touched = 2, .used = 2});
  Node root;
  root.block = 1;
  Random random(1);
  for (int step = 0; step < 5000; ++step) {
    const std::uint64_t family = random.below(100);
    const std::string item =
        std::to_string(family) + std::string(Random(family).below(500), '.') + digits(random, 12);
    ASSERT_TRUE((TreeEdit{pool, item, true, true, {}, 0}.apply(root)));
    const std::uint32_t used = pool.used();
    const bool fits = TreeEdit{pool, item + "+", true, false, {}, 0}.apply(root);
    ASSERT_LE(pool.used(), used);
    ASSERT_TRUE((!fits || TreeEdit{pool, item, false, false, {}, 0}.apply(root)));
    ASSERT_LE(pool.used(), used);
  }
}

TEST(FullGroups, StillServeThoseThatNeededNoMoreRoom) {
  constexpr int kIdle = 5000, kBusy = 200;
  Book book(make_groups(1 << 20, {kByAccount}));
  for (int account = 0; account < kIdle; ++account)
    for (const char* instrument : {"AAPL", "ES", "NQ"}) book.put(position(account, instrument));
  Random random(1);
  for (int step = 0; step < 100'000; ++step) book.put(position(kIdle + step % kBusy, digits(random, 9)));
  EXPECT_LT(count_refused(book, 90'000, 91'000), 250);  // These have no keys.
  for (int account = 100'000; account < 150'000; ++account) book.put(position(account, "new"));
  EXPECT_GT(count_refused(book, kIdle, kIdle + kBusy), kBusy / 2);
  EXPECT_EQ(count_refused(book, 0, kIdle), 0);
}

TEST(FullGroups, GiveBackTheRoomOfALostGroupsKeysAsTheyAreRemoved) {
  Book book(make_groups(256 << 10, {kByAccount}));
  const std::uint64_t used_when_empty = book.room().used;
  Random random(1);
  for (int step = 0; step < 20'000; ++step) book.put(position(1, digits(random, 20)));
  ASSERT_EQ(count_refused(book, 1, 2), 1);
  while (!book.contents.empty()) book.remove(std::string(book.contents.begin()->first));
  EXPECT_EQ(book.room().used, used_when_empty);
}

// With one tree, in which others are lost first, and a page that the loss does not touch.
TEST(FullGroups, AreRefusedToAFindThatWasUnderWay) {
  Book book(make_groups(20 << 10, {kByAccount}));
  for (int instrument = 0; book.room().used < book.room().memory; ++instrument)
    book.put(position(1, 10'000 + instrument));
  for (int account = 100; account < 900; ++account) book.put(position(account, "x"));
  book.publish();
  Search search = positions_of(1);
  search.cursor = position(1, 10'500);
  book.put(position(1, 10'600), "changed");
  ASSERT_EQ(book.find(search).reason, table::Viewer::kBusy);
  book.put(position(1, 10'700) + std::string(900, '.'));
  book.publish();
  EXPECT_EQ(book.finder.retry(Clock::now(), search).reason, "no_room");
}

TEST(FullGroups, AreEachWholeOrRefusedAsKeysComeAndGo) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    Random random(seed);
    Book book(make_groups(64 << 10, {kByAccount}));
    for (int step = 0; step < (table::kThreadSanitizer ? 3000 : 30'000); ++step) {
      const std::uint64_t number = random.below(60);
      const std::string padding(Random(number).below(std::array{20, 200, 1000}[seed % 3]), '.');
      const std::string member =
          seed % 2 == 0 ? padding + std::to_string(number) : std::to_string(number) + padding;
      const std::string key = position(skewed(random, 600), number == 0 ? "" : member);
      random.chance(step / 10'000 == 1 ? 0.1 : 0.9) ? book.put(key) : book.remove(key);
      if (step % 1000 == 0) count_refused(book, 0, 600);
    }
    EXPECT_TRUE(book.table.verify());
  }
}

TEST(NearlyFullGroups, FitAgainAfterALoad) {
  constexpr std::uint64_t kMemory = 4 << 20;
  for (const auto& [accounts, length] : std::initializer_list<std::pair<int, int>>{{500, 16},
                                                                                   {500, 36},
                                                                                   {500, 90},
                                                                                   {500, 128},
                                                                                   {500, 150},
                                                                                   {500, 200},
                                                                                   {500, 256},
                                                                                   {500, 500},
                                                                                   {500, 1000},
                                                                                   {1, 16},
                                                                                   {1, 36},
                                                                                   {1, 128},
                                                                                   {1, 256},
                                                                                   {500, 616},
                                                                                   {1, 616}}) {
    Random random(length);
    const std::string start(length == 616 ? 600 : 0, '.');
    Book written(make_groups(kMemory, {kByAccount})), loaded(make_groups(kMemory, {kByAccount}));
    std::vector<std::string> keys;
    while (written.room().used < kMemory * 97 / 100)
      written.put(
          keys.emplace_back(position(random.below(accounts), start + digits(random, length - start.size()))));
    loaded.table.begin_load();
    for (; !keys.empty(); keys.pop_back()) {
      std::swap(keys.back(), keys[random.below(keys.size())]);
      loaded.put(keys.back());
    }
    ASSERT_TRUE(loaded.table.end_load());
    EXPECT_EQ(count_refused(loaded, 0, accounts), 0) << accounts << " groups, parts of " << length;
  }
}

// Keys in falling order leave each leaf half full, and those between them then fill it.
TEST(NearlyFullGroups, FitAgainAfterALoadThoughTheirWritesPackedThem) {
  constexpr std::uint64_t kMemory = 4 << 20;
  Random random(1);
  std::vector<std::string> keys;
  Book written(make_groups(kMemory, {kByAccount})), loaded(make_groups(kMemory, {kByAccount}));
  const auto write = [&](const std::string& start) {
    written.put(keys.emplace_back(start + digits(random, 44)));
  };
  while (written.room().used < kMemory * 99 / 100) write(position(1, 9'999'999 - keys.size()));
  for (const std::string& key : std::vector(keys)) write(key);
  ASSERT_EQ(count_refused(written, 1, 2), 0);
  loaded.table.begin_load();
  for (; !keys.empty(); keys.pop_back()) {
    std::swap(keys.back(), keys[random.below(keys.size())]);
    loaded.put(keys.back());
  }
  ASSERT_TRUE(loaded.table.end_load());
  const std::size_t refused = count_refused(loaded, 1, 2);
  expect_open_bug("K894", [&] { EXPECT_EQ(refused, 0); });
}

}  // namespace
}  // namespace tidecast::groups
