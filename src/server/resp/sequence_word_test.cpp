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

TEST_F(SequenceWord, AWriteWhoseBookTheNodeCannotYetTellIsSentElsewhere) {
  const std::string write = "WRITE UNCHANGED k 000000000000dead:1\n";
  const TestClient early = connect(), other = connect();
  EXPECT_EQ(early.ask(write), "-NOTPRIMARY 127.0.0.1:9");
  early.expect("MULTI\n" + write + "DISCARD\n", "+OK\r\n+QUEUED\r\n+OK\r\n");
  EXPECT_EQ(connect().ask("WRITE ONCE desk 1 CLAIM 000000000000dead:1 PUTINT no_layout 1\n"),
            "-NOTPRIMARY 127.0.0.1:9");
  EXPECT_EQ(other.ask("WRITE UNCHANGED k 000000000000b00c:1\n"), ":1");
  node->log.service.source().set_ancestors({});
  EXPECT_EQ(other.ask(write), ":2");
}

}  // namespace
}  // namespace tidecast::resp
