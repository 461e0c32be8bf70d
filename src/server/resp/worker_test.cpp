#include "resp/test_bare_node.hpp"
#include "resp/test_server.hpp"

namespace tidecast::resp {
namespace {

using BusyTime = ServerTest;

TEST_F(BusyTime, CountsWritesThatHadToWaitButNotTheWaiting) {
  const auto bare = std::make_unique<BareNode>(node->table());
  config.clients.threads = 1;
  Fd listener = listen_on(Address::parse("127.0.0.1:0"));
  const TestClient client(local_address(listener.get()), bare.get());
  // All are there at the first look, so only the node's progress brings further turns.
  constexpr std::size_t kWrites = 2048;
  client.send(repeated("PUT key value\r\n", kWrites));
  const Server bare_server(config, std::move(listener), *bare);
  const Duty& duty = bare->duties.clients.front();

  std::uint64_t rounds = 0;
  for (std::size_t taken = 0; taken < kWrites; ++rounds) {
    ASSERT_TRUE(eventually([&] { return duty.turns() > rounds && bare->writes.submitted.front(); }));
    std::this_thread::sleep_for(5ms);
    writes::Origin& origin = *(*bare->writes.submitted.front())->origin;
    std::size_t weight = 0;
    for (; bare->writes.submitted.front(); bare->writes.submitted.pop()) {
      taken += (*bare->writes.submitted.front())->count;
      weight += (*bare->writes.submitted.front())->weight();
    }
    origin.on_taken(weight);
  }
  EXPECT_GT(rounds, 2);
  EXPECT_LE(duty.turns(), rounds + 3);
}

using BulkWriters = ServerTest;

// K2151. A batch is used again once its answer is handed out, so their number shows the longest line.
TEST_F(BulkWriters, LeaveNoLongLineOfAnswersBeforeALoneWrite) {
  constexpr std::size_t kClients = 24, kWrites = 60'000;
  const auto bare = std::make_unique<BareNode>(node->table());
  config.clients.threads = 1;
  Fd listener = listen_on(Address::parse("127.0.0.1:0"));
  const Address port = local_address(listener.get());
  const Server bare_server(config, std::move(listener), *bare);
  std::deque<TestClient> clients;
  const std::string writes = repeated("WRITE EXISTS k\n", kWrites);
  std::vector<std::jthread> senders;  // They end before what they use.
  while (clients.size() < kClients)
    senders.emplace_back([&client = clients.emplace_back(port), &writes] { client.send(writes); });

  std::set<const WriteBatch*> batches;
  for (std::size_t taken = 0; taken < kClients * kWrites; std::this_thread::yield()) {
    for (; bare->writes.submitted.front(); bare->writes.submitted.pop()) {
      WriteBatch& batch = **bare->writes.submitted.front();
      batches.insert(&batch);
      taken += batch.count;
      batch.outcomes.assign(batch.count, {.number = 1});
      bare->answer(batch);
    }
  }
  EXPECT_LT(batches.size(), WriteChannel::kBatches / 4);
}

using SlowSync = ServerTest;

TEST_F(SlowSync, HoldsOnlyAConnectionThatUsesOnceToTheWindow) {
  const auto bare = std::make_unique<BareNode>(node->table());
  config.clients.threads = 1;
  Fd listener = listen_on(Address::parse("127.0.0.1:0"));
  const TestClient numbered(local_address(listener.get()), bare.get()),
      plain(local_address(listener.get()), bare.get());
  const Server bare_server(config, std::move(listener), *bare);
  std::size_t taken = 0;
  const auto take = [&] {
    for (; bare->writes.submitted.front(); bare->writes.submitted.pop()) {
      const WriteBatch& batch = **bare->writes.submitted.front();
      taken += batch.count;
      batch.origin->on_taken(batch.weight());
    }
    return taken;
  };

  numbered.send("WRITE ONCE c 1 CLAIM 1 PUT k v\n" + repeated("PUT k v\n", kOnceWindow + 100));
  ASSERT_TRUE(eventually([&] { return take() >= kOnceWindow; }));
  plain.send(repeated("PUT k v\n", kOnceWindow + 1));
  ASSERT_TRUE(eventually([&] { return take() > 2 * kOnceWindow; }));
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(take(), 2 * kOnceWindow + 1);
}

}  // namespace
}  // namespace tidecast::resp
