#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "resp/test_server.hpp"

namespace tidecast::resp {
namespace {

using testing::StartsWith;
using SiteCommands = ServerTest;

std::string question() { return request({"SITE", "ASK", std::string(sizeof(site::Question), '\0')}); }

TEST_F(SiteCommands, OnlyAPartnerOrAnAdminGetsALease) {
  config.clients.passwords_file = folder / "passwords";
  std::ofstream(config.clients.passwords_file) << "r read p\nw write p\nfar partner p\nops admin p\n";
  chmod(config.clients.passwords_file.c_str(), 0600);
  const TestClient client = connect();
  for (const auto& [user, may_ask] : {std::pair("r", false), {"w", false}, {"far", true}, {"ops", true}}) {
    client.expect(fmt::format("AUTH {} p\n", user), "+OK\r\n");
    EXPECT_THAT(client.ask(question()), StartsWith(may_ask ? "-NOTPRIMARY" : "-NOPERM")) << user;
    EXPECT_THAT(client.ask("SITE PROMOTE STOPPED\n"), StartsWith(user[0] == 'o' ? ":" : "-NOPERM")) << user;
  }
}

TEST_F(SiteCommands, NothingIsAssumedForTheOperator) {
  const TestClient client = connect();
  for (const char* sent :
       {"SITE\n", "SITE PAIR\n", "SITE PAIR yes\n", "SITE ALONE\n", "SITE PROMOTE no\n", "SITE SWITCH now\n",
        "SITE ASK\n", "SITE ASK short\n", "WAITREMOTE -1 1\n", "WAITREMOTE 1 60001\n", "WAITREMOTE 1\n"}) {
    EXPECT_THAT(client.ask(sent), StartsWith("-ERR")) << sent;
  }
}

TEST_F(SiteCommands, EachWaitHasItsOwnTimeAndEndsWithTheConfirmation) {
  const TestClient client = connect();
  client.expect("PUT k v\nPUT k w\n", ":1\r\n:2\r\n");
  node->confirmed = Sequence{1};
  const Instant began = Clock::now();
  client.expect("WAITREMOTE 1 0\nWAITREMOTE 2 30\nWAITREMOTE 0 30\nWAITREMOTE 0 60000\n", ":1\r\n");
  for (int wait = 0; wait < 2; ++wait) EXPECT_THAT(client.line(), StartsWith("-BEHIND 1 "));
  EXPECT_GE(Clock::now() - began, 60ms);
  node->confirmed = Sequence{2};
  EXPECT_EQ(client.line(), ":2");
}

// K2102
TEST_F(SiteCommands, ZeroStandsForTheWritesOfEveryConnectionAndOfEarlierPrimaries) {
  const TestClient client = connect();
  client.expect("PUT k v\n", ":1\r\n");
  node->confirmed = Sequence{1};
  connect().expect("PUT k w\n", ":2\r\n");
  EXPECT_THAT(client.ask("WAITREMOTE 0 0\n"), StartsWith("-BEHIND 1 "));
  node->change([](table::Table& table) { table.publish(Sequence{3}); });
  node->confirmed = Sequence{2};
  EXPECT_THAT(connect().ask("WAITREMOTE 0 0\n"), StartsWith("-BEHIND 2 "));
  node->confirmed = Sequence{3};
  connect().expect("WAITREMOTE 0 0\n", ":3\r\n");
}

// K2361
TEST_F(SiteCommands, OnlyAPrimaryThatProvesItselfSaysWhatZeroStandsFor) {
  const TestClient client = connect();
  client.expect("PUT k v\n", ":1\r\n");
  node->confirmed = Sequence{1};
  node->holding = true;  // As one does whose epoch is opening.
  client.send("WAITREMOTE 0 0\n");
  ASSERT_TRUE(eventually([&] { return node->is_holding_one.load(); }));
  node->change([](table::Table& table) { table.publish(Sequence{2}); });
  node->holding = false;
  EXPECT_THAT(client.line(), StartsWith("-BEHIND 1 "));
  node->confirmed = Sequence{2};
  node->deposed = true;
  client.expect("WAITREMOTE 0 0\nWAITREMOTE 1 0\n", "-NOTPRIMARY\r\n:2\r\n");
}

// K2020
TEST_F(SiteCommands, AConnectionsLastWriteMayBeOneThatFailedItsGuard) {
  const TestClient client = connect(), other = connect();
  client.expect("PUT k v\n", ":1\r\n");
  other.expect("PUT k w\n", ":2\r\n");
  node->confirmed = Sequence{1};
  client.expect("WRITE ABSENT k PUT k x\n", "-GUARD 0 exists\r\n");
  EXPECT_THAT(client.ask("WAITREMOTE 0 0\n"), StartsWith("-BEHIND 1 "));
  node->confirmed = Sequence{2};
  client.expect("WAITREMOTE 0 60000\n", ":2\r\n");
}

}  // namespace
}  // namespace tidecast::resp
