#include "base/books.hpp"

#include <gtest/gtest.h>

#include "table/lister.hpp"
#include "table/test_table.hpp"
#include "table/viewer.hpp"

namespace tidecast::table {
namespace {

constexpr ClusterId kFirst{0xf000000000000001}, kSecond{2}, kOwn{3}, kSibling{4};
constexpr std::uint64_t kRestored = kFirstRestoredNumber;

TEST(Books, ANumberIsServedOnlyIfItCanNameNoOtherWrite) {
  Table table(4096);
  table.discard({11}, {kRestored}, {kFirst, {10}});
  table.discard({kRestored + 21}, {kRestored + 30}, {kSecond, {kRestored + 25}});
  table.publish({kRestored + 40});
  table.publisher().set_book(kOwn);
  serve(table);
  Viewer viewer(table.view());
  const auto reason = [&](ClusterId book, std::uint64_t number) {
    return viewer.read(Clock::now(), {number, book.value}, {}).reason;
  };
  EXPECT_EQ(viewer.read(Clock::now(), 0, {}).sequence.book, kOwn.value);
  for (const ClusterId book : {ClusterId{}, kFirst, kSecond, kOwn}) {
    EXPECT_EQ(reason(book, 10), "");
    EXPECT_EQ(reason(book, 11), "discarded");
  }
  EXPECT_EQ(reason(kSecond, kRestored + 20), "");
  EXPECT_EQ(reason(kSecond, kRestored + 21), "discarded");
  EXPECT_EQ(reason(kSecond, kRestored + 35), "discarded");
  for (const std::uint64_t number : {kRestored + 20, kRestored + 35}) {
    EXPECT_EQ(reason(kOwn, number), "");
    EXPECT_EQ(reason(kFirst, number), "discarded");
    EXPECT_EQ(reason(kSibling, number), "discarded");
    EXPECT_EQ(reason({}, number), "needs_book");
  }
  EXPECT_EQ(reason(kOwn, kRestored + 41), "behind");
  EXPECT_EQ(reason(kSibling, kRestored + 41), "discarded");
}

TEST(Books, AnAncestorEndsWhereItWasFirstLeft) {
  Table table(4096);
  table.discard({11}, {kRestored}, {kFirst, {10}});
  table.discard({kRestored + 21}, {kRestored + 30}, {kFirst, {kRestored + 20}});
  table.publish({kRestored + 40});
  table.publisher().set_book(kOwn);
  serve(table);
  EXPECT_EQ(Viewer(table.view()).read(Clock::now(), {kRestored + 5, kFirst.value}, {}).reason, "discarded");
}

TEST(Cursor, HoldsOnlyInItsOwnBook) {
  Table table(1 << 18);
  for (int number = 0; number < 200; ++number)
    ASSERT_TRUE(table.put(user(std::to_string(number) + std::string(1000, 'k')), {}, {1}));
  table.publish({1});
  table.publisher().set_book(kOwn);
  serve(table);
  Lister lister;
  const auto list = [&](ListCursor cursor) { return lister.list(table.view(), Clock::now(), "", cursor); };
  const ListCursor cursor = list(0).cursor;
  ASSERT_TRUE(cursor && list(parse_list_cursor(to_word(cursor)).value()));
  EXPECT_EQ(list(cursor.place).reason, "bad_cursor");
  EXPECT_EQ(list(parse_list_cursor("4503599644147717").value()).reason, "bad_cursor");  // As 0.7.0 gave.
  table.publisher().set_book(kSibling);
  EXPECT_EQ(list(cursor).reason, "bad_cursor");
}

}  // namespace
}  // namespace tidecast::table
