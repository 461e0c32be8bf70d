// The client against scripted nodes. testing/cluster/test_clients.py runs it on a real cluster.
#include "tidecast/client.hpp"

#include <gmock/gmock.h>

#include <csignal>

#include "client/test_node.hpp"
#include "client/witness.hpp"

namespace tidecast::client {
namespace {

using Status = Outcome::Status;
using testing::ElementsAre;

TEST(Client, ResumesItsNumbersAndSpellsEveryClause) {
  ScriptedNode node({":41", "-GUARD 2 limit", ":7", ":8", ":0"});
  Client client(options({node.server()}));
  const Outcome failed = client.write(Write().add("k", 8, -5).at_most("k", 8, 9).at_least("k", 0, -1));
  EXPECT_EQ(failed.status, Status::guard_failed);
  EXPECT_EQ(failed.clause, 1);
  EXPECT_EQ(failed.reason, "limit");
  Write write;
  write.unchanged("a", 3).absent("b").put("b", "v").put_default("d", "w").patch("a", 1, "x").remove("e");
  EXPECT_EQ(client.write(write).sequence, 7);
  client.forget();
  EXPECT_EQ(client.last_request(), 0);
  EXPECT_THAT(
      node.heard(),
      ElementsAre("LASTONCE c", "WRITE ONCE c 42 CLAIM 2 ADD k 8 -5 ATMOST k 8 9 ATLEAST k 0 -1",
                  "WRITE ONCE c 43 CLAIM 2 UNCHANGED a 3 ABSENT b PUT b v DEFAULT d w PATCH a 1 x REMOVE e",
                  "RELEASE c 2", "LASTONCE c"));
}

TEST(Client, AWriteThatWasMovedIsEmpty) {
  ScriptedNode node({":0", ":1", ":2"});
  Client client(options({node.server()}));
  std::array<Write, 2> writes;
  writes[1] = std::move(writes[0].remove("a"));
  for (const Write& write : {writes[1], writes[0].remove("b")}) EXPECT_TRUE(client.write(write));
  EXPECT_THAT(node.heard(), ElementsAre("LASTONCE c", "WRITE ONCE c 1 CLAIM 2 REMOVE a",
                                        "WRITE ONCE c 2 CLAIM 2 REMOVE b"));
}

TEST(Client, SendsAgainExactlyWhatWasNotAnswered) {
  ScriptedNode old({":0", ":5", "-UNKNOWN", "-NOTPRIMARY"});
  ScriptedNode successor({":6", ":7"});
  Client client(options({old.server(), successor.server()}));
  for (const char* key : {"a", "b", "c"}) client.submit(Write().remove(key));
  EXPECT_THROW((void)client.write(Write()), std::logic_error);
  for (const std::uint64_t sequence : {5, 6, 7}) EXPECT_EQ(client.next().sequence, sequence);
  EXPECT_THAT(successor.heard(),
              ElementsAre("WRITE ONCE c 2 CLAIM 2 REMOVE b", "WRITE ONCE c 3 CLAIM 2 REMOVE c"));
  EXPECT_THROW((void)client.next(), std::logic_error);
}

TEST(Client, AnotherNodeTellsOfASilentPrimarysSuccessor) {
  for (const bool polls : {false, true}) {
    ScriptedNode frozen({":0", ScriptedNode::kSilence}, "role:primary\r\nepoch:1");
    ScriptedNode successor({":6"}, "role:primary\r\nepoch:2");
    ScriptedNode stale({}, "role:standby\r\nepoch:1\r\nprimary:" + frozen.server());
    ScriptedNode witness({}, "role:standby\r\nepoch:2\r\nprimary:" + successor.server());
    Client client(options({frozen.server(), stale.server(), witness.server()}));
    client.submit(Write().remove("a"));
    const Instant start = Clock::now();
    std::optional<Outcome> outcome;
    while (!outcome) outcome = polls ? client.poll() : client.next();
    EXPECT_EQ(outcome->sequence, 6);
    EXPECT_LT(Clock::now() - start, 30s) << "half of its limit on silence";
  }
}

TEST(Client, AReplyOutOfTurnAnswersNoLaterWrite) {
  ScriptedNode node({":0", ":5\r\n:6", "-FULL"});
  Client client(options({node.server()}));
  EXPECT_EQ(client.write(Write()).sequence, 5);
  EXPECT_EQ(client.write(Write()).status, Outcome::Status::full);
}

TEST(Client, NorDoesOneThatComesAfterTheNextRequest) {
  ScriptedNode node(
      {":0", ":5", ScriptedNode::kStray + std::string(":5\r\n-GUARD 1 limit"), "-GUARD 1 limit"});
  Client client(options({node.server()}));
  EXPECT_EQ(client.write(Write()).sequence, 5);
  EXPECT_EQ(client.write(Write()).status, Outcome::Status::guard_failed);
}

TEST(Client, AnOutcomeThatNoNodeGivesLeavesItsWritePending) {
  for (const char* odd : {"-GUARD 0 limit", "-GUARD 4294967297 limit", ":9007199254740992"}) {
    ScriptedNode node({":0", odd, ":5"});
    Client client(options({node.server()}));
    ASSERT_THROW((void)client.write(Write()), Error) << odd;
    EXPECT_EQ(client.next().sequence, 5);
  }
}

TEST(Client, AClaimThatIsRefusedWithoutEndIsGivenUp) {
  ScriptedNode node({});
  node.override_with([](const Reply& command) {
    return command.items[0] == "CLAIM" ? std::optional<std::string>("-FENCED 1 unapplied") : std::nullopt;
  });
  EXPECT_THROW(Client(options({node.server()})).last_request(), Unavailable);
}

TEST(Witness, AsksNobodyAboutAShortSilence) {
  ScriptedNode standby({}, "role:standby\r\nepoch:2\r\nprimary:127.0.0.1:2");
  const std::vector servers{standby.server()};
  Witness witness(
      [](const std::string& server, Duration timeout) { return Connection(server, {}, timeout); });
  witness.watch(Address::parse("127.0.0.1:1"), 1, "one");
  const auto learns = [&](Duration silence, Duration within) {
    for (const Instant end = Clock::now() + within; Clock::now() < end; std::this_thread::sleep_for(1ms))
      if (witness.successor(silence, servers)) return true;
    return false;
  };
  EXPECT_FALSE(learns(Witness::kLeastSilence - 1us, 100ms));
  EXPECT_TRUE(learns(Witness::kLeastSilence, 10s));
}

// One standby, and a count of the connections to it.
class WitnessTest : public testing::Test {
 protected:
  WitnessTest() {
    standby.override_with([this](const Reply&) -> std::optional<std::string> {
      const std::string info =
          fmt::format("{}cluster_id:one\r\nprimary:127.0.0.1:2\r\nepoch:{}",
                      serves_for_long ? "serving:1\r\nstaleness_us:600000000\r\n" : "", epoch.load());
      return fmt::format("${}\r\n{}", info.size(), info);
    });
    witness.watch(Address::parse("127.0.0.1:1"), 1, "one");
  }

