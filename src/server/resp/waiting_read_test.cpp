#include "layouts/test_layouts.hpp"
#include "resp/test_server.hpp"

namespace tidecast::resp {
namespace {

class ReadOnPrimary : public ServerTest {
 protected:
  ReadOnPrimary() {
    config.clients.threads = 1;
    // A plain read also looks up the layouts. If missing, they wait for any new key in their random stripe.
    node->declare({"unused INT"});
    node->change([](table::Table& table) {
      EXPECT_TRUE(table.put(table::user("cold"), to_bytes("c"), {}));
      table.run_ahead();
    });
  }

  void decide(std::uint64_t number, std::string_view value) {
    node->change([&](table::Table& table) {
      table.rollback().begin_writes({number});
      EXPECT_TRUE(table.put(table::user("hot"), to_bytes(value), {number}));
      table.rollback().end_writes({number});
    });
  }
  void commit(std::uint64_t number) {
    node->change([&](table::Table& table) { table.publisher().publish({number}, table.store().totals()); });
  }
  // The one thread has taken every earlier request of others by the second answer.
  static void pass_turns(const TestClient& other) {
    for (int turn = 0; turn < 2; ++turn) other.expect("READ cold\r\n", "*2\r\n:0\r\n$1\r\nc\r\n");
  }
};

TEST_F(ReadOnPrimary, WaitsForOneCommitWhileOthersAreServed) {
  const TestClient reader = connect(), other = connect();
  reader.expect("PATIENCE 0\r\n", "+OK\r\n");
  decide(1, "1");
  reader.send("READ hot\r\n");
  pass_turns(other);
  std::this_thread::sleep_for(5ms);  // Far less than the staleness bound.
  decide(2, "2");
  commit(1);
  reader.expect("", "*2\r\n:1\r\n$1\r\n1\r\n");
}

TEST_F(ReadOnPrimary, AListingWaitsForOneCommitWhileOthersAreServed) {
  const TestClient lister = connect(), other = connect();
  lister.expect("PATIENCE 0\r\n", "+OK\r\n");
  decide(1, "1");
  lister.send("LIST none 0\r\n");
  pass_turns(other);
  std::this_thread::sleep_for(5ms);
  pass_turns(other);
  commit(1);
  lister.expect("", "*2\r\n:1\r\n");
}

TEST_F(ReadOnPrimary, WaitsForACommitThoughAnEarlierReadSpentThePatience) {
  const TestClient reader = connect();
  reader.expect("PATIENCE 0\r\n", "+OK\r\n");
  decide(1, "1");
  EXPECT_TRUE(reader.ask("READAFTER 1000 cold\r\nREAD hot\r\n").starts_with("-BEHIND"));
  commit(1);
  reader.expect("", "*2\r\n:1\r\n$1\r\n1\r\n");
}

TEST_F(ReadOnPrimary, ServedReadsBetweenRefusedOnesRenewNoPatience) {
  const TestClient reader = connect();
  reader.expect("PATIENCE 200000\r\n", "+OK\r\n");
  const Instant began = Clock::now();
  reader.expect(repeated("READAFTER 9 cold\r\nREAD cold\r\n", 25),
                repeated("-BEHIND this node has not reached 9\r\n*2\r\n:0\r\n$1\r\nc\r\n", 25));
  EXPECT_LT(Clock::now() - began, 4s);
}

TEST_F(ReadOnPrimary, LeavesNoCopyForTheNextReadOnceRefused) {
  const TestClient reader = connect();
  node->change([](table::Table& table) {
    table.serve_until(table.publisher().deadline(), table.publisher().deadline() - 2ms);
  });
  decide(1, "1");
  EXPECT_TRUE(reader.ask("READ hot\r\n").starts_with("-STALE busy"));
  decide(2, "2");
  commit(2);
  reader.expect("READ hot\r\n", "*2\r\n:2\r\n$1\r\n2\r\n");
}

using ConfirmedReads = ServerTest;

TEST_F(ConfirmedReads, NoCommandShowsTheTableBeforeItsRoundTrip) {
  node->change([](table::Table& table) {
    EXPECT_TRUE(
        table.put(table::user(layouts::kLayoutsKey), to_bytes(layouts::test::active({"k INT"}).entry()), {}));
  });
  node->change([](table::Table& table) { table.publisher().confirm_before(Clock::now()); });
  const TestClient client = connect_raw();
  const auto commands = {"READ k\n", "READINT k 0\n", "LIST k 0\n", "DISCARDS\n", "ONCENAMES\n"};
  for (const char* command : commands) ASSERT_TRUE(client.ask(command).starts_with("-STALE")) << command;
  node->change([](table::Table& table) { table.publisher().confirm_before(Instant::max()); });
  for (const char* command : commands) EXPECT_TRUE(connect_raw().ask(command).starts_with('*')) << command;
}

}  // namespace
}  // namespace tidecast::resp
