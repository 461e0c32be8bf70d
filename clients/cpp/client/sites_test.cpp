// A client's side of a move between two sites.
#include <gmock/gmock.h>

#include "client/test_node.hpp"

namespace tidecast::client {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

// The primary of one site of book aa.
class Site : public ScriptedNode {
 public:
  Site(std::string id, std::string_view role, std::deque<std::string> answers)
      : ScriptedNode(std::move(answers)), id_(std::move(id)) {
    become(role, 0);
  }

  void become(std::string_view role, int moves) {
    const std::string info = fmt::format(
        "role:primary\r\ncluster_id:{}\r\nbook_id:aa\r\nsite_moves:{}\r\nsite_role:{}\r\nsite_closed:{}", id_,
        moves, role, role == "warm" ? role : "");
    override_with([info](const Reply& command) {
      return command.items[0] == "INFO" ? std::optional(fmt::format("${}\r\n{}", info.size(), info))
                                        : std::nullopt;
    });
  }

 private:
  std::string id_;
};

Write any_write() { return Write().put("k", "v"); }

TEST(Sites, AClientChecksItsLastWriteAfterAMoveAndSendsTheRestAgain) {
  Site first("aa", "paired", {":0", ":5", "-NOTLIVE warm"});
  Site second("bb", "warm", {"*1\r\n:7", ":1", ":8"});
  Client client(options({second.server(), first.server()}));
  EXPECT_EQ(client.write(any_write()).sequence, 5U);
  first.become("warm", 1);
  second.become("paired", 1);
  EXPECT_EQ(client.write(any_write()).sequence, 8U);
  EXPECT_THAT(second.heard(), ElementsAre("READRANGEAFTER 5", "LASTONCE c", StartsWith("WRITE ONCE c 2 ")));
}

TEST(Sites, AClientStopsIfAPromotionLostItsWrite) {
  Site first("aa", "paired", {":0", ":5", "-NOTLIVE yielded"});
  Site second("bb", "warm", {"-ERR DISCARDED"});
  Client client(options({first.server(), second.server()}));
  EXPECT_TRUE(client.write(any_write()));
  first.become("yielded", 0);
  second.become("alone", 1);
  EXPECT_THROW(std::ignore = client.write(any_write()), Discarded);
  EXPECT_THROW(client.submit(any_write()), Discarded);
  EXPECT_THROW(client.last_request(), Discarded);
  EXPECT_THAT(second.heard(), ElementsAre("READRANGEAFTER 5"));
}

TEST(Sites, AClientStopsIfAPromotionLostItsFailedGuard) {
  Site first("aa", "paired", {":0", ":5", "-GUARD 1 limit 6", "-FULL", "-NOTLIVE yielded"});
  Site second("bb", "warm", {"*1\r\n:99", ":1", "-ERR DISCARDED"});
  Client client(options({first.server(), second.server()}));
  EXPECT_TRUE(client.write(any_write()));
  EXPECT_FALSE(client.write(any_write()));
  EXPECT_EQ(client.sequence(), 6U);
  EXPECT_EQ(client.write(any_write()).status, Outcome::Status::full);
  first.become("yielded", 0);
  second.become("alone", 1);
  EXPECT_THROW(std::ignore = client.write(any_write()), Discarded);
}

TEST(Sites, AForgottenNameIsNoLostWrite) {
  Site first("aa", "paired", {":0", ":5", "-GUARD 1 limit 6", "-NOTLIVE warm"});
  Site second("bb", "warm", {"*1\r\n:9", ":0", "*1\r\n:9", "-FENCED 0 unapplied"});
  Client client(options({first.server(), second.server()}));
  EXPECT_TRUE(client.write(any_write()));
  EXPECT_FALSE(client.write(any_write()));
  first.become("warm", 1);
  second.become("paired", 1);
  EXPECT_EQ(client.write(any_write()).status, Outcome::Status::fenced);
}

TEST(Sites, ReadsPassOverAWarmSiteAndNeverReturnToOneWithFewerMoves) {
  const std::string old_state = "*2\r\n:5\r\n$-1", new_state = "*2\r\n:9\r\n$-1";
  Site first("aa", "paired", {old_state, old_state, "-STALE gap 1", new_state});
  Site second("bb", "warm", {"-STALE warm 1", new_state, "-STALE gap 1"});
  ClientOptions settings = options({second.server(), first.server()});
  Client client(settings);
  EXPECT_EQ(client.read({"k"}).sequence, 5U);
  std::this_thread::sleep_for(110ms);  // Any other refusal is forgotten by then.
  EXPECT_EQ(client.read({"k"}).sequence, 5U);
  second.become("alone", 1);
  EXPECT_EQ(client.read({"k"}).sequence, 9U);
  EXPECT_EQ(client.read({"k"}).refusal, Refusal::stale);
}

TEST(Sites, ReadsReturnToALostSiteWhileTheOtherIsWarm) {
  const std::string served = "*2\r\n:5\r\n$-1";
  Site live("aa", "paired", {served, ScriptedNode::kHangUp, ScriptedNode::kHangUp, served});
  std::deque<Site> warm;
  std::vector<std::string> servers{live.server()};
  for (int node = 0; node < 4; ++node)
    servers.push_back(warm.emplace_back("bb", "warm", std::deque<std::string>(2, "-STALE warm 1")).server());
  Client client(options(servers));
  EXPECT_TRUE(client.read({"k"}));
  EXPECT_EQ(client.read({"k"}).reason, "warm");
  EXPECT_TRUE(client.read({"k"}));
}

TEST(Sites, AReadThatSpansAPromotionDoesNotHideTheLossOfAnotherThreadsWrite) {
  Site first("aa", "paired", {":0", ":5"});
  ScriptedNode second({}, "cluster_id:bb\r\nbook_id:aa\r\nsite_role:alone");
  Client client(options({second.server(), first.server()}));
  client.last_request();
  std::optional<Outcome> outcome;
  second.override_with([&](const Reply& command) -> std::optional<std::string> {
    if (command.items.size() < 3 && command.items[0] != "READRANGEAFTER") return std::nullopt;
    if (!outcome) outcome = client.write(any_write());
    return command.items[1] == "5" ? "-ERR DISCARDED" : "*2\r\n:1099511627783\r\n$-1";
  });
  EXPECT_TRUE(client.read({"k"}));
  EXPECT_EQ(client.read({"k"}).refusal, Refusal::discarded);
  EXPECT_TRUE(client.read({"k"}));
}

TEST(Sites, NorTheLossOfAWriteThatOnlyAFailedGuardShowed) {
  Site first("aa", "paired", {":0", "-GUARD 1 limit 6"});
  ScriptedNode second({}, "cluster_id:bb\r\nbook_id:aa\r\nsite_role:alone");
  Client client(options({second.server(), first.server()}));
  client.last_request();
  std::optional<Outcome> outcome;
  second.override_with([&](const Reply& command) -> std::optional<std::string> {
    if (command.items.size() < 3 && command.items[0] != "READRANGEAFTER") return std::nullopt;
    if (!outcome) outcome = client.write(any_write());
    return command.items[1] == "6" ? "-ERR DISCARDED" : "*2\r\n:1099511627783\r\n$-1";
  });
  EXPECT_TRUE(client.read({"k"}));
  EXPECT_EQ(client.read({"k"}).refusal, Refusal::discarded);
  EXPECT_TRUE(client.read({"k"}));
}

TEST(Sites, WaitRemoteTellsWhatBecameOfAWrite) {
  Site live("aa", "paired", {"-NOTPRIMARY", "-BEHIND 4", ":6", "-BEHIND 6", "-DISCARDED", "-ALONE"});
  Client client(options({live.server()}));
  EXPECT_TRUE(client.wait_remote(5, 60s));
  EXPECT_FALSE(client.wait_remote(7, 0s));
  EXPECT_THROW(std::ignore = client.wait_remote(7, 60s), Discarded);
  EXPECT_THROW(std::ignore = client.wait_remote(7, 60s), Rejected);
  EXPECT_THROW(std::ignore = client.wait_remote(0, 60s), std::invalid_argument);
}

}  // namespace
}  // namespace tidecast::client
