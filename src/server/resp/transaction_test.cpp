#include "resp/transaction.hpp"

#include <gtest/gtest.h>

namespace tidecast::resp {
namespace {

void flip(std::string_view kept) { *const_cast<char*>(kept.data()) ^= 8; }

TEST(Transaction, AWriteThatWasDamagedWhileItWasGatheredIsRefused) {
  Memory memory(1 << 20);
  WriteBuilder builder;
  Transaction transaction(memory);
  std::vector<std::string_view> words;
  transaction.queue_write(std::array<std::string_view, 3>{"PUT", "limit", "1000"}, builder, {}, {});
  transaction.list_words(words);
  flip(words.at(2));
  transaction.queue_write(std::array<std::string_view, 2>{"ABSENT", "halt"}, builder, {}, {});
  EXPECT_THROW(transaction.list_words(words), Error);
}

TEST(Transaction, SoIsARead) {
  Memory memory(1 << 20);
  Transaction transaction(memory);
  std::vector<Range> ranges{{"limit", 0, 8}};
  transaction.queue_read({}, ranges);
  transaction.list_ranges(ranges);
  flip(ranges.at(0).key);
  EXPECT_THROW(transaction.list_ranges(ranges), Error);
}

TEST(Transaction, KnowsItsClientWhateverItsBuilderHasDoneSince) {
  using List = std::vector<std::string_view>;
  for (const List& first :
       {List{"ONCE", "me", "1", "CLAIM", "1"}, List{"ONCE", "me", "1", "CLAIM", "1", "PUT"}}) {
    Memory memory(1 << 20);
    WriteBuilder builder;
    Transaction transaction(memory);
    try {
      transaction.queue_write(first, builder, {}, {});
    } catch (const Error&) {
      EXPECT_EQ(first.back(), "PUT");
    }
    EXPECT_NO_THROW(transaction.queue_write(List{"FORGET", "us"}, builder, {}, {}));
    EXPECT_THROW(transaction.queue_write(List{"ABSENT", "it", "FORGET", "me"}, builder, {}, {}), Error);
  }
}

}  // namespace
}  // namespace tidecast::resp
