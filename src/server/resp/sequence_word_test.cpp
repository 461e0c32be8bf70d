#include <gmock/gmock.h>

#include "resp/test_server.hpp"

namespace tidecast::resp {
namespace {

using SequenceWord = ServerTest;

TEST_F(SequenceWord, ANumberThatThisBookHasUsedIsRefusedIfItNamesAnother) {
  const TestClient client = connect();
  client.expect("PUT k v\nREADAFTER 000000000000b00c:1 k\n", ":1\r\n*2\r\n:1\r\n$1\r\nv\r\n");
  for (const char* request :
       {"READAFTER {} k\n", "READRANGEAFTER {}\n", "LIST k 0 {}\n", "WAITREMOTE {} 0\n"}) {
    client.send(fmt::format(fmt::runtime(request), "000000000000dead:1"));
    EXPECT_THAT(client.line(), testing::ContainsRegex("^-(ERR )?DISCARDED")) << request;
  }
}

TEST_F(SequenceWord, AGuardTakesNoBareNumberThatTwoBooksMayShare) {
  const TestClient client = connect();
  client.send("WRITE UNCHANGED k 562949953421311\nWRITE UNCHANGED k 562949953421312\n");
  EXPECT_EQ(client.line(), ":1");
  EXPECT_THAT(client.line(), testing::StartsWith("-ERR NEEDSBOOK"));
}

}  // namespace
}  // namespace tidecast::resp
