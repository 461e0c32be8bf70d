// Clients that compete for clients.buffer_memory.
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "base/test_open_bug.hpp"
#include "resp/connection.hpp"
#include "resp/test_server.hpp"

namespace tidecast::resp {
namespace {

using testing::StartsWith;

class SmallBudget : public ServerTest {
 protected:
  SmallBudget() { config.clients.buffer_memory = 16 << 20; }

  std::uint64_t evicted() const { return node->client_counters.connections_evicted; }
  // Each sends that much of the large write, as far as its socket takes it, and no more.
  std::vector<TestClient> stall(std::size_t count, std::size_t bytes, const TestClient& honest) {
    std::vector<TestClient> stalled;
    while (stalled.size() < count) {
      ::send(stalled.emplace_back(connect()).fd(), large.data(), bytes, MSG_NOSIGNAL | MSG_DONTWAIT);
      honest.expect("PING\n", "+PONG\r\n");
    }
    return stalled;
  }
  // Of 200 kB each, for a number that does not come.
  std::vector<TestClient> start_waiting_reads(std::size_t count) {
    std::vector<std::string> words(200, std::string(1000, 'k'));
    words[0] = "READAFTER";
    words[1] = "1000000000";
    const std::string read = request(words);
    std::vector<TestClient> readers;
    while (readers.size() < count) readers.emplace_back(connect()).expect("PATIENCE 60000000\n", "+OK\r\n");
    std::vector<std::jthread> senders;
    senders.reserve(readers.size());
    for (const TestClient& reader : readers) senders.emplace_back([&] { reader.send(read); });
    senders.clear();
    return readers;
  }
  bool comes_during_overload(const std::function<bool()>& condition) {
    std::vector<std::jthread> writers;
    while (writers.size() < 60) {
      writers.emplace_back([&, client = connect()](const std::stop_token& stop) {
        while (!stop.stop_requested() && client.ask(large).starts_with(":")) continue;
      });
    }
    const bool came = eventually(condition);
    for (std::jthread& writer : writers) writer.request_stop();
    return came;
  }
  static std::string read_of(std::size_t values) { return "READ" + repeated(" k", values) + "\n"; }