  // The primary is silent for so long, unless a successor is found first.
  bool finds_successor_in(Duration length) {
    const Instant began = Clock::now();
    for (Duration silence{};; silence = std::min(Clock::now() - began, length)) {
      if (witness.successor(silence, servers)) return true;
      if (silence == length) return false;
      std::this_thread::sleep_for(std::min(witness.pause(silence), length - silence));
    }
  }

  std::atomic<int> epoch = 1;
  std::atomic<bool> serves_for_long = false;
  int connections = 0;
  ScriptedNode standby{{}};
  const std::vector<std::string> servers{standby.server()};
  Witness witness{[this](const std::string& server, Duration) {
    ++connections;
    return Connection(server, {}, 60s);
  }};
};

TEST_F(WitnessTest, APrimaryThatIsAlwaysSlowCostsNoMoreConnectionsAndItsSuccessorIsStillFound) {
  for (int waits = 0; waits < 2; ++waits) ASSERT_FALSE(finds_successor_in(150ms));
  const int before = connections;
  for (int waits = 0; waits < 5; ++waits) ASSERT_FALSE(finds_successor_in(150ms));
  EXPECT_EQ(connections, before);
  epoch = 2;
  EXPECT_TRUE(finds_successor_in(60s));
}

TEST_F(WitnessTest, OneLongSilenceCostsFewConnectionsAndDoesNotDelayTheNextQuestion) {
  ASSERT_FALSE(finds_successor_in(800ms));
  EXPECT_LE(connections, 6);
  ASSERT_FALSE(finds_successor_in({}));
  EXPECT_EQ(witness.pause({}), Witness::kLeastSilence);
}

// K2410
TEST_F(WitnessTest, AStandbyThatMayOnlyBeServingOutItsBoundIsNotKept) {
  serves_for_long = true;
  const Instant began = Clock::now();
  while (connections < 2 && Clock::now() - began < 10s) {
    const Duration silence = Clock::now() - began;
    ASSERT_FALSE(witness.successor(silence, servers));
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(connections, 2);
}

TEST(Client, PollingLeavesASilentPrimary) {
  ScriptedNode frozen({":0", ScriptedNode::kSilence});
  ScriptedNode successor({":9"});
  Client client({.servers = {frozen.server(), successor.server()}, .name = "c", .timeout = 60s});
  client.submit(Write());
  std::optional<Outcome> outcome;
  while (!(outcome = client.poll())) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(outcome->sequence, 9);
}

TEST(Client, KeepsAWritePendingWhenNoPrimaryAnswers) {
  ScriptedNode node({":0"});
  Client client({.servers = {node.server()}, .name = "c", .timeout = 20ms, .silence = 60s});
  EXPECT_THROW((void)client.write(Write()), Unavailable);
  EXPECT_EQ(client.pending(), 1);
}

TEST(Client, NothingOvertakesAWriteThatFoundNoRoom) {
  constexpr std::size_t kWindow = 8192;
  std::deque<std::string> answers{":0", "-FULL"};
  answers.insert(answers.end(), kWindow - 1, "-OUTOFORDER 1");
  answers.insert(answers.end(), {":0", ":3"});
  ScriptedNode node(answers);
  Client client(options({node.server()}));
  for (std::size_t count = 0; count < kWindow + 10; ++count) client.submit(Write());
  EXPECT_EQ(client.next().status, Status::full);
  client.submit(Write().remove("k"));
  while (client.pending() > 1) ASSERT_EQ(client.next().status, Status::skipped);
  EXPECT_EQ(client.next().sequence, 3);
  EXPECT_EQ(node.heard().back(), "WRITE ONCE c 1 CLAIM 2 REMOVE k");
}

TEST(Client, DoubtsWritesThatALostConnectionMayDeliverAndFencesThemBeforeItGoesOn) {
  ScriptedNode lost({":0", ScriptedNode::kHangUp});
  ScriptedNode node({"-FULL", "-OUTOFORDER 1", ":0", "-FULL", ":0", ":5"});
  Client client(options({lost.server(), node.server()}));
  client.submit(Write());
  client.submit(Write());
  const Outcome first = client.next();
  EXPECT_EQ(first.status, Status::unknown);
  EXPECT_EQ(first.reason, "FULL");
  EXPECT_EQ(client.next().status, Status::unknown);
  for (const Status status : {Status::full, Status::applied}) EXPECT_EQ(client.write(Write()).status, status);
  EXPECT_THAT(node.heard(), ElementsAre("WRITE ONCE c 1 CLAIM 2", "WRITE ONCE c 2 CLAIM 2", "LASTONCE c",
                                        "WRITE ONCE c 1 CLAIM 3", "LASTONCE c", "WRITE ONCE c 1 CLAIM 3"));
}

TEST(Client, SendsItsWritesAgainAfterAReplyThatNoNodeGives) {
  for (const char* odd : {"+OK", "HTTP/1.1 503 Service Unavailable"}) {
    ScriptedNode confused({":0", odd, ":6"});
    ScriptedNode node({"-GUARD 1 limit", ":6"});
    Client client(options({confused.server(), node.server()}));
    client.submit(Write());
    client.submit(Write());
    // Broken framing is only a lost connection.
    if (*odd == '+') {
      EXPECT_THROW((void)client.next(), Error);
    }
    EXPECT_EQ(client.next().status, Status::guard_failed);
    EXPECT_EQ(client.next().sequence, 6);
  }
}

TEST(Client, GivesAPrimaryThatStaysSlowLongerEachTime) {
  ScriptedNode node({":0"});
  node.override_with([](const Reply& command) -> std::optional<std::string> {
    if (command.items[0] != "WRITE") return std::nullopt;
    std::this_thread::sleep_for(300ms);
    return ":5";
  });
  Client client({.servers = {node.server()}, .name = "c", .timeout = 20s, .silence = 100ms});
  EXPECT_EQ(client.write(Write()).sequence, 5);
}

TEST(Client, TakesTheLongestTimeAsForEver) {
  ScriptedNode primary({":0", ":5"});
  ScriptedNode standby({"*2\r\n:5\r\n$-1"}, "role:standby\r\nprimary:" + primary.server());
  constexpr auto kEver = std::chrono::milliseconds::max();
  ClientOptions endless{
      .servers = {standby.server()}, .name = "c", .timeout = kEver, .silence = kEver, .read_timeout = kEver};
  EXPECT_EQ(Client(endless).write(Write()).sequence, 5);
  EXPECT_TRUE(Client(endless).read({"a"}));
}

TEST(Client, LearnsTheLastOutcomeWhileOtherThreadsKeepWriting) {
  ScriptedNode node({});
  node.override_with([](const Reply& command) {
    const bool is_ours = command.items[0] != "INFO" && command.items[0] != "NODES";
    return is_ours ? std::optional<std::string>(":5") : std::nullopt;
  });
  Client client(options({node.server()}));
  std::atomic<std::size_t> writes = 0;
  std::atomic<bool> gave_up = false;
  std::array<std::jthread, 8> writers;
  for (std::jthread& writer : writers) {
    writer = std::jthread([&, end = Clock::now() + 20s](const std::stop_token& stop) {
      for (; !stop.stop_requested() && !gave_up; ++writes) {
        while (client.pending() < 500) client.submit(Write());
        client.flush();
        EXPECT_TRUE(client.next());
        if (Clock::now() > end) gave_up = true;
      }
    });
  }
  for (std::size_t call = 1; call <= 20 && !gave_up; ++call) {
    for (const std::size_t before = writes; writes < before + 100 && !gave_up;) std::this_thread::yield();
    EXPECT_TRUE(client.last_outcome());
  }
  EXPECT_FALSE(gave_up);
}

TEST(Client, AWriteDoesNotWaitOutAnotherThreadsSearchForThePrimary) {
  ScriptedNode node({":0", ":5"});
  Client client({.servers = {node.server()}, .name = "c", .timeout = 20s, .silence = 60s});
  ASSERT_TRUE(client.write(Write()));
  std::atomic<bool> is_asked = false, is_back = false;
  node.override_with([&](const Reply& command) -> std::optional<std::string> {
    is_asked = true;
    if (!is_back) return ScriptedNode::kHangUp;
    return command.items.size() > 1 ? std::optional<std::string>(":6") : std::nullopt;
  });
  const std::jthread asker([&] { EXPECT_NO_THROW(client.last_outcome()); });
  while (!is_asked) std::this_thread::sleep_for(1ms);
  client.submit(Write());
  is_back = true;
  EXPECT_EQ(client.next().sequence, 6);
}

TEST(Client, LearnsItsPredecessorsLastOutcome) {
  ScriptedNode node({":41", "-GUARD 2 limit"});
  Client client(options({node.server()}));
  const Outcome last = client.last_outcome().value();
  EXPECT_EQ(std::tuple(last.status, last.request, last.clause), std::tuple(Status::guard_failed, 41, 1));
  EXPECT_EQ(client.sequence(), 2);
  EXPECT_THAT(node.heard(), ElementsAre("LASTONCE c", "RECEIPT c 41"));
}

TEST(Client, StaysFencedAndDoubtsOnlyWhatTheNodeCannotTell) {
  for (const auto& [verdict, status] :
       {std::pair("-FENCED 9 unapplied", Status::fenced), std::pair("-FENCED 9 unknown", Status::unknown)}) {
    ScriptedNode lost({":0", ScriptedNode::kHangUp});
    ScriptedNode node({verdict});
    Client client(options({lost.server(), node.server()}));
    EXPECT_EQ(client.write(Write()).status, status);
    EXPECT_EQ(client.write(Write()).status, Status::fenced);
    EXPECT_THROW(client.forget(), Rejected);
    EXPECT_THAT(node.heard(), ElementsAre("WRITE ONCE c 1 CLAIM 2"));
  }
}

TEST(Client, OneThreadReadsWhileOthersWaitForTheirWrites) {
  ScriptedNode primary({":0", ScriptedNode::kSilence, ScriptedNode::kSilence, ":5\r\n:6\r\n:7"});
  ScriptedNode replica({"*2\r\n:4\r\n$-1"}, "role:replica");
  Client client(options({replica.server(), primary.server()}));
  std::vector<std::jthread> writers;
  for (const std::uint64_t request : {1, 2}) {
    writers.emplace_back([&, request] { EXPECT_EQ(client.write(Write()).sequence, 4 + request); });
    while (primary.heard().size() <= request) std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(client.read({"a"}).sequence, 4);
  Client session = client.session();
  std::jthread([&] { session.submit(Write()); }).join();
  EXPECT_EQ(client.pending(), 0);
  EXPECT_EQ(session.next().sequence, 7);
}

TEST(Client, EveryWaitingThreadLearnsThatThereIsNoPrimary) {
  ScriptedNode node({":0"});
  Client client({.servers = {node.server()}, .name = "c", .timeout = 20ms, .silence = 60s});
  client.last_request();
  std::array<std::jthread, 16> writers;
  for (std::jthread& writer : writers) {
    writer = std::jthread([&] {
      EXPECT_THROW((void)client.write(Write()), Unavailable);
      EXPECT_EQ(client.pending(), 1);
    });
  }
}

TEST(Client, PassesOverANodeThatIsStopping) {
  ScriptedNode stopping({});
  stopping.begin_to_stop();
  ScriptedNode primary({":0", ":5"});
  EXPECT_EQ(Client(options({stopping.server(), primary.server()})).write(Write()).sequence, 5);
  ScriptedNode replica({"*2\r\n:5\r\n$-1"});
  EXPECT_EQ(Client(options({stopping.server(), replica.server()})).read({"a"}).sequence, 5);
}

TEST(Client, LeavesASilentPrimaryThoughSignalsKeepComing) {
  ScriptedNode frozen({":0", ScriptedNode::kSilence});
  ScriptedNode successor({":9"});
  const auto earlier = std::signal(SIGURG, [](int) {});
  {
    std::atomic<bool> gave_up = false;
    const std::jthread profiler([&gave_up, writer = pthread_self()](const std::stop_token& stop) {
      for (const Instant end = Clock::now() + 20s; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
        if (Clock::now() > end) return void(gave_up = true);
        pthread_kill(writer, SIGURG);
      }
    });
    Client client({.servers = {frozen.server(), successor.server()}, .name = "c", .timeout = 60s});
    EXPECT_EQ(client.write(Write()).sequence, 9);
    EXPECT_FALSE(gave_up);
  }
  std::signal(SIGURG, earlier);
}

TEST(Connection, CountsANameThatNoLongerResolvesAsALostNode) {
  // The resolver refuses this name without asking a server.
  EXPECT_THROW(Connection("gone..node:7400", {}), ConnectionLost);
}

TEST(BulkStream, JoinsPiecesAndThrowsTheErrorThatEndsIt) {
  ScriptedNode node({"$3\r\nabc\r\n$0\r\n\r\n$2\r\nde\r\n+OK", "$1\r\nx\r\n-ERR gone",
                     "-ERR max number of clients reached", "-ERR this node is stopping"});
  Connection connection(node.server(), {});
  std::array<std::byte, 4> bytes{};
  BulkStream whole(connection, {"SNAPSHOT"});
  whole.read(bytes);
  EXPECT_EQ(to_text(bytes), "abcd");
  EXPECT_EQ(to_text(whole.next()), "e");
  EXPECT_TRUE(whole.next().empty());
  EXPECT_THROW(whole.read(bytes), Error);
  EXPECT_THROW(BulkStream(connection, {"EXPORT", "k"}).read(bytes), Rejected);
  EXPECT_THROW(BulkStream(connection, {"SNAPSHOT"}).read(bytes), ConnectionLost);
  EXPECT_THROW(connection.call({"STATEHASH"}), ConnectionLost);
}

}  // namespace
}  // namespace tidecast::client
