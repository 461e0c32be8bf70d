// Whose word a feed takes before it ends for good, and whose it does not.
#include <gmock/gmock.h>

#include <list>

#include "client/feed.hpp"
#include "client/test_node.hpp"

namespace tidecast::client {
namespace {

constexpr const char* kStart = "000000000000b00c:1";
constexpr const char* kNoWrite = "*3\r\n$18\r\n000000000000b00c:1\r\n:1\r\n$0\r\n";
constexpr const char* kGone = "-GONE 9 is";
constexpr const char* kWrongPassword = "-WRONGPASS invalid username-password pair";

void serve_and_tell_of(ScriptedNode& node, const ScriptedNode& voter, const char* answer = kNoWrite) {
  const std::string seat = "node:0\r\naddress:" + voter.server();
  node.override_with([=](const Reply& command) -> std::optional<std::string> {
    if (command.items[0] == "NODES") return fmt::format("*1\r\n${}\r\n{}", seat.size(), seat);
    return command.items[0] == "CHANGES" ? std::optional(answer) : std::nullopt;
  });
}

class Verdicts : public testing::Test {
 protected:
  ScriptedNode& add(int number, const std::string& answer, std::string_view cluster = "000000000000b00c") {
    ScriptedNode& node =
        nodes.emplace_back(std::deque<std::string>(100, "-ERR busy: try another node"),
                           fmt::format("node:{}\r\nserving:1\r\ncluster_id:{}", number, cluster));
    node.override_with([=](const Reply& command) {
      return command.items[0] == "CHANGES" ? std::optional(answer) : std::nullopt;
    });
    servers.push_back(node.server());
    return node;
  }

  std::string verdict(Duration most, Duration for_the_rest = {}) try {
    Cluster cluster(servers, {});
    Feed feed(cluster, kStart, {.waits_for_the_rest = for_the_rest});
    return feed.next(Clock::now() + most) ? "served" : "none";
  } catch (const FeedBroken& broken) {
    return broken.cause == FeedBroken::Cause::gone ? "gone" : "other_book";
  }

  std::list<ScriptedNode> nodes;
  std::vector<std::string> servers;
};

TEST_F(Verdicts, NothingIsGoneWhileABusyVoterMayHaveIt) {
  for (const int number : {0, 1, 2, 7}) add(number, kGone);
  add(3, ScriptedNode::kSilence);
  EXPECT_EQ(verdict(2500ms), "none");
}

TEST_F(Verdicts, AReplicasWordDoesNotOutweighAVoterThatWasWithinReach) {
  add(7, kGone);
  ScriptedNode& voter = add(0, kNoWrite);
  serve_and_tell_of(voter, voter);
  Cluster cluster(servers, {});
  Feed feed(cluster, kStart, {.waits_for_the_rest = 100ms});
  ASSERT_TRUE(feed.next(Clock::now() + 30s));
  voter.override_with([](const Reply&) { return ScriptedNode::kHangUp; });
  for (const Instant end = Clock::now() + 500ms; Clock::now() < end;) ASSERT_NO_THROW(feed.next(end));
}

TEST_F(Verdicts, AVoterThatRefusesTheLoginMayHaveIt) {
  ScriptedNode& replica = add(7, kGone);
  ScriptedNode voter({});
  voter.override_with([](const Reply&) { return kWrongPassword; });
  serve_and_tell_of(replica, voter, kGone);
  EXPECT_THROW(verdict(30s), Rejected);
  for (const int number : {1, 2, 3}) add(number, kGone);
  EXPECT_EQ(verdict(30s, 100ms), "gone");
}

TEST_F(Verdicts, OneRefusedLoginEndsNoWaitForTheOtherNodes) {
  add(0, "-STALE no_primary 1");
  add(1, kNoWrite).override_with([](const Reply&) { return kWrongPassword; });
  EXPECT_EQ(verdict(200ms), "none");
}

TEST_F(Verdicts, OneStrangerDoesNotSpeakForANodeThatIsDown) {
  add(0, ScriptedNode::kHangUp);
  add(1, "-OTHERBOOK 1 is", "000000000000dead");
  EXPECT_EQ(verdict(200ms), "none");
  add(2, "-OTHERBOOK 1 is", "000000000000dead");
  EXPECT_EQ(verdict(30s), "other_book");
}

TEST_F(Verdicts, APolledFeedSaysThatNoNodeAnswers) {
  ScriptedNode& node = add(7, kNoWrite);
  ChangeFeed feed = Client({.servers = servers, .timeout = 1s}).changes({});
  node.override_with([](const Reply&) { return ScriptedNode::kSilence; });
  const auto poll = [&] {
    for (const Instant end = Clock::now() + 10s; Clock::now() < end; std::this_thread::sleep_for(10ms))
      std::ignore = feed.next(0s);
  };
  EXPECT_THROW(poll(), Unavailable);
}

TEST_F(Verdicts, AMirrorAsksAnotherNodeForItsSnapshot) {
  add(7, kNoWrite);
  ScriptedNode& voter = add(0, kNoWrite);
  serve_and_tell_of(nodes.front(), voter);
  EXPECT_THROW(std::ignore = Client({.servers = {servers[0]}, .timeout = 2s}).mirror({}), Unavailable);
  EXPECT_THAT(voter.heard(), testing::Contains(testing::StartsWith("EXPORT")));
}

}  // namespace
}  // namespace tidecast::client