  const std::string large = request({"PUT", "k", std::string(kMaxValueBytes, 'v')});
};

TEST_F(SmallBudget, StalledRequestsHoldOnlyWhatTheySent) {
  const TestClient honest = connect();
  const auto stalled = stall(10, 70'000, honest);
  honest.expect(large, ":1\r\n");
  EXPECT_EQ(evicted(), 0);
}

TEST_F(SmallBudget, HoardersAreEvictedAndSmallRequestsNeverWait) {
  const TestClient honest = connect();
  const auto hoarders = stall(140, 70'000, honest);
  honest.expect("PUT small v\n", ":1\r\n");
  EXPECT_TRUE(eventually([&] { return evicted() > 0; }));
  honest.expect(large, ":2\r\n");
}

TEST_F(SmallBudget, WhatItsSocketTakesWholePassesTheLineOneAtATime) {
  const std::string value(9000, 'v');
  connect().expect(request({"PUT", "k", value}), ":1\r\n");
  Services services{config, *node, Replaceable(std::make_shared<const Credentials>(config.clients)),
                    Ration(1)};
  Context context(services, 1);
  context.memory.charge(config.clients.buffer_memory + 1);
  std::vector<Fd> clients;
  std::list<Connection> connections;
  const auto settle = [&](const std::string& sent) {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    EXPECT_EQ(send(clients.emplace_back(ends[0]).get(), sent.data(), sent.size(), 0), sent.size());
    Connection& connection =
        connections.emplace_back(context, Arrival{nullptr, Socket(Fd(ends[1]), nullptr), {Role::write}});
    Wait wait = Wait::turn;
    while (wait == Wait::turn) wait = connection.advance();
    return wait;
  };

  const std::string whole = request({"READ", "none", value});  // Its error comes only once all is read.
  EXPECT_EQ(settle(whole.substr(0, 8000)), Wait::memory);
  for (const std::string& sent : {whole, std::string("READ k\n")}) {
    EXPECT_EQ(settle(sent), Wait::input);
    EXPECT_NE(await_events(clients.back().get(), POLLIN, 0s), 0);
  }
  const std::string unfinished = "*4" + whole.substr(2);
  EXPECT_EQ(settle(unfinished), Wait::input);
  EXPECT_EQ(settle(unfinished), Wait::memory);
}

TEST_F(SmallBudget, HoardersHoldUpNoLargeWrite) {
  const TestClient honest = connect();
  const auto hoarders = stall(400, 70'000, honest);
  honest.expect(large, ":1\r\n");
  expect_open_bug("K32", [&] { EXPECT_EQ(evicted(), 0) << "the write had to wait for an eviction"; });
}

TEST_F(SmallBudget, HoardersAreEvictedThoughSomeRequestsGetThrough) {
  config.clients.buffer_memory = 32 << 20;
  node->time_per_batch = 2ms;
  const auto hoarders = stall(170, 70'000, connect());  // They leave room for two grants.
  EXPECT_TRUE(comes_during_overload([&] { return evicted() > 0; }));
}

TEST_F(SmallBudget, AReadThatWaitsForTheNodeIsNoHoarder) {
  const TestClient reader = connect();
  reader.expect("PATIENCE 60000000\n", "+OK\r\n");
  std::vector<std::string> words(200, std::string(1000, 'k'));
  words[0] = "READAFTER";
  words[1] = "1";
  reader.send(request(words));  // It holds more than any of the others.
  const TestClient writer = connect();
  const auto hoarders = stall(140, 70'000, writer);
  ASSERT_TRUE(eventually([&] { return evicted() > 0; }));
  writer.expect("PUT k v\n", ":1\r\n");
  EXPECT_EQ(reader.line(), "*199");
}

TEST_F(SmallBudget, WaitingReadsAreRefusedBeforeTheyHoldUpAWriteForLong) {
  const auto readers = start_waiting_reads(80);
  const std::string value(kMaxValueBytes, 'v');
  connect().expect(request({"WRITE", "PUT", "a", value, "PUT", "b", value, "PUT", "c", value}), ":1\r\n");
  // A thread publishes its counts at the end of its turn.
  EXPECT_TRUE(eventually([&] { return node->client_counters.reads_refused > 0; }));
  EXPECT_EQ(evicted(), 0);
}

TEST_F(SmallBudget, AReadWaitsWithAGrantOnlyUntilHoardersAreFound) {
  connect().expect("PING\n", "+PONG\r\n");
  Services services{config, *node, Replaceable(std::make_shared<const Credentials>(config.clients)),
                    Ration(1)};
  Context context(services, 1);
  context.memory.charge(11 << 20);  // That leaves room for one grant.
  std::vector<std::string> words{"READAFTER", "1"};
  words.resize(11, std::string(1000, 'k'));
  const std::string sent = "PATIENCE 60000000\n" + request(words);
  std::vector<Fd> clients;
  std::list<Connection> readers;
  const auto settle = [](Connection& reader) {
    Wait wait = Wait::turn;
    while (wait == Wait::turn) wait = reader.advance();
    return wait;
  };
  for (const Wait expected : {Wait::progress, Wait::progress, Wait::memory}) {  // The second has the pass.
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    ASSERT_EQ(send(clients.emplace_back(ends[0]).get(), sent.data(), sent.size(), 0), sent.size());
    readers.emplace_back(context, Arrival{nullptr, Socket(Fd(ends[1]), nullptr), {Role::write}});
    ASSERT_EQ(settle(readers.back()), expected);
  }
  EXPECT_EQ(settle(readers.front()), Wait::progress);
  context.grants.suspect_line();
  EXPECT_EQ(settle(readers.front()), Wait::input);
  EXPECT_TRUE(context.grants.has_room_for_next());
}

TEST_F(SmallBudget, WaitingReadsAreRefusedThoughSomeRequestsGetThrough) {
  config.clients.buffer_memory = 32 << 20;
  node->time_per_batch = 2ms;
  const auto readers = start_waiting_reads(84);  // They leave room for two grants.
  EXPECT_TRUE(comes_during_overload([&] { return node->client_counters.reads_refused > 0; }));
}

TEST_F(SmallBudget, AClientThatTakesItsRepliesSlowlyHasNotStalled) {
  connect().expect(request({"PUT", "k", std::string(9000, 'v')}), ":1\r\n");
  Services services{config, *node, Replaceable(std::make_shared<const Credentials>(config.clients)),
                    Ration(1)};
  Context context(services, 1);
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Fd client(ends[0]);
  Connection connection(context, {nullptr, Socket(Fd(ends[1]), nullptr), {Role::write}});
  const std::string reads = repeated(read_of(1), 2000);
  ASSERT_EQ(send(client.get(), reads.data(), reads.size(), 0), reads.size());
  Wait wait = Wait::turn;
  while (wait == Wait::turn) wait = connection.advance();
  ASSERT_EQ(wait, Wait::output);
  connection.look_for_progress();

  context.now += 2s;
  std::string part(70'000, 0);  // Too little for the kernel to call the socket writable.
  ASSERT_EQ(recv(client.get(), part.data(), part.size(), 0), part.size());
  connection.look_for_progress();
  EXPECT_FALSE(connection.has_stalled(2s));
  context.now += 2s;
  connection.look_for_progress();
  EXPECT_TRUE(connection.has_stalled(2s));
}

TEST_F(SmallBudget, HoardersOfSmallBlocksAreEvictedToo) {
  config.clients.buffer_memory = 1 << 20;
  const TestClient honest = connect();
  std::vector<TestClient> hoarders;
  const std::string put = request({"PUT", "k", std::string(1000, 'v')});
  while (hoarders.size() < 200) hoarders.emplace_back(connect()).send("MULTI\n" + repeated(put, 7));
  EXPECT_TRUE(eventually([&] { return evicted() > 0; }));
  honest.expect(large, ":1\r\n");
}

TEST_F(SmallBudget, AnEvictionStopsOnceHalfIsFree) {
  const TestClient modest = connect();
  modest.expect(large + "MULTI\n" + request({"PUT", "k", std::string(20'000, 'v')}),
                ":1\r\n+OK\r\n+QUEUED\r\n");
  const TestClient deaf = connect();
  deaf.send(read_of(kMaxReadKeys));
  ASSERT_TRUE(eventually([&] { return evicted() > 0; }));
  modest.expect("EXEC\n", "*1\r\n:2\r\n");
  EXPECT_EQ(evicted(), 1);
}

TEST_F(SmallBudget, ThreadsTakeTurnsAtReadsThatExceedTheirShares) {
  config.clients.threads = 2;
  const TestClient first = connect(), second = connect();
  first.expect(large, ":1\r\n");
  for (const TestClient* deaf : {&first, &second}) deaf->send(read_of(kMaxReadKeys));
  ASSERT_TRUE(eventually([&] { return node->client_counters.reads_served == 2; }));
  EXPECT_GT(evicted(), 0);
}

TEST_F(SmallBudget, AStalledClientKeepsNoGrantOnceMemoryIsPlentiful) {
  config.clients.buffer_memory = 64 << 20;
  const TestClient reader = connect();
  reader.expect(large, ":1\r\n");
  const auto take_reply = [&](std::size_t values) {
    const std::string reply =
        fmt::format("*{}\r\n:1\r\n", values + 1) + repeated(large.substr(large.rfind('$')), values);
    EXPECT_TRUE(reader.receive(reply.size()) == reply);
  };
  reader.send(read_of(180));  // Until it is taken, that holds over two thirds.
  ASSERT_TRUE(eventually([&] { return node->client_counters.reads_served == 1; }));
  const auto stalled = stall(1, 70'000, connect());
  take_reply(180);
  reader.send(read_of(kMaxReadKeys));
  ASSERT_NE(await_events(reader.fd(), POLLIN, 20s), 0);
}

TEST_F(SmallBudget, AGrantThatPlentyEndsCountsAsProgress) {
  Services services{config, *node, Replaceable(std::make_shared<const Credentials>(config.clients)),
                    Ration(1)};
  Context context(services, 0);
  Connection connection(context,
                        {nullptr, Socket(Fd(socket(AF_UNIX, SOCK_STREAM, 0)), nullptr), {Role::write}});
  Grant grant(context.grants, connection);
  const std::size_t most = config.clients.buffer_memory / 10 * 7;
  context.memory.charge(most);
  ASSERT_TRUE(grant.covers(100'000));
  ASSERT_GT(grant.size(), 0);
  context.memory.refund(most);
  context.grants.has_room_for_next();
  EXPECT_TRUE(context.grants.has_progressed());
}

TEST_F(SmallBudget, AClientIsNotSilentWhileItWaitsForItsGrantOrItsThread) {
  Services services{config, *node, Replaceable(std::make_shared<const Credentials>(config.clients)),
                    Ration(1)};
  Context context(services, 0);
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Fd client(ends[0]);
  Connection connection(context, {nullptr, Socket(Fd(ends[1]), nullptr), {Role::write}});
  const auto settle = [&] {
    Wait wait = connection.advance();
    while (wait == Wait::turn) wait = connection.advance();
    return wait;
  };

  context.memory.charge(config.clients.buffer_memory + 1);
  const std::string queued = "MULTI\n" + repeated(request({"PUT", "k", std::string(2500, 'v')}), 2);
  ASSERT_EQ(send(client.get(), queued.data(), queued.size(), 0), queued.size());
  ASSERT_EQ(settle(), Wait::memory);
  context.now = Clock::now() - 1s;  // The turn began long ago.
  context.memory.refund(1);
  ASSERT_TRUE(context.grants.has_room_for_next());
  context.grants.grant_next();
  ASSERT_EQ(settle(), Wait::input);
  context.now += 1s;
  EXPECT_FALSE(connection.sits_on_grant(40ms));
  context.now = Clock::now() + 40ms;
  EXPECT_TRUE(connection.sits_on_grant(40ms));
  ASSERT_EQ(send(client.get(), "EXEC", 4, 0), 4);
  EXPECT_FALSE(connection.sits_on_grant(40ms)) << "it is the thread that has not read";
}

TEST_F(SmallBudget, ALoneTransactionMayExceedAThreadsShare) {
  config.clients.buffer_memory = (16 << 20) / 64;
  connect().expect("MULTI\n" + repeated(large, 3) + "EXEC\n",
                   "+OK\r\n" + repeated("+QUEUED\r\n", 3) + "*3\r\n" + repeated(":1\r\n", 3));
}

TEST_F(SmallBudget, TransactionsThatGrowTogetherAllFinish) {
  const std::string all =
      "MULTI\n" + repeated(request({"PUT", "k", std::string(1000, 'v')}), 1000) + "EXEC\n";
  const std::string queued = "+OK\r\n" + repeated("+QUEUED\r\n", 1000) + "*1000\r\n";
  std::vector<TestClient> clients;
  while (clients.size() < 100) clients.push_back(connect());
  std::vector<std::jthread> writers;
  writers.reserve(clients.size());
  for (const TestClient& client : clients) {
    writers.emplace_back([&] {
      client.send(all);
      EXPECT_TRUE(client.receive(queued.size()) == queued);
    });
  }
  writers.clear();
  EXPECT_EQ(evicted(), 0);
}

TEST_F(SmallBudget, SmallWritesLeaveRoomForALargeOne) {
  config.clients.buffer_memory = 1 << 20;
  node->time_per_batch = 1ms;
  const TestClient honest = connect();
  const std::string writes = repeated("PUT k v\n", 4000);
  std::vector<TestClient> crowd;
  while (crowd.size() < 200) crowd.push_back(connect());
  const std::jthread load([&](const std::stop_token& stop) {
    for (std::string replies(1 << 16, 0); !stop.stop_requested(); std::this_thread::sleep_for(10ms)) {
      for (const TestClient& client : crowd) {
        recv(client.fd(), replies.data(), replies.size(), MSG_DONTWAIT);
        int unsent = 0;
        if (ioctl(client.fd(), TIOCOUTQ, &unsent) == 0 && unsent == 0) client.send(writes);
      }
    }
  });
  ASSERT_TRUE(eventually([&] { return node->table().view().header().applied > 30'000; }));
  EXPECT_THAT(honest.ask(large), StartsWith(":"));
  EXPECT_EQ(evicted(), 0);
}

TEST_F(SmallBudget, ManyLargeWritesShareIt) {
  config.clients.threads = 2;
  const std::string value(kMaxValueBytes, 'v');
  const std::string large = request({"WRITE", "PUT", "a", value, "PUT", "b", value, "PUT", "c", value});
  std::vector<std::jthread> writers;
  while (writers.size() < 40) {
    writers.emplace_back([&, client = connect()] { EXPECT_THAT(client.ask(large), StartsWith(":")); });
  }
}

// Clients that send and read as fast as they may, and keep the budget full for longer than hoarders are
// borne.
class Overload : public ServerTest {
 protected:
  Overload() { config.clients.buffer_memory = 16 << 20; }

  void start_writers(std::size_t count, std::size_t writes, std::size_t clauses, std::size_t value_bytes) {
    std::vector<std::string> words{"WRITE"};
    while (clauses-- > 0) words.insert(words.end(), {"PUT", "k", std::string(value_bytes, 'v')});
    pipeline_ = repeated(request(words), writes);
    while (writers_.size() < count) {
      writers_.emplace_back([this, writes, client = connect()] {
        client.send(pipeline_);
        for (std::size_t i = 0; i < writes; ++i) ASSERT_THAT(client.line(), StartsWith(":"));
      });
    }
  }

  std::uint64_t evicted_by_the_end() {
    writers_.clear();
    return node->client_counters.connections_evicted;
  }

 private:
  std::string pipeline_;
  std::vector<std::jthread> writers_;
};

TEST_F(Overload, OfLargeValuesClosesNoConnection) {
  node->time_per_batch = 2ms;
  start_writers(300, 6, 1, 100'000);
  EXPECT_EQ(evicted_by_the_end(), 0);
}

TEST_F(Overload, OfManyClausesClosesNoConnection) {
  node->time_per_batch = 2ms;
  start_writers(400, 4, 200, 1000);
  EXPECT_EQ(evicted_by_the_end(), 0);
}

TEST_F(Overload, OfAStalledNodeClosesNoConnection) {
  node->holding = true;
  start_writers(100, 4, 1, kMaxValueBytes);
  std::this_thread::sleep_for(3s);
  node->holding = false;
  EXPECT_EQ(evicted_by_the_end(), 0);
}

}  // namespace
}  // namespace tidecast::resp
