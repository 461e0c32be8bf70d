// A client's batches, and the rounds that its threads share.
#include <gmock/gmock.h>

#include <latch>

#include "client/read_rounds.hpp"
#include "client/test_node.hpp"
#include "layouts/layouts.hpp"

namespace tidecast::client {
namespace {

using testing::ElementsAre;

// Each query reads one letter's key. A reading is shown as its number and values, or its reason.
class Batch {
 public:
  Batch(std::initializer_list<std::pair<std::string_view, SequenceNumber>> asked) {
    ranges_.reserve(asked.size());
    for (const auto& [key, after] : asked) queries_.push_back({{&ranges_.emplace_back(key, 0, 1), 1}, after});
  }

  std::vector<std::string> from(Client& client) const {
    std::vector<std::string> shown;
    for (const Reading& reading : client.read_batch(queries_)) {
      shown.push_back(reading
                          ? fmt::format("{} {}", reading.sequence.value, reading.values[0].value_or("nil"))
                          : std::string(reading.reason));
    }
    return shown;
  }

 private:
  std::vector<Range> ranges_;
  std::vector<Query> queries_;
};

// A node's reply. Each letter is a value, and a dash is a missing key.
std::string served(std::uint64_t number, std::string_view letters) {
  std::string reply = fmt::format("*{}\r\n:{}", 1 + letters.size(), number);
  for (const char letter : letters) reply += letter == '-' ? "\r\n$-1" : fmt::format("\r\n$1\r\n{}", letter);
  return reply;
}

TEST(RemoteBatch, NeighboursShareACommandAndEachNumberIsChecked) {
  ScriptedNode node({served(12, "AB-"), served(12, "AB"), served(20, "C"), served(20, ""), "-ERR DISCARDED"});
  Client client(options({node.server()}));
  EXPECT_THAT(Batch({{"a", 0}, {"b", 0}, {"c", 0}}).from(client), ElementsAre("12 A", "12 B", "12 nil"));
  EXPECT_THAT(Batch({{"a", 0}, {"b", 5}, {"c", 20}}).from(client), ElementsAre("12 A", "discarded", "20 C"));
  EXPECT_EQ(client.sequence(), 20);
  EXPECT_THAT(node.heard(), ElementsAre("READRANGEAFTER 0 a 0 1 b 0 1 c 0 1", "READRANGEAFTER 12 a 0 1 b 0 1",
                                        "READRANGEAFTER 20 c 0 1", "READRANGEAFTER 12", "READRANGEAFTER 5"));
}

TEST(RemoteBatch, OnlyWhatLagsGoesToTheNextNodeAndItsNumbersStillRise) {
  ScriptedNode first({served(30, "A"), "-ERR DISCARDED", "-STALE gap 7"}),
      second({served(31, "C"), served(31, "")});
  Client client(options({first.server(), second.server()}));
  EXPECT_THAT(Batch({{"a", 1}, {"b", 2}, {"c", 3}}).from(client), ElementsAre("30 A", "discarded", "31 C"));
  EXPECT_THAT(second.heard(), ElementsAre("READRANGEAFTER 30 c 0 1", "READRANGEAFTER 3"));
}

TEST(RemoteBatch, NothingCountsFromANodeThatIsLostBeforeTheChecks) {
  ScriptedNode first({served(12, "A"), served(20, "X"), ScriptedNode::kHangUp});
  ScriptedNode second({served(90, "A"), "-ERR DISCARDED", served(90, "A")});
  Client client(options({first.server(), second.server()}));
  ASSERT_TRUE(client.read({"a"}));
  EXPECT_THAT(Batch({{"a", 20}}).from(client), ElementsAre("discarded"));
  EXPECT_EQ(client.sequence(), 0);
  EXPECT_THAT(Batch({{"a", 0}}).from(client), ElementsAre("90 A"));
}

TEST(RemoteBatch, ADiscardedNumberIsKeptUntilAReadingHasToldOfIt) {
  ScriptedNode node({served(12, "A"), "-BEHIND", "-ERR DISCARDED", "-ERR DISCARDED", served(90, "AB")});
  Client client(options({node.server()}));
  ASSERT_TRUE(client.read({"a"}));
  EXPECT_THAT(Batch({{"a", 999}}).from(client), ElementsAre("behind"));
  EXPECT_THAT(Batch({{"a", 0}, {"b", 0}}).from(client), ElementsAre("discarded", "discarded"));
  EXPECT_THAT(Batch({{"a", 0}, {"b", 0}}).from(client), ElementsAre("90 A", "90 B"));
}

TEST(RemoteBatch, ABatchOfFieldsTellsOfACutInItsMiddle) {
  layouts::Layout layout(std::vector<std::string_view>{"n:?", "INT"});
  layout.is_active = true;
  const std::string entry = layouts::Layouts().with(layout).entry();
  std::atomic<int> commands_to_cut = INT_MAX;
  ScriptedNode node({});
  node.override_with([&](const Reply& command) -> std::optional<std::string> {
    if (command.items[0] != "READRANGEAFTER") return std::nullopt;
    const bool is_cut = --commands_to_cut < 0;
    if (is_cut && command.items[1] == "12") return "-ERR DISCARDED";
    std::string reply = fmt::format("*{}\r\n:{}", 1 + (command.items.size() - 2) / 3, is_cut ? 90 : 12);
    for (std::size_t at = 2; at + 2 < command.items.size(); at += 3) {
      const std::string whole = command.items[at] == layouts::kLayoutsKey ? entry : std::string(8, '\0');
      const std::string value = whole.substr(0, command.items[at + 2] == "8" ? 8 : whole.size());
      reply += fmt::format("\r\n${}\r\n{}", value.size(), value);
    }
    return reply;
  });
  Client client(options({node.server()}));
  const Field field{"n:1"};
  const std::vector<FieldQuery> queries(40, {{&field, 1}});  // They take two commands.
  ASSERT_TRUE(client.read_fields_batch(queries).back());
  commands_to_cut = 1;
  EXPECT_EQ(client.read_fields_batch(queries).back().refusal, Refusal::discarded);
  EXPECT_EQ(client.read_fields_batch(queries).back().sequence, 90);
}

TEST(RemoteBatch, OneKeysRefusalIsNotItsNeighbours) {
  for (const auto& [error, reason] : {std::pair("-NOPERM no", "forbidden"),
                                      {"-STALE importing 0", "importing"},
                                      {"-STALE busy 0", "busy"},
                                      {"-STALE damaged 0", "damaged"}}) {
    ScriptedNode node({error, served(4, "A"), error});
    Client client(options({node.server()}));
    const std::string long_key(1025, 'k');
    EXPECT_THAT(Batch({{"a", 0}, {long_key, 0}, {"b", 0}}).from(client),
                ElementsAre("4 A", "key_too_long", reason));
  }
}

TEST(RemoteBatch, ServesNoReplyThatIsShortOrOlderThanItAskedFor) {
  for (const std::string& odd : {served(5, "A"), served(4, "AB"), std::string("*3\r\n:5\r\n:1\r\n$-1")}) {
    ScriptedNode node({odd});
    Client client(options({node.server()}));
    EXPECT_THROW(Batch({{"a", 5}, {"b", 5}}).from(client), Error) << odd;
  }
}

TEST(RemoteBatch, OnePastTheLimitIsNotSent) {
  ScriptedNode node({});
  Client client(options({node.server()}));
  EXPECT_THROW((void)client.read_batch(std::vector<Query>(kMostBatchQueries + 1)), std::length_error);
  EXPECT_THROW((void)client.read_fields_batch(std::vector<FieldQuery>(kMostBatchQueries + 1)),
               std::length_error);
  EXPECT_TRUE(client.read_batch({}).empty());
  EXPECT_TRUE(node.heard().empty());
}

TEST(ReadRounds, ThreadsShareRoundTripsAndEachGetsItsOwnAnswer) {
  constexpr int kThreads = 24;
  std::atomic<std::uint64_t> number = 0, shared_commands = 0;
  ScriptedNode node({});
  node.override_with([&](const Reply& command) -> std::optional<std::string> {
    if (!command.items[0]->starts_with("READRANGE")) return std::nullopt;
    std::string letters;
    for (std::size_t at = 2; at < command.items.size(); at += 3) letters += *command.items[at];
    shared_commands += letters.size() > 1;
    return letters.find('!') != letters.npos ? "-NOPERM no" : served(++number, letters);
  });
  Client client(options({node.server()}));
  std::latch start(kThreads);
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (int thread = 0; thread < kThreads; ++thread) {
    threads.emplace_back([&, key = std::string(1, thread == 0 ? '!' : static_cast<char>('a' + thread))] {
      start.arrive_and_wait();
      for (int read = 0; read < 5000 && (read < 20 || shared_commands < 20); ++read) {
        if (key == "!") {
          EXPECT_THROW((void)client.read_ranges({{key}}), Rejected);
          continue;
        }
        const std::uint64_t seen = client.sequence();
        const Reading reading = client.read_ranges({{key}});
        ASSERT_THAT(reading.values, ElementsAre(key));
        ASSERT_GE(reading.sequence, seen);
      }
    });
  }
  threads.clear();
  EXPECT_GE(shared_commands, 20);
}

TEST(ReadRounds, ReadsThatAreHeldKeepNoOtherWaiting) {
  ReadRounds rounds;
  const auto read = [&](const std::function<void()>& wait) {
    ResultBlock values, reason;
    ReadRounds::Read own{{}, values, reason, [&] { return wait(), Reading(); }};
    return rounds.read(own, [](auto) -> std::span<const Reading> { throw Error("each must go alone"); });
  };
  std::latch held(2 * ReadRounds::kPlaces), released(1);
  std::vector<std::jthread> threads;
  while (threads.size() < 2 * ReadRounds::kPlaces)
    threads.emplace_back([&] { read([&] { held.count_down(), released.wait(); }); });
  held.wait();
  EXPECT_TRUE(read([&] { released.count_down(); }));
}

}  // namespace
}  // namespace tidecast::client
