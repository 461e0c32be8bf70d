// A group comes in pages only if it is over the limits at the first page's own number.
#include "groups/test_book.hpp"

namespace tidecast::groups {
namespace {

class FirstPage : public testing::Test {
 protected:
  void put(int first, int end) {
    for (int at = first; at < end; ++at) book.put(position(1, 10'000 + at));
  }
  void remove(int first, int end) {
    for (int at = first; at < end; ++at) book.remove(position(1, 10'000 + at));
  }
  GroupPage retry() { return book.finder.retry(Clock::now(), search); }
  void expect_whole(const GroupPage& page) const {
    EXPECT_EQ(page.cursor, "");
    EXPECT_TRUE(pairs_of(page) == expected(book.contents, search)) << page.keys.size() << page.reason;
  }

  Book book;
  const Search search = positions_of(1);
};

TEST_F(FirstPage, IsWholeThoughAHalfDoneWriteMadeTheGroupLarge) {
  put(0, 600);
  book.publish();
  put(600, 1050);
  ASSERT_FALSE(book.find(search));
  remove(0, 450);
  book.publish();
  expect_whole(retry());
}

TEST_F(FirstPage, IsWholeThoughEveryTryMetSuchAWriteBeyondItsFirstKeys) {
  put(1, 600);
  book.publish();
  put(600, 1500);
  ASSERT_FALSE(book.find(search));
  remove(600, 1500);
  put(0, 1);
  book.publish();
  put(600, 1500);
  ASSERT_FALSE(retry());
  remove(600, 1500);
  book.publish();
  expect_whole(retry());
}

TEST_F(FirstPage, OfALargeGroupShrinksUntilNoWriteIsInItsWay) {
  put(0, 3000);
  book.publish();
  remove(900, 901);
  ASSERT_FALSE(book.find(search));
  book.publish();
  put(900, 901);
  const GroupPage page = retry();
  EXPECT_EQ(page.keys.size(), 500);
  EXPECT_EQ(page.cursor, "pos:1:10499");
}

TEST_F(FirstPage, IsWholeThoughAHalfDoneWriteMadeItsValuesLong) {
  Finder finder(book.table.view(), 1000);
  book.put("pos:1:a", std::string(600, 'a'));
  book.put("pos:1:b");
  book.put("pos:1:c");
  book.publish();
  book.remove("pos:1:c");
  ASSERT_FALSE(finder.find(Clock::now(), search));
  book.put("pos:1:b", std::string(600, 'b'));
  book.put("pos:1:d");
  ASSERT_FALSE(finder.retry(Clock::now(), search));
  book.put("pos:1:b");
  book.publish();
  const GroupPage page = finder.retry(Clock::now(), search);
  expect_whole(page ? page : finder.retry(Clock::now(), search));
}

}  // namespace
}  // namespace tidecast::groups
