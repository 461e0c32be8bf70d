#include <gmock/gmock.h>

#include "resp/parser.hpp"
#include "resp/test_server.hpp"

namespace tidecast::resp {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using RudeClients = ServerTest;

TEST_F(RudeClients, AByteAtATimeIsServed) {
  const TestClient slow = connect();
  const TestClient other = connect();
  for (const char byte : with_tickets(request({"PUT", "key", "value"}), node->ticket_roll)) {
    slow.send({&byte, 1});
    other.expect("PING\n", "+PONG\r\n");
  }
  EXPECT_EQ(slow.line(), ":1");
}

TEST_F(RudeClients, BrokenFramingIsAnsweredAfterEarlierRepliesAndCloses) {
  const TestClient client = connect();
  EXPECT_EQ(client.ask("PUT k v\n*1\r\n$x\r\n" + repeated("PUT k w\n", 50'000)), ":1");
  EXPECT_THAT(client.line(), StartsWith("-ERR Protocol error"));
  EXPECT_EQ(client.line(), "<closed>");
}

TEST_F(RudeClients, ABackgroundCommandThatGetsNoThreadIsRefused) {
  const TestClient client = connect_raw();
  pthread_attr_t usual;
  pthread_attr_t impossible;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, std::size_t{1} << 60);
  pthread_setattr_default_np(&impossible);
  const std::string reply = client.ask("SNAPSHOT\n");
  client.expect(request({"PUT", "k", std::string(kMaxValueBytes, 'v')}) + "MULTI\nREAD k a b c d\n",
                ":1\r\n+OK\r\n+QUEUED\r\n");
  EXPECT_THAT(client.ask("EXEC\n"), StartsWith("-ERR busy"));
  pthread_setattr_default_np(&usual);
  EXPECT_THAT(reply, StartsWith("-ERR busy"));
  client.expect("HANDOVER 1\n", ":1\r\n");
}

TEST_F(RudeClients, AnHttpRequestWritesNothing) {
  for (const std::string& start : {std::string("POST /"), std::string("PUT /k"), std::string("DELETE /k")}) {
    const TestClient browser = connect();
    ASSERT_THAT(browser.ask(start + " HTTP/1.1\r\n\r\nPUT k v\r\n"), StartsWith("-ERR"));
    EXPECT_EQ(browser.line(), "<closed>");
  }
  connect().expect("WRITE ONCE c 1 CLAIM 1 PUT /k 'HTTP/1.1'\r\n", ":1\r\n");
}

TEST_F(RudeClients, AnHttpRequestPastTheInlineLimitWritesNothing) {
  for (const char* method : {"POST /", "PUT /"}) {
    for (const std::size_t size : {kMaxInlineBytes - 9, kMaxInlineBytes, 5 * kMaxInlineBytes}) {
      const TestClient browser = connect();
      EXPECT_THAT(browser.ask(method + std::string(size, 'x') + " HTT"), HasSubstr("65536"));
      EXPECT_THAT(browser.ask("P/1.0\r\n\r\nPUT k v\r\n"), HasSubstr("does not speak HTTP"));
      ASSERT_EQ(browser.ask("PING\n"), "<closed>");
    }
  }
}

TEST_F(RudeClients, AnInlineRequestPastItsLimitIsPassedOver) {
  const TestClient client = connect();
  for (const std::size_t size : {kMaxInlineBytes, 5 * kMaxInlineBytes}) {
    EXPECT_THAT(client.ask("PUT k " + std::string(size, ' ') + "PUT k v\nPING\n"), HasSubstr("65536"));
    EXPECT_EQ(client.line(), "+PONG");
  }
}

TEST_F(RudeClients, ALargeReadOfATableThatWasCutShortIsRefused) {
  const TestClient client = connect();
  client.expect(request({"PUT", "k", std::string(kMaxValueBytes, 'v')}), ":1\r\n");
  std::filesystem::resize_file(table::writable(file), 8);
  EXPECT_EQ(client.ask("READ k a b c d\n"), "-STALE damaged 0");
}

TEST_F(RudeClients, OneThatDoesNotReadIsHeldBackAndLosesNothing) {
  const TestClient deaf = connect();
  const std::string value(kMaxValueBytes, 'v');
  deaf.expect(request({"PUT", "k", value}), ":1\r\n");
  constexpr std::size_t kReads = 200;
  deaf.send(repeated("READ k\n", kReads));
  const TestClient other = connect();
  for (std::size_t i = 0; i < 2 * kReads; ++i) other.expect("PING\n", "+PONG\r\n");
  EXPECT_LT(node->client_counters.reads_served, kReads / 2);
  const std::string reply = "*2\r\n:1\r\n$262144\r\n" + value + "\r\n";
  for (std::size_t i = 0; i < kReads; ++i) ASSERT_TRUE(deaf.receive(reply.size()) == reply);
}

TEST_F(RudeClients, AStalledNodeSlowsWritersAndRefusesNothing) {
  constexpr int kWrites = 3 * kOnceWindow;
  const TestClient writer = connect();
  node->holding = true;
  const std::jthread sender([&] { writer.send(repeated("PUT k v\n", kWrites)); });
  connect().expect("READ k\n", "*2\r\n:0\r\n$-1\r\n");
  node->holding = false;
  std::string replies;
  for (int number = 1; number <= kWrites; ++number) replies += fmt::format(":{}\r\n", number);
  EXPECT_TRUE(writer.receive(replies.size()) == replies);
}

TEST_F(RudeClients, MoreWritersThanTheChannelHoldsAreAllAnswered) {
  std::vector<TestClient> clients;
  node->holding = true;
  while (clients.size() < WriteChannel::kBatches + 100) clients.emplace_back(connect()).send("PUT k v\n");
  connect().expect("PING\n", "+PONG\r\n");
  node->holding = false;
  for (const TestClient& client : clients) ASSERT_EQ(client.receive(1), ":");
}

TEST_F(RudeClients, LeavingWithWorkUnderWayFreesTheConnection) {
  node->holding = true;
  connect_raw().send("PUT k v\n");
  node->snapshot_is_endless = true;
  EXPECT_EQ(connect_raw().ask("SNAPSHOT\n"), "$100000");
  node->holding = false;
  EXPECT_TRUE(eventually([&] { return node->client_counters.connections == 0; }));
}

TEST_F(RudeClients, LeavingAStreamThatHangsFreesItsPlace) {
  node->snapshot_hangs = true;
  connect_raw().expect("PING\nSNAPSHOT\n", "+PONG\r\n");
  EXPECT_TRUE(eventually([&] { return node->client_counters.connections == 0; }));
}

TEST_F(RudeClients, ConnectionsPastTheLimitAreTold) {
  config.clients.max_connections = 1;
  const TestClient first = connect();
  EXPECT_EQ(connect().line(), "-ERR max number of clients reached");
  first.expect("PING\n", "+PONG\r\n");
}

TEST_F(RudeClients, AStalledStreamDoesNotHoldUpStopping) {
  node->snapshot_is_endless = true;
  const TestClient stalled = connect_raw();
  EXPECT_EQ(stalled.ask("SNAPSHOT\n"), "$100000");
  server.reset();
  EXPECT_EQ(node->client_counters.connections, 0);
  EXPECT_LT(node->snapshot_pieces, 500);
}

}  // namespace
}  // namespace tidecast::resp
