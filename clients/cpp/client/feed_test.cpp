#include "client/feed.hpp"

#include <gmock/gmock.h>

#include <list>

#include "client/test_node.hpp"

namespace tidecast::client {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr const char* kStart = "000000000000b00c:1";

std::string reply(int cursor, std::optional<int> newest, std::string_view writes) {
  return fmt::format("*3\r\n$18\r\n000000000000b00c:{}\r\n{}\r\n${}\r\n{}", cursor,
                     newest ? fmt::format(":{}", *newest) : "$-1", writes.size(), writes);
}

// It gives this answer to every CHANGES.
void always(ScriptedNode& node, const std::string& answer) {
  node.override_with([=](const Reply& command) {
    return command.items[0] == "CHANGES" ? std::optional(answer) : std::nullopt;
  });
}

std::string next(Feed& feed, Duration most = 30s) {
  const std::optional<Bytes> writes = feed.next(Clock::now() + most);
  return writes ? std::string(to_text(*writes)) : "nothing";
}

TEST(Feed, ResumesOnThePrimaryOnlyOnceAReplicaFails) {
  for (const char* failure : {ScriptedNode::kHangUp, ScriptedNode::kSilence, "-STALE gap 5", "-GONE 9 is",
                              "-BEHIND", "-ERR disk"}) {
    ScriptedNode primary({reply(3, 3, "b"), ScriptedNode::kSilence});
    ScriptedNode replica({reply(2, 2, "a"), failure}, "node:7");
    Cluster cluster({primary.server(), replica.server()}, {});
    Feed feed(cluster, kStart, {.prefixes = {"p"}});
    EXPECT_EQ(next(feed), "a");
    EXPECT_THAT(primary.heard(), IsEmpty());
    EXPECT_EQ(next(feed), "b") << failure;
    EXPECT_EQ(primary.heard().at(0), "CHANGES 000000000000b00c:2 PACKED WAIT 0 PREFIX p");
  }
}

// Each command costs a new warm primary a round trip between the sites.
TEST(Feed, AsksNoNodeForTheVotersUnlessItMustFindThem) {
  std::atomic<int> searches = 0;
  ScriptedNode primary({});
  ScriptedNode standby({}, "node:1\r\nprimary:" + primary.server());
  for (ScriptedNode* node : {&primary, &standby}) {
    node->override_with([&](const Reply& command) -> std::optional<std::string> {
      if (command.items[0] == "CHANGES") return reply(2, 2, "a");
      if (command.items[0] == "NODES") ++searches;
      return std::nullopt;
    });
  }
  for (const bool finds_voters : {true, false}) {
    Cluster cluster({standby.server()}, {});
    Feed feed(cluster, kStart, {.raw = true, .finds_voters = finds_voters});
    EXPECT_EQ(next(feed), "a");
    EXPECT_EQ(searches.exchange(0) > 0, finds_voters);
  }
}

TEST(Feed, LeavesANodeThatServesReadsButGivesNoWrites) {
  ScriptedNode primary({reply(3, 3, "b"), ScriptedNode::kSilence}), replica({}, "node:7");
  always(replica, reply(1, 3, ""));
  Cluster cluster({primary.server(), replica.server()}, {});
  Feed feed(cluster, kStart, {});
  while (next(feed).empty()) continue;
  EXPECT_EQ(feed.cursor().sequence.value, 3);
}

TEST(Feed, IsFreshOnlyOnceItHasReachedWhatAReadWouldHaveSeen) {
  ScriptedNode node({reply(2, {}, "a"), reply(3, 4, "b"), reply(4, 9, "c"), ScriptedNode::kSilence},
                    "node:7");
  Cluster cluster({node.server()}, {});
  Feed feed(cluster, kStart, {});
  const Instant began = Clock::now();
  EXPECT_EQ(next(feed), "a");
  const Instant asked = Clock::now();
  EXPECT_EQ(next(feed), "b");
  EXPECT_LT(feed.fresh_as_of(), began);
  EXPECT_EQ(next(feed), "c");
  EXPECT_TRUE(began < feed.fresh_as_of() && feed.fresh_as_of() < asked);
}

TEST(Feed, GivesUpOldWritesOnlyOnceTheVotersAgree) {
  std::list<ScriptedNode> voters;
  std::vector<std::string> servers;
  while (voters.size() < kVoters) {
    ScriptedNode& voter =
        voters.emplace_back(std::deque<std::string>{}, fmt::format("node:{}", voters.size()));
    always(voter, voters.size() < kVoters ? "-GONE 9 is" : "-STALE starting 0");
    servers.push_back(voter.server());
  }
  Cluster cluster(servers, {});
  Feed feed(cluster, kStart, {.waits_for_the_rest = 1h});
  EXPECT_EQ(next(feed, 100ms), "nothing");
  always(voters.back(), "-GONE 7 is");
  EXPECT_THAT([&] { next(feed); }, ThrowsMessage<FeedBroken>(HasSubstr("back to write 2: it starts at 7")));
}

TEST(Feed, GivesThemUpIfTheOnlyNodeWithinReachServesAndLacksThem) {
  ScriptedNode replica({}, "node:7\nserving:1");
  always(replica, "-GONE 9 is");
  Cluster cluster({replica.server()}, {});
  Feed feed(cluster, kStart, {.waits_for_the_rest = 10ms});
  EXPECT_THAT([&] { next(feed, 5s); }, ThrowsMessage<FeedBroken>(HasSubstr("it starts at 9")));
}

TEST(Feed, HearsAllOfTheOtherSiteBeforeItTakesItsBookForReplaced) {
  std::atomic<bool> is_rebuilt = false, has_met_the_dead = false;
  std::list<ScriptedNode> nodes;
  std::vector<std::string> servers;
  for (const bool is_old : {true, true, true, true, true, false, false}) {
    const auto answer = [&, is_old](const Reply& command) -> std::optional<std::string> {
      if (command.items[0] == "CHANGES") {
        if (is_old != is_rebuilt) return reply(is_old ? 2 : 3, 3, is_old ? "a" : "b");
        return ScriptedNode::kHangUp;
      }
      if (command.items[0] != "INFO") return std::nullopt;
      if (!is_old && is_rebuilt && !has_met_the_dead.exchange(true)) return ScriptedNode::kHangUp;
      const std::string_view book = "book_id:000000000000b00c";
      const std::string info =
          is_old && is_rebuilt ? "serving:1\ncluster_id:cc"
          : is_old             ? fmt::format("serving:1\ncluster_id:aa\nsite_role:paired\n{}", book)
          : is_rebuilt ? fmt::format("serving:1\ncluster_id:bb\nsite_role:alone\nsite_moves:1\n{}", book)
                       : fmt::format("cluster_id:bb\nsite_role:warm\n{}", book);
      return fmt::format("${}\r\n{}", info.size(), info);
    };
    nodes.emplace_back(std::deque<std::string>{}).override_with(answer);
    servers.push_back(nodes.back().server());
  }
  Cluster cluster(servers, {}, 60s, Cluster::Site::live);
  for (const std::string& server : servers) cluster.connect(server);
  Feed feed(cluster, kStart, {});
  EXPECT_EQ(next(feed), "a");
  is_rebuilt = true;
  while (next(feed) == "a") continue;
  EXPECT_EQ(feed.cursor().sequence.value, 3);
}

TEST(Feed, FailsAtOnceIfItCanNeverGoOn) {
  for (const auto& [answer, error] : std::map<std::string, std::string>{{"-DISCARDED 0 is", "DISCARDED"},
                                                                        {"-OTHERBOOK 1 is", "not of cluster"},
                                                                        {"-NOPERM no", "NOPERM"},
                                                                        {reply(0, 0, ""), "not that of a"},
                                                                        {":1", "not that of a"}}) {
    ScriptedNode node({answer}, "node:7\nserving:1");
    Cluster cluster({node.server()}, {});
    Feed feed(cluster, kStart, {});
    try {
      ADD_FAILURE() << next(feed);
    } catch (const Error& thrown) {
      EXPECT_THAT(thrown.what(), HasSubstr(error));
    }
  }
}

}  // namespace
}  // namespace tidecast::client
