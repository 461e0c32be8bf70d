// The client against scripted nodes. testing/cluster/test_clients.py runs it on a real cluster.
#include "tidecast/client.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

#include "client/connection.hpp"
#include "client/witness.hpp"

namespace tidecast::client {
namespace {

using Status = Outcome::Status;
using testing::ElementsAre;

// A primary that serves one connection at a time. It gives each command but INFO, NODES and CLAIM its next
// answer.
class ScriptedNode {
 public:
  static constexpr const char* kHangUp = "hang up";
  static constexpr const char* kSilence = "";

  explicit ScriptedNode(std::deque<std::string> answers, std::string info = "role:primary")
      : answers_(std::move(answers)), info_(std::move(info)), thread_([this] {
          while (const Fd socket{accept(listener_.get(), nullptr, nullptr)}) serve(socket.get());
        }) {}
  ~ScriptedNode() { shutdown(listener_.get(), SHUT_RDWR); }

  // From now on it answers as a node does between its last turn and its exit.
  void begin_to_stop() { is_stopping_ = true; }
  std::string server() const { return local_address(listener_.get()).to_string(); }
  std::vector<std::string> heard() {
    const std::lock_guard lock(mutex_);
    return heard_;
  }

 private:
  void serve(int socket) {
    std::string input;
    std::array<char, 4096> piece{};
    for (ssize_t got = 0; (got = recv(socket, piece.data(), piece.size(), 0)) > 0;) {
      input.append(piece.data(), got);
      Reply command;
      while (const std::size_t size = parse_reply(input, command)) {
        const std::string reply = answer(command);
        if (reply == kHangUp) return;
        if (reply != kSilence) send(socket, (reply + "\r\n").data(), reply.size() + 2, MSG_NOSIGNAL);
        input.erase(0, size);
      }
    }
  }

  std::string answer(const Reply& command) {
    if (is_stopping_) return "-ERR this node is stopping";
    if (command.items[0] == "NODES") return "*0";
    if (command.items[0] == "INFO") return fmt::format("${}\r\n{}", info_.size(), info_);
    if (command.items[0] == "CLAIM") return command.items[2] == "1" ? ":2" : "-FENCED 1 unapplied";
    const std::lock_guard lock(mutex_);
    std::string& line = heard_.emplace_back();
    for (const auto& word : command.items) line.append(line.empty() ? "" : " ").append(*word);
    if (answers_.empty()) return kHangUp;
    std::string next = std::move(answers_.front());
    answers_.pop_front();
    return next;
  }

  Fd listener_ = listen_on(Address::parse("127.0.0.1:0"));
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;
  std::deque<std::string> answers_;
  const std::string info_;
  std::vector<std::string> heard_;
  std::jthread thread_;
};

ClientOptions options(std::vector<std::string> servers) {
  return {.servers = std::move(servers), .name = "c", .timeout = 60s, .silence = 60s, .read_timeout = 60s};
}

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

TEST(Witness, AsksNobodyAboutAShortSilence) {
  ScriptedNode standby({}, "role:standby\r\nepoch:2\r\nprimary:127.0.0.1:2");
  const std::vector servers{standby.server()};
  Witness witness({});
  witness.watch(Address::parse("127.0.0.1:1"), 1);
  const auto learns = [&](Duration silence, Duration within) {
    for (const Instant end = Clock::now() + within; Clock::now() < end; std::this_thread::sleep_for(1ms))
      if (witness.successor(silence, servers)) return true;
    return false;
  };
  EXPECT_FALSE(learns(Witness::kLeastSilence - 1us, 100ms));
  EXPECT_TRUE(learns(Witness::kLeastSilence, 10s));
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

TEST(Client, DoesNotCallAWriteUnappliedThatALostConnectionMayDeliver) {
  ScriptedNode lost({":0", ScriptedNode::kHangUp});
  ScriptedNode node({"-FULL", "-OUTOFORDER 1", ":0", "-FULL", ":0", ":5", ":6", "-FULL"});
  Client client(options({lost.server(), node.server()}));
  client.submit(Write());
  client.submit(Write());
  const Outcome first = client.next();
  EXPECT_EQ(first.status, Status::unknown);
  EXPECT_EQ(first.reason, "FULL");
  EXPECT_EQ(client.next().status, Status::unknown);
  for (const Status status : {Status::unknown, Status::applied, Status::applied, Status::full})
    EXPECT_EQ(client.write(Write()).status, status);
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

TEST(Client, RefusesToReadTextAsANumber) {
  EXPECT_THROW(int64_at("10000000"), std::invalid_argument);
  EXPECT_EQ(int64_at("text" + encode_int64(-250), 4), -250);
}

TEST(Client, ReadsCarryTheHighestNumberAndMoveOnWhenRefused) {
  ScriptedNode stale({"-STALE gap 1500"});
  ScriptedNode dead({ScriptedNode::kHangUp});
  ScriptedNode fresh({"*3\r\n:12\r\n$1\r\nv\r\n$-1"});
  Client client(options({stale.server(), dead.server(), fresh.server()}));
  const Reading reading = client.read_after(10, {"a", "b"});
  ASSERT_TRUE(reading);
  EXPECT_THAT(std::vector(reading.values.begin(), reading.values.end()), ElementsAre("v", std::nullopt));
  EXPECT_EQ(client.read({"a"}).reason, "unreachable");
  EXPECT_THAT(fresh.heard(), ElementsAre("READAFTER 10 a b", "READAFTER 12 a"));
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

TEST(Client, AReadsLastTryGoesToAVoter) {
  ScriptedNode voter({"*2\r\n:4\r\n$-1"});
  const std::string info = "role:replica\r\nprimary:" + voter.server();
  ScriptedNode first({"-BEHIND"}, info), second({"-BEHIND"}, info), third({"-BEHIND"}, info);
  EXPECT_TRUE(Client(options({first.server(), second.server(), third.server()})).read({"a"}));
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
  EXPECT_THROW(BulkStream(connection, {"LOG", "1"}).read(bytes), Rejected);
  EXPECT_THROW(BulkStream(connection, {"SNAPSHOT"}).read(bytes), ConnectionLost);
  EXPECT_THROW(connection.call({"STATEHASH"}), ConnectionLost);
}

}  // namespace
}  // namespace tidecast::client
