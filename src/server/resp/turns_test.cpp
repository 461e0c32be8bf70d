// A connection's turn is bounded by the work that it does, whether its reads are served, refused or waiting.
#include <sys/epoll.h>

#include "groups/groups.hpp"
#include "layouts/test_layouts.hpp"
#include "resp/connection.hpp"
#include "resp/test_bare_node.hpp"
#include "resp/test_server.hpp"
#include "table/import_marker.hpp"

namespace tidecast::resp {
namespace {

using Request = std::vector<std::string>;

constexpr std::size_t kGroupKeys = groups::Finder::kMostKeys;
// A find copies a page twice if it meets a long value, and a third time on a primary.
constexpr std::uint64_t kCeiling = Context::kWorkPerTurn + 4 * kMostBytesInTurn;
constexpr std::size_t kPipelined = 24;

std::string key_of(std::string_view group, std::size_t member) {
  return fmt::format("p:{}:{}:a:b", group, member);
}

// Each command's largest, as one or more requests. The last key of a read is missing.
std::map<std::string, std::string> largest_reads(const std::string& after) {
  const auto with_keys = [](Request words, const Request& each) {
    for (std::size_t member = 1; member <= kMaxReadKeys; ++member) {
      words.push_back(key_of(member < kMaxReadKeys ? "long" : "none", member));
      words.insert(words.end(), each.begin(), each.end());
    }
    return request(words);
  };
  return {{"READ", with_keys({"READ"}, {})},
          {"READAFTER", with_keys({"READAFTER", after}, {})},
          {"READRANGE", with_keys({"READRANGE"}, {"0", "4000"})},
          {"READRANGEAFTER", with_keys({"READRANGEAFTER", after}, {"0", "4000"})},
          {"READINT", with_keys({"READINT"}, {"0"})},
          {"READAFTER of few", request({"READAFTER", after, "huge", "huge", "huge", "none"})},
          {"EXEC", "MULTI\r\n" + request({"READAFTER", after, "huge", "huge", "huge", "none"}) + "EXEC\r\n"},
          {"LIST", request({"LIST", "p", "0", after})},
          {"FIND", request({"FIND", "AFTER", after, "p:?:*", "long"})},
          {"FIND of empty values", request({"FIND", "AFTER", after, "p:?:*", "empty"})}};
}

// Its parameter is the number of patterns.
class Turns : public table::TableFileTest, public testing::WithParamInterface<std::size_t> {
 protected:
  Turns() {
    config.table = file;
    config.clients.threads = 1;
    config.clients.trust_local_users = true;
    for (std::size_t member = 0; member < kGroupKeys; ++member) {
      put(key_of("long", member), std::string(1000, '\0'), 1);
      put(key_of("empty", member), "", 1);
    }
    put(layouts::kLayoutsKey, layouts::test::active({"p:?:* n INT rest BYTES"}).entry(), 1);
    put("huge", std::string(250'000, '.'), 1);
    table->discard({2}, {8});
    table->publish({9});
    table->serve_until(Clock::now() + 1h, Clock::now() + 1h - 1ms);
  }

  static std::unique_ptr<groups::Groups> make_groups() {
    groups::Settings settings{.memory = 8 << 20};
    for (std::size_t number = 0; number < GetParam(); ++number) {
      const auto part = [&](int bit) { return (number >> bit) % 2 == 0 ? '?' : '*'; };
      settings.add_pattern(number == 0 ? "p:?:*"
                                       : fmt::format("p:{}:{}:{}:{}", part(0), part(1), part(2), part(3)));
    }
    return groups::Groups::make(settings);
  }
  void put(std::string_view key, std::string_view value, std::uint64_t by) const {
    ASSERT_TRUE(table->put(table::user(key), to_bytes(value), {by}));
  }
  void begin_a_write() const {
    for (const char* group : {"long", "empty"}) put(key_of(group, 1), "", 10);
    put("none", "", 10);
  }

  // Of any turn, until the pipeline is answered.
  std::uint64_t most_work(const std::string& read) {
    return std::max(most_work("CLIENT RAW\r\n", read), most_work("", read));
  }
  std::uint64_t most_work(const std::string& greeting, const std::string& read) {
    const auto node = std::make_unique<BareNode>(*table);
    Services services{config, *node, Replaceable(std::make_shared<const Credentials>(config.clients)),
                      Ration(8)};
    Context context(services, 0);
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    const Fd client(ends[0]);
    Connection connection(context, {nullptr, Socket(Fd(ends[1]), nullptr), {Role::read, "test"}});
    std::string unsent = greeting + repeated(read, kPipelined) + "PING\r\n", tail, room(1 << 20, 0);
    std::uint64_t most = 0;
    while (!tail.ends_with("+PONG\r\n")) {
      unsent.erase(0, std::max<ssize_t>(0, send(client.get(), unsent.data(), unsent.size(), 0)));
      context.now = Clock::now();
      connection.on_events(EPOLLIN | EPOLLOUT);
      const std::uint64_t before = context.work();
      connection.advance();
      most = std::max(most, context.work() - before);
      if (const ssize_t got = recv(client.get(), room.data(), room.size(), 0); got > 0)
        tail = tail.substr(tail.size() - std::min(tail.size(), 8UL)).append(room.data(), got);
    }
    return most;
  }
  void expect_short_turns(const std::string& after = "9") {
    for (const auto& [name, read] : largest_reads(after)) EXPECT_LE(most_work(read), kCeiling) << name;
  }

  config::Config config;
  const std::unique_ptr<table::Table> table =
      std::make_unique<table::Table>(file, 16 << 20, "", Bytes{}, make_groups());
};

TEST_P(Turns, AreShortWhileReadsAreServed) {
  expect_short_turns();
  EXPECT_GE(most_work("READ huge\r\n"), 250'000);
}

TEST_P(Turns, AreShortDuringAnImport) {
  put(table::kImportKey, table::kUnfinished, 10);
  table->publish({10});
  expect_short_turns();
}

TEST_P(Turns, AreShortForADiscardedNumber) { expect_short_turns("5"); }

TEST_P(Turns, AreShortOnAStaleNode) {
  table->publisher().withdraw(table::Condition::gap);
  expect_short_turns();
}

TEST_P(Turns, AreShortBesideAHalfDoneWrite) {
  begin_a_write();
  expect_short_turns();
}

TEST_P(Turns, AreShortBesideAnUncommittedWrite) {
  table->run_ahead();
  table->rollback().begin_writes({10});
  begin_a_write();
  table->rollback().end_writes({10});
  expect_short_turns();
}

TEST_P(Turns, AreShortInADamagedTable) {
  for (const std::string& key : {key_of("long", 1), std::string("huge")})
    table->memory().data()[table->view().locate(table::user(key)).offset + 500] ^= std::byte{1};
  expect_short_turns();
}

TEST_P(Turns, CopyNothingForANumberThatIsStillToCome) {
  for (const auto& [name, read] : largest_reads("987654"))
    EXPECT_LE(most_work(read), read.find("987654") == std::string::npos ? kCeiling : 0) << name;
}

INSTANTIATE_TEST_SUITE_P(Patterns, Turns, testing::Values(0, groups::Pattern::kMostPatterns));

}  // namespace
}  // namespace tidecast::resp
