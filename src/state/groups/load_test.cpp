#include "groups/test_book.hpp"

namespace tidecast::groups {
namespace {

void expect_all_groups(Book& book) {
  book.publish();
  for (std::uint64_t group = 0; group < 20; ++group)
    for (const Search& search : {positions_of(group), holders_of(group)})
      ASSERT_EQ(book.find_all(search), expected(book.contents, search));
  ASSERT_TRUE(book.table.verify());
}

// Keys come and go during the load, as a snapshot's records make them. Some seeds have long keys.
TEST(GroupsLoad, BuildsTreesThatLaterWritesCanGrowAndEmpty) {
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Book book(make_groups(48 << 20));
    const std::uint64_t used_when_empty = book.room().used;
    const auto change = [&] {
      const std::string number = std::to_string(skewed(random, 50'000));
      const std::string padding(random.chance(std::array{0.0, 0.05, 0.9}[seed % 3]) ? random.below(1010) : 0,
                                seed % 2 == 0 ? '\0' : '\xfe');
      const std::string part = random.chance(0.5) ? number + padding : padding + number;
      const std::string key =
          random.chance(0.5) ? position(skewed(random, 20), part) : position(part, skewed(random, 20));
      random.chance(0.8) ? book.put(key) : book.remove(key);
    };
    book.table.begin_load();
    for (std::uint64_t step = 0; step < seed * seed * seed; ++step) {
      change();
      if (random.chance(0.001)) book.table.settle_load();
    }
    ASSERT_TRUE(book.table.end_load());
    expect_all_groups(book);

    for (int step = 0; step < 300; ++step) change();
    expect_all_groups(book);
    while (!book.contents.empty())
      book.remove(
          std::string(random.chance(0.5) ? book.contents.begin()->first : book.contents.rbegin()->first));
    expect_all_groups(book);
    EXPECT_EQ(book.room().used, used_when_empty);
  }
}

TEST(GroupsLoad, AreRefusedUntilItEndsOrIsAbandoned) {
  Book book;
  book.table.begin_load();
  book.put(position(1, 1));
  book.publish();
  EXPECT_EQ(book.find(positions_of(1)).refusal, Refusal::stale);

  book.table.clear();
  book.contents.clear();
  table::serve(book.table);
  book.put(position(1, 2));
  expect_all_groups(book);
}

// So that the node's thread, which loads a snapshot, is never held for long.
TEST(GroupsLoad, SettleInManySmallTurnsThatLeaveTheEndNothing) {
  Book book;
  book.table.begin_load();
  for (int account = 0; account < 2000; ++account)
    for (int instrument = 0; instrument < 30; ++instrument) book.put(position(account, instrument * account));
  int turns = 0;
  while (book.table.settle_load()) ++turns;
  EXPECT_GT(turns, 20);
  const std::uint64_t used = book.room().used;
  ASSERT_TRUE(book.table.end_load());
  EXPECT_EQ(book.room().used, used);
  expect_all_groups(book);
}

TEST(GroupsLoad, PutsOffNoChangeToATreeThatWouldTakeLongToBuildAgain) {
  Book book(make_groups(8 << 20, {kByAccount}));
  Random random(1);
  book.table.begin_load();
  for (int step = 0; step < 100'000; ++step) book.put(position(1, random.next()));
  book.remove(std::string(book.contents.begin()->first));
  const std::uint64_t used = book.room().used;
  ASSERT_TRUE(book.table.end_load());
  EXPECT_EQ(book.room().used, used);
  book.publish();
  EXPECT_TRUE(book.find_all(positions_of(1)) == expected(book.contents, positions_of(1)));
  EXPECT_TRUE(book.table.verify());
}

TEST(GroupsLoad, SeveralThreadsMayChangeTheSameTrees) {
  auto owned = make_groups();
  Groups& groups = *owned;
  Book book(std::move(owned));
  const auto each_key = [](int first, int step, const auto& visit) {
    for (int instrument = first; instrument < 4000; instrument += step)
      for (int account = 0; account < 20; ++account) visit(position(account, instrument));
  };
  book.table.begin_load();
  each_key(0, 1, [&](const std::string& key) { book.put(key); });
  {
    std::array<std::jthread, 4> threads;
    for (int first = 0; std::jthread & thread : threads) {
      thread = std::jthread([&, first = first++] {
        each_key(first, threads.size(),
                 [&](const std::string& key) { EXPECT_TRUE(groups.remove(key, {}, first)); });
        each_key(first, threads.size(),
                 [&](const std::string& key) { EXPECT_TRUE(groups.add(key, {}, first)); });
      });
    }
  }
  ASSERT_TRUE(book.table.end_load());
  expect_all_groups(book);
}

TEST(GroupsLoad, SeveralThreadsMaySettleAtOnce) {
  Book book;
  book.table.begin_load();
  for (int account = 0; account < 2000; ++account)
    for (int instrument = 0; instrument < 30; ++instrument) book.put(position(account, instrument));
  ASSERT_TRUE(book.table.settle_load());
  {
    std::array<std::jthread, 4> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        while (book.table.settle_load()) continue;
      });
    }
  }
  ASSERT_TRUE(book.table.end_load());
  expect_all_groups(book);
}

TEST(GroupsLoad, WithTooLittleRoomLeavesEachGroupWholeOrRefused) {
  Book book(make_groups(256 << 10, {kByAccount}));
  book.table.begin_load();
  for (int instrument = 0; instrument < 600; ++instrument)
    for (int account = 0; account < 100; ++account) book.put(position(account, instrument * 7919));
  ASSERT_TRUE(book.table.end_load());
  book.publish();
  int served = 0;
  for (std::uint64_t account = 0; account < 100; ++account) {
    if (const GroupPage page = book.find(positions_of(account))) {
      EXPECT_EQ(pairs_of(page), expected(book.contents, positions_of(account)));
      ++served;
    } else {
      EXPECT_EQ(page.reason, "no_room");
    }
  }
  EXPECT_GT(served, 0);
  EXPECT_LT(served, 100);
  EXPECT_TRUE(book.table.verify());
}

}  // namespace
}  // namespace tidecast::groups
