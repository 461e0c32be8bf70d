#include "client/wire.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "tidecast/write.hpp"

namespace tidecast::client {
namespace {

TEST(Wire, AReplyIsWholeOnlyAtItsLastByte) {
  const std::string bytes = "*4\r\n:12\r\n$4\r\na\r\nb\r\n$-1\r\n$0\r\n\r\n";
  Reply reply;
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(parse_reply(bytes.substr(0, size), reply), 0) << size;
  }
  const std::string longer = bytes + "+OK\r\n";
  ASSERT_EQ(parse_reply(longer, reply), bytes.size());
  EXPECT_THAT(reply.items, testing::ElementsAre("12", "a\r\nb", std::nullopt, ""));
}

TEST(Wire, OtherProtocolsAndEndlessRepliesAreRefused) {
  const std::string endless(100'000, '+');
  for (const std::string_view bytes :
       {"HTTP/1.1 400", "\n", "+\n", "$x\r\n", "$-2\r\n", "$1\r\nabc\r\n", "*1\r\n*0\r\n", "$99999999999\r\n",
        "*99999999\r\n", endless.c_str()}) {
    Reply reply;
    EXPECT_THROW(parse_reply(bytes, reply), Error) << bytes.substr(0, 20);
  }
}

TEST(Wire, AnErrorMatchesOnlyItsWholeCode) {
  Reply reply;
  ASSERT_GT(parse_reply("-GUARD 2 limit\r\n", reply), 0);
  EXPECT_TRUE(reply.is_error("GUARD"));
  EXPECT_FALSE(reply.is_error("GUAR"));
  EXPECT_EQ(reply.word(2), "limit");
  EXPECT_EQ(reply.word(3), "");
}

TEST(Wire, FieldsMatchWholeNames) {
  const Fields fields("node:3\r\nold_epoch:9\r\nepoch:4\r\nprimary:[::1]:7400\r\n");
  EXPECT_EQ(fields.number("node"), 3);
  EXPECT_EQ(fields.number("epoch"), 4);
  EXPECT_EQ(fields.text("primary"), "[::1]:7400");
  EXPECT_EQ(fields.text("role"), "");
}

}  // namespace
}  // namespace tidecast::client
