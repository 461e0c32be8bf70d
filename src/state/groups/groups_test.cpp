#include "groups/test_book.hpp"
#include "table/import_marker.hpp"

namespace tidecast::groups {
namespace {

using table::Viewer;
using GroupsInFile = table::TableFileTest;

void fill(Book& book, int accounts, int instruments) {
  for (int account = 0; account < accounts; ++account)
    for (int instrument = 0; instrument < instruments; ++instrument) book.put(position(account, instrument));
  book.publish();
}

// Makes one write on a table that runs ahead.
void decide(Book& book, const std::function<void()>& changes) {
  book.table.rollback().begin_writes(book.last.next());
  changes();
  book.table.rollback().end_writes(book.last = book.last.next());
}

// Some seeds have long keys, which share a long start or none, so that nodes take several blocks.
TEST(Groups, EqualAPlainMapAsTheyGrowAndEmpty) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    Random random(seed);
    Book book(make_groups(48 << 20));
    const std::uint64_t used_when_empty = book.room().used;
    const auto draw = [&] {
      const std::string number = std::to_string(skewed(random, 5000));
      const std::string padding(random.chance(std::array{0.0, 0.05, 0.9}[seed % 3]) ? random.below(1010) : 0,
                                '\xfe');
      const std::string part = random.chance(0.5) ? number + padding : padding + number;
      return random.chance(0.5) ? position(skewed(random, 5), part) : position(part, skewed(random, 5));
    };
    const auto compare = [&] {
      book.publish();
      for (const Search& search : {positions_of(skewed(random, 20)), holders_of(skewed(random, 20))})
        ASSERT_EQ(book.find_all(search), expected(book.contents, search)) << "seed " << seed;
    };
    for (int step = 0; step < (table::kThreadSanitizer ? 1500 : 16'000); ++step) {
      random.chance(0.8) ? book.put(draw(), table::random_text(random, random.below(300)))
                         : book.remove(draw());
      if (step % 1000 == 0) compare();
    }
    ASSERT_TRUE(book.table.verify());
    for (Pairs left(book.contents.begin(), book.contents.end()); !left.empty(); left.pop_back()) {
      if (seed % 2 == 0) std::swap(left.back(), left[random.below(left.size())]);
      book.remove(left.back().first);
      if (left.size() % 500 == 1) compare();
    }
    EXPECT_EQ(book.room().used, used_when_empty);
    EXPECT_TRUE(book.table.verify());
  }
}

TEST(Groups, AThousandKeysComeWholeAndMoreInPages) {
  Book book;
  fill(book, 1, 1000);
  EXPECT_EQ(book.find(positions_of(0)).keys.size(), 1000);
  EXPECT_EQ(book.find(positions_of(0)).cursor, "");
  fill(book, 1, 1001);
  Search search = positions_of(0);
  search.cursor = book.find(search).cursor;
  EXPECT_EQ(search.cursor, "pos:0:998");
  book.remove(search.cursor);
  book.publish();
  EXPECT_EQ(pairs_of(book.find(search)), (Pairs{{"pos:0:999", "v"}}));
}

TEST(Groups, APageEndsBeforeItsValuesPassTheLimit) {
  Book book;
  fill(book, 1, 10);
  Finder finder(book.table.view(), 1000);
  book.put("pos:0:3", std::string(900, 'x'));
  book.publish();
  EXPECT_EQ(pairs_of(finder.find(Clock::now(), positions_of(0))), expected(book.contents, positions_of(0)));
  book.put("pos:0:7", std::string(200, 'x'));
  book.publish();
  EXPECT_EQ(finder.find(Clock::now(), positions_of(0)).cursor, "pos:0:6");
  EXPECT_EQ(finder.bytes_left_out(), 202);
}

TEST(Groups, StayOutOfTheHashAndTheCapacity) {
  Book with, without{std::unique_ptr<Groups>()};
  fill(with, 10, 10);
  fill(without, 10, 10);
  EXPECT_EQ(with.table.totals(), without.table.totals());
}

TEST(Groups, FollowTheRulesOfAnyRead) {
  Book book;
  fill(book, 1, 3);
  EXPECT_EQ(book.find({"pos:?:*", {"7"}, "", 2}).refusal, Refusal::behind);
  book.table.discard({2}, {9});
  book.table.publish(book.last = {9});
  EXPECT_EQ(book.find({"pos:?:*", {"0"}, "", 5}).refusal, Refusal::discarded);
  book.put(std::string(table::kImportKey), std::string(table::kUnfinished));
  book.publish();
  EXPECT_EQ(book.find(positions_of(0)).reason, kImporting);
  book.table.publisher().withdraw(table::Condition::gap);
  EXPECT_EQ(book.find(positions_of(7)).reason, "gap");
}

TEST(Groups, ShowNoChangeBeforeItIsPublished) {
  Book book;
  fill(book, 1, 3);
  book.remove("pos:0:1");
  EXPECT_EQ(book.find(positions_of(0)).reason, Viewer::kBusy);
  book.put("pos:0:7");
  book.publish();
  EXPECT_EQ(pairs_of(book.finder.retry(Clock::now(), positions_of(0))),
            expected(book.contents, positions_of(0)));
}

TEST(Groups, OnAPrimaryABusyGroupWaitsForOneCommit) {
  Book book;
  fill(book, 1, 5);
  book.table.run_ahead();
  decide(book, [&] { book.remove("pos:0:1"); });
  const Pairs at_second = expected(book.contents, positions_of(0));
  const table::Totals totals = book.table.store().totals();
  EXPECT_EQ(book.find(positions_of(0)).reason, Viewer::kBusy);
  decide(book, [&] { book.remove("pos:0:2"); });
  EXPECT_EQ(book.finder.retry(Clock::now(), positions_of(0)).reason, Viewer::kBusy);
  book.table.publisher().publish({2}, totals);
  const GroupPage page = book.finder.retry(Clock::now(), positions_of(0));
  EXPECT_EQ(page.sequence, 2);
  EXPECT_EQ(pairs_of(page), at_second);
}

TEST(Groups, AreRewoundWithTheirTable) {
  Book book;
  fill(book, 2, 400);
  const Contents before = book.contents;
  book.table.run_ahead();
  for (int instrument = 0; instrument < 400; ++instrument) {
    decide(book, [&] {
      book.remove(position(0, instrument));
      book.put(position(1, 10 * instrument + 400));
    });
  }
  EXPECT_FALSE(book.find(positions_of(0)));
  ASSERT_TRUE(book.table.rewind());
  table::serve(book.table);
  EXPECT_EQ(pairs_of(book.finder.retry(Clock::now(), positions_of(0))), expected(before, positions_of(0)));
  for (const Search& search : {positions_of(1), holders_of(3), holders_of(400)})
    EXPECT_EQ(book.find_all(search), expected(before, search));
}

// The half that a split leaves behind is not touched again.
TEST(Groups, WaitForNoWriteThatWasTakenBackAfterASplit) {
  Book book;
  for (int instruments = 1; instruments < 300; ++instruments) {
    fill(book, 1, instruments);
    book.table.run_ahead();
    decide(book, [&] { book.put("pos:0:undone"); });
    ASSERT_TRUE(book.table.rewind());
    table::serve(book.table);
    ASSERT_EQ(book.find(positions_of(0)).keys.size(), instruments);
  }
}

TEST(Groups, WithoutRoomEachIsWholeOrRefused) {
  Book book(make_groups(128 << 10));
  fill(book, 400, 40);
  ASSERT_GT(book.room().overflows, 0);
  EXPECT_LE(book.room().used, book.room().memory + 4 * sizeof(Block));
  for (int account = 0; account < 400; account += 2) book.remove(position(account, 1));
  book.publish();
  std::map<std::string_view, int> reasons;
  for (int account = 0; account < 400; ++account) {
    const GroupPage page = book.find(positions_of(account));
    ++reasons[page.reason];
    ASSERT_TRUE(!page || pairs_of(page) == expected(book.contents, positions_of(account)));
  }
  EXPECT_GT(reasons["no_room"], 0);
  EXPECT_EQ(reasons["no_room"] + reasons[""], 400);
  EXPECT_TRUE(book.table.verify());

  book.table.clear();
  fill(book, 1, 1);
  table::serve(book.table);
  EXPECT_EQ(book.room().overflows, 0);
  EXPECT_EQ(book.find_all(positions_of(0)).size(), 1);
}

TEST_F(GroupsInFile, AreKeptOnlyIfWholeAndOfTheSameSettings) {
  const auto is_kept = [&](std::uint64_t memory, std::unique_ptr<Groups> next) {
    Buffer saved;
    {
      Book book(file, {}, make_groups(memory));
      fill(book, 100, 100);
      saved = book.table.bookkeeping();
      book.table.keep();
    }
    Book book(file, saved, std::move(next));
    if (!book.table.was_kept()) return false;
    book.remove("pos:1:1");
    book.publish();
    EXPECT_EQ(book.find_all(holders_of(1)).size(), 99);
    return book.table.verify();
  };
  EXPECT_TRUE(is_kept(1 << 20, make_groups(1 << 20)));
  EXPECT_FALSE(is_kept(1 << 20, make_groups(1 << 20, {kByInstrument, kByAccount})));
  EXPECT_FALSE(is_kept(1 << 20, make_groups(900 << 10)));
  EXPECT_FALSE(is_kept(1 << 20, nullptr));
  EXPECT_FALSE(is_kept(32 << 10, make_groups(32 << 10)));
}

TEST_F(GroupsInFile, AreNotKeptDuringALoad) {
  Buffer saved;
  {
    Book book(file);
    book.table.begin_load();
    fill(book, 10, 10);
    saved = book.table.bookkeeping();
    book.table.keep();
  }
  EXPECT_FALSE(Book(file, saved).table.was_kept());
}

TEST_F(GroupsInFile, AReaderFollowsThemToANewFileAndANewNode) {
  auto book = std::make_unique<Book>(file);
  fill(*book, 1500, 2);
  Reader reader = Reader::open(file);
  reader.set_patience(10s);
  const GroupPage first = reader.find(kByInstrument, {"1"});
  std::filesystem::remove(file);
  book->table.memory().remake_files();
  table::serve(book->table);
  EXPECT_EQ(reader.find(kByInstrument, {"1"}, first.cursor).keys.size(), 500);

  book.reset();
  book = std::make_unique<Book>(file, Bytes{}, make_groups(1 << 20, {kByInstrument}));
  fill(*book, 3, 2);
  EXPECT_EQ(reader.find(kByInstrument, {"1"}).keys.size(), 3);
  EXPECT_EQ(reader.find(kByAccount, {"1"}).reason, "no_pattern");
}

}  // namespace
}  // namespace tidecast::groups
