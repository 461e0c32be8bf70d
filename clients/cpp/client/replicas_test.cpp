// A client's reads.
#include <gmock/gmock.h>

#include "client/numbers_read.hpp"
#include "client/test_node.hpp"

namespace tidecast::client {
namespace {

using testing::ElementsAre;

constexpr std::uint64_t kAfterTheCut = (1 << 26) + 12;
const std::string kServed = "*2\r\n:4\r\n$-1";

TEST(Client, ReadsCarryTheHighestNumberAndMoveOnWhenRefused) {
  ScriptedNode stale({"-STALE gap 1500"});
  ScriptedNode dead({ScriptedNode::kHangUp});
  ScriptedNode fresh({"*3\r\n:12\r\n$1\r\nv\r\n$-1"});
  Client client(options({stale.server(), dead.server(), fresh.server()}));
  const Reading reading = client.read_after(10, {"a", "b"});
  ASSERT_TRUE(reading);
  EXPECT_THAT(std::vector(reading.values.begin(), reading.values.end()), ElementsAre("v", std::nullopt));
  EXPECT_EQ(client.read({"a"}).reason, "unreachable");
  EXPECT_THAT(fresh.heard(), ElementsAre("READAFTER 10 a b", "READAFTER 12 a", "READAFTER 12 a"));
}

TEST(Client, ReportsRefusalsAndDropsADiscardedNumber) {
  ScriptedNode node({"*2\r\n:12\r\n$-1", "-STALE gap 1500", "-BEHIND", "-ERR DISCARDED"});
  Client client(options({node.server()}));
  ASSERT_TRUE(client.read({"a"}));
  const Reading stale = client.read({"a"});
  EXPECT_EQ(stale.reason, "gap");
  EXPECT_EQ(stale.age_us, 1500);
  EXPECT_EQ(client.read({"a"}).refusal, Refusal::behind);
  EXPECT_EQ(client.sequence(), 12);
  EXPECT_EQ(client.read({"a"}).refusal, Refusal::discarded);
  EXPECT_EQ(client.sequence(), 0);
}

TEST(Client, ANodeIsNotPassedOverForAnUnfinishedImport) {
  ScriptedNode first({"-STALE importing 5", kServed}), second({kServed});
  Client client(options({first.server(), second.server()}));
  EXPECT_EQ(client.read({"a"}).reason, kImporting);
  EXPECT_TRUE(client.read({"b"}));
  EXPECT_THAT(first.heard(), ElementsAre("READAFTER 0 a", "READAFTER 0 b"));
}

TEST(Client, AReadWithNoKeysTellsTheNumber) {
  ScriptedNode node({"*1\r\n:12", "*1\r\n:13", "*1\r\n:13"});
  Client client(options({node.server()}));
  EXPECT_EQ(client.read(Client::Keys{}).sequence, 12);
  EXPECT_EQ(client.read_ranges_after(5, Client::Ranges{}).sequence, 13);
  EXPECT_THAT(node.heard(), ElementsAre("READRANGEAFTER 0", "READRANGEAFTER 12", "READRANGEAFTER 5"));
}

TEST(Client, AReadsLastTryGoesToAVoter) {
  ScriptedNode voter({"*2\r\n:4\r\n$-1"});
  const std::string info = "role:replica\r\nprimary:" + voter.server();
  ScriptedNode first({"-BEHIND"}, info), second({"-BEHIND"}, info), third({"-BEHIND"}, info);
  EXPECT_TRUE(Client(options({first.server(), second.server(), third.server()})).read({"a"}));
}

TEST(Client, ChecksTheLowerOfItsTwoNumbersToo) {
  const std::string served = "*2\r\n:12\r\n$-1";
  ScriptedNode node({served, served, "-ERR DISCARDED", "*2\r\n:20\r\n$-1", "-ERR DISCARDED"});
  Client client(options({node.server()}));
  ASSERT_TRUE(client.read({"a"}));
  EXPECT_EQ(client.read_after(5, {"a"}).refusal, Refusal::discarded);
  EXPECT_EQ(client.sequence(), 12);
  EXPECT_EQ(client.read_after(20, {"a"}).refusal, Refusal::discarded);
  EXPECT_EQ(client.sequence(), 0);
  EXPECT_THAT(node.heard(), ElementsAre("READAFTER 0 a", "READAFTER 12 a", "READRANGEAFTER 5",
                                        "READAFTER 20 a", "READRANGEAFTER 12"));
}

TEST(Client, AWriteDoesNotHideThatAnEarlierReadWasDiscarded) {
  for (const bool lists : {false, true}) {
    ScriptedNode primary({":0", ":50"}), replica({"*2\r\n:12\r\n$-1"}, "role:replica");
    Client client(options({replica.server(), primary.server()}));
    ASSERT_EQ(client.last_request(), 0);
    ASSERT_EQ(client.read({"a"}).sequence, 12);
    ASSERT_EQ(client.write(Write()).sequence, 50);
    replica.override_with([](const Reply& command) -> std::optional<std::string> {
      if (command.items.size() < 3 && command.items[0] != "READRANGEAFTER") return std::nullopt;
      if (std::ranges::count(command.items, "12") > 0) return "-ERR DISCARDED";
      return command.items[0] == "LIST" ? "*2\r\n:60\r\n:0" : "*2\r\n:60\r\n$-1";
    });
    EXPECT_EQ(lists ? client.list("a", 0).refusal : client.read_after(55, {"a"}).refusal, Refusal::discarded);
    EXPECT_EQ(client.sequence(), 50);
    EXPECT_EQ(client.read({"a"}).sequence, 60);
  }
}

TEST(Client, AReadThatSpansAPowerCutDoesNotHideAnotherThreadsDiscardedRead) {
  std::atomic<bool> is_held = false, is_cut = false;
  ScriptedNode first({"-BEHIND", "*2\r\n:12\r\n$-1"}), second({});
  const auto after_the_cut = [&](const Reply& command) -> std::optional<std::string> {
    if (command.items.size() < 3 && command.items[0] != "READRANGEAFTER") return std::nullopt;
    for (is_held = true; !is_cut;) std::this_thread::sleep_for(1ms);
    return command.items[1] == "12" ? "-ERR DISCARDED" : fmt::format("*2\r\n:{}\r\n$-1", kAfterTheCut);
  };
  second.override_with(after_the_cut);
  Client client(options({first.server(), second.server()}));
  std::jthread slow([&] { (void)client.read({"a"}); });
  while (!is_held) std::this_thread::sleep_for(1ms);
  std::this_thread::sleep_for(110ms);  // Until the first is no longer shunned.
  EXPECT_EQ(client.read({"a"}).sequence, 12);
  first.override_with(after_the_cut);
  is_cut = true;
  slow.join();
  EXPECT_EQ(client.read({"a"}).refusal, Refusal::discarded);
  EXPECT_EQ(client.read({"a"}).sequence, kAfterTheCut);
}

TEST(NumbersRead, KeepsOneForEachSideOfAPowerCutHoweverManyReadsOverlap) {
  NumbersRead numbers;
  for (const std::uint64_t number : {10, 12, 11}) numbers.on_served({}, number);
  EXPECT_THAT(numbers.all(), ElementsAre(12));
  numbers.on_served({}, kAfterTheCut);
  numbers.on_served({}, 13);  // Its reply was held up.
  EXPECT_THAT(numbers.all(), ElementsAre(kAfterTheCut, 13));
  numbers.on_served(std::array<std::uint64_t, 2>{kAfterTheCut, 13}, 3 * kAfterTheCut);
  EXPECT_THAT(numbers.all(), ElementsAre(3 * kAfterTheCut));
}

TEST(Client, AReadingOutlivesItsThread) {
  ScriptedNode node({});
  node.override_with([](const Reply& command) -> std::optional<std::string> {
    if (command.items[0] != "READAFTER") return std::nullopt;
    return fmt::format("*2\r\n:4\r\n$40\r\n{:>40}", *command.items[2]);
  });
  Client client(options({node.server()}));
  std::array<Reading, 32> readings;
  for (std::size_t at = 0; at < readings.size(); ++at)
    std::jthread([&] { readings[at] = client.read({std::to_string(at)}); }).join();
  for (std::size_t at = 0; at < readings.size(); ++at)
    EXPECT_THAT(readings[at].values, ElementsAre(fmt::format("{:>40}", at)));
}

TEST(Client, ServesNoReplyThatIsShortOrOlderThanItAskedFor) {
  ScriptedNode node({kServed, kServed});
  Client client(options({node.server()}));
  EXPECT_THROW((void)client.read({"a", "b"}), Error);
  EXPECT_THROW((void)client.read_after(5, {"a"}), Error);
}

TEST(Client, ServesNoReplyOfAnotherShape) {
  for (const char* odd : {"*2\r\n:4\r\n:7", "*2\r\n:4\r\n-ERR no", "*2\r\n:4\r\n+OK", "*2\r\n$1\r\n4\r\n$-1",
                          "*2\r\n:9007199254740992\r\n$-1", "*0", "*-1", ":4", "+OK"}) {
    ScriptedNode node({odd, kServed});
    Client client(options({node.server()}));
    EXPECT_THROW((void)client.read({"a"}), Error) << odd;
    EXPECT_EQ(client.read({"a"}).sequence, 4);
  }
  for (const char* odd :
       {"*1\r\n:4", "*2\r\n:4\r\n$1\r\n0", "*3\r\n:4\r\n:0\r\n$-1", "*4\r\n:4\r\n:0\r\n:7\r\n:250"}) {
    ScriptedNode node({odd});
    EXPECT_THROW((void)Client(options({node.server()})).list("", 0), Error) << odd;
  }
}

TEST(Client, GivesTheAgeThatEndsAReplyAndSendsItsOwnLimit) {
  ScriptedNode node({"+OK", "*3\r\n:4\r\n$-1\r\n:250", "*4\r\n:4\r\n:0\r\n$1\r\na\r\n:251",
                     "*3\r\n:4\r\n:0\r\n:252", "*3\r\n:4\r\n$-1\r\n:253", "-STALE max_age 2001"});
  ClientOptions settings = options({node.server()});
  settings.max_age = 2ms;
  Client client(settings);
  EXPECT_EQ(client.read({"a"}).age_us, 250);
  const Listing page = client.list("", 0);
  EXPECT_EQ(page.age_us, 251);
  EXPECT_EQ(page.values.size(), 1);
  EXPECT_EQ(client.find("?", {"a"}).age_us, 252);
  const Range range{"a"};
  const Query query{{&range, 1}};
  EXPECT_EQ(client.read_batch({&query, 1}).front().age_us, 253);
  EXPECT_EQ(client.read({"a"}).reason, kMaxAge);
  EXPECT_EQ(node.heard().front(), "MAXAGE 2000");
}

TEST(Client, AReplyOutOfTurnAnswersNoLaterRead) {
  const std::string wanted = "*2\r\n:4\r\n$1\r\nb";  // The first connection that asks for it is dropped.
  ScriptedNode node({kServed, kServed + "\r\n*2\r\n:4\r\n$1\r\na", wanted, wanted},
                    "role:primary\r\ncluster_id:aa");
  Client client(options({node.server()}));
  for (int read = 0; read < 2; ++read) ASSERT_TRUE(client.read({"a"}));
  EXPECT_THAT(client.read({"b"}).values, ElementsAre("b"));
}

TEST(Client, NorDoesOneThatComesAfterTheNextRead) {
  const std::string first = "*2\r\n:4\r\n$1\r\na", second = "*2\r\n:4\r\n$1\r\nb";
  ScriptedNode node({kServed, first, ScriptedNode::kStray + first + "\r\n" + second, second},
                    "role:primary\r\ncluster_id:aa");
  Client client(options({node.server()}));
  for (int read = 0; read < 2; ++read) ASSERT_TRUE(client.read({"a"}));
  EXPECT_THAT(client.read({"b"}).values, ElementsAre("b"));
}

TEST(Client, ACarriedNumberThatIsTooOldRefusesOneRead) {
  ScriptedNode node({kServed, "-ERR TOOOLD no", kServed});
  Client client(options({node.server()}));
  ASSERT_TRUE(client.read({"a"}));
  EXPECT_EQ(client.read({"a"}).reason, "too_old");
  EXPECT_TRUE(client.read({"a"}));
  EXPECT_EQ(node.heard().back(), "READAFTER 0 a");
}

TEST(Client, AReadThatOneNodeHasNoThreadForIsTriedOnAnother) {
  ScriptedNode busy({"-ERR busy: cannot start a thread"}), other({kServed});
  EXPECT_TRUE(Client(options({busy.server(), other.server()})).read({"a"}));
}

TEST(Client, AConnectionThatEndedWhileIdleCostsNoTry) {
  ScriptedNode node({kServed, ScriptedNode::kHangUp, kServed, "-ERR this node is stopping", kServed});
  Client client(options({node.server()}));
  for (int read = 0; read < 3; ++read) EXPECT_TRUE(client.read({"a"}));
}

TEST(Client, AReadsLastTryGoesToAVoterThatWasLostLately) {
  ScriptedNode voter({ScriptedNode::kHangUp, kServed});
  const std::string info = "role:replica\r\nprimary:" + voter.server();
  ScriptedNode first({"-BEHIND", "-BEHIND"}, info), second({"-BEHIND", "-BEHIND"}, info),
      third({"-BEHIND"}, info);
  Client client(options({first.server(), second.server(), third.server()}));
  EXPECT_FALSE(client.read({"a"}));
  EXPECT_TRUE(client.read({"a"}));
}

}  // namespace
}  // namespace tidecast::client
