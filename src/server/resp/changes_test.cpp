#include <gmock/gmock.h>

#include "resp/test_server.hpp"

namespace tidecast::resp {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class Changes : public ServerTest {
 protected:
  Changes() {
    log.open_epoch(0);
    log.acknowledge();
  }

  static std::string reply_to(int number) {
    return fmt::format("*3\r\n$18\r\n000000000000b00c:{}\r\n:0\r\n", number);
  }

  feed::TestLog& log = node->log;
};

TEST_F(Changes, ARequestWaitsForItsOwnPrefixAndHoldsUpNobodyElse) {
  const TestClient client = connect_raw();
  client.expect("CHANGES NOW\nchanges next prefix halt wait 60000\nCHANGES NEXT WAIT 1\n",
                reply_to(0) + "*0\r\n");
  log.write({{"other"}});
  log.acknowledge();
  connect_raw().expect("PING\n", "+PONG\r\n");
  log.write({{"halt"}}, "1", 7000);
  log.acknowledge();
  client.expect("", reply_to(2) + "*1\r\n*3\r\n:2\r\n:7\r\n*1\r\n" + request({"put", "halt", "1"}) +
                        reply_to(2) + "*0\r\n");
}

TEST_F(Changes, ABadRequestIsExplainedAndNoPipelineGoesOnPastIt) {
  const TestClient client = connect_raw();
  for (const auto& [words, error] :
       std::vector<std::pair<std::string, std::string>>{{"0", "is no cursor"},
                                                        {"b00c:0", "is no cursor"},
                                                        {"000000000000b00c:", "is no cursor"},
                                                        {"000000000000b00c:-1", "is no cursor"},
                                                        {"000000000000b00c:9007199254740992", "is no cursor"},
                                                        {"@noon", "a time in microseconds"},
                                                        {"NOW PREFIX", "needs a value"},
                                                        {"NOW PREFIX a b", "PREFIX before each"},
                                                        {"NOW" + repeated(" PREFIX a", 17), "limit is 16"},
                                                        {"NOW WAIT 60001", "60000"},
                                                        {"NOW RAW PREFIX a", "whole records"}}) {
    client.expect("CHANGES 000000000000b00c:0 PACKED\n", reply_to(0) + "$0\r\n\r\n");
    EXPECT_THAT(client.ask("CHANGES " + words + "\n"), HasSubstr(error));
    EXPECT_THAT(client.ask("CHANGES NEXT\n"), StartsWith("-ERR NEXT must follow"));
  }
}

TEST_F(Changes, AConsumerThatLeavesDoesNotSitOutItsWait) {
  connect_raw().expect("CHANGES NOW\nCHANGES NEXT WAIT 60000\n", reply_to(0) + "*0\r\n");
  EXPECT_TRUE(eventually([&] { return node->client_counters.connections == 0; }));
  EXPECT_EQ(log.service.counters().consumers, 0);
}

TEST_F(Changes, StalledConsumersLeaveTheMemoryAndTheCommandsToOthers) {
  config.clients.buffer_memory = 4 << 20;
  for (int write = 0; write < 3000; ++write) log.write({{"k"}}, std::string(1000, 'v'));
  log.acknowledge();
  std::vector<TestClient> stalled;
  while (stalled.size() < 40) {
    // So that their sockets fill at different points of a reply.
    const std::string first = fmt::format("CHANGES 000000000000b00c:{} PACKED\n", 3000 - 6 * stalled.size());
    stalled.emplace_back(connect_raw()).send(first + repeated("CHANGES 000000000000b00c:0 PACKED\n", 30));
  }
  for (std::uint64_t seen = 0; seen < stalled.size() || seen != log.service.counters().replies;) {
    seen = log.service.counters().replies;
    std::this_thread::sleep_for(100ms);
  }
  const std::string large(kMaxValueBytes, 'v');
  connect_raw().expect(
      request({"WRITE", "PUT", "a", large, "PUT", "b", large, "PUT", "c", large}) + "HANDOVER 1\n",
      ":1\r\n:1\r\n");
  EXPECT_EQ(node->client_counters.connections_evicted, 0);
}

}  // namespace
}  // namespace tidecast::resp
