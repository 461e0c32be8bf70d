// A real table, with neighbours that say what they are told to.
#include "tidecast/fallback_reader.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "base/discard_gap.hpp"
#include "base/table_origin.hpp"
#include "client/floors.hpp"
#include "client/test_node.hpp"
#include "table/test_table.hpp"

namespace tidecast::client {
namespace {

using testing::ElementsAre;

constexpr TableOrigin kOrigin{.cluster = {0xc1}, .book = {0xb1}, .node = 5, .staleness = 1ms};

std::string served(std::uint64_t number, std::string_view value) {
  return fmt::format("*2\r\n:{}\r\n${}\r\n{}", number, value.size(), value);
}

// It hears only reads.
class Neighbour : public ScriptedNode {
 public:
  Neighbour(std::uint64_t node, std::deque<std::string> answers, ClusterId book = kOrigin.book,
            std::uint64_t applied = 10, std::uint64_t era = 0)
      : ScriptedNode(std::move(answers),
                     fmt::format("node:{}\r\nserving:1\r\nstaleness_us:1000\r\nsite_role:alone\r\n"
                                 "era:{}\r\napplied_seq:{}\r\n"
                                 "cluster_id:{}\r\nbook_id:{}",
                                 node, era, applied, to_string(kOrigin.cluster), to_string(book))) {
    override_with([](const Reply& command) {
      return command.items[0] == "PATIENCE" ? std::optional<std::string>("+OK") : std::nullopt;
    });
  }
};

class FallbackTest : public table::TableFileTest {
 protected:
  FallbackTest() {
    std::ofstream(TableOrigin::file_of(file)) << kOrigin.text();
    own.publisher().set_book(kOrigin.book);
    write(10, "own");
  }

  void write(std::uint64_t number, std::string_view value) {
    ASSERT_TRUE(own.put(table::user("k"), to_bytes(value), {number}));
    own.publish({number});
    table::serve(own);
  }
  void stall() { own.publisher().withdraw(table::Condition::silent); }

  FallbackReader open(std::vector<std::string> servers, std::chrono::milliseconds timeout = 60s) {
    ClientOptions given = options(std::move(servers));
    given.fallback_timeout = timeout;
    return FallbackReader::open(file, given);
  }

  static std::string outcome(const Reading& reading) {
    return std::string(reading ? reading.values[0].value_or("nil") : reading.reason);
  }

  table::Table own{file, 1 << 16};
};

TEST_F(FallbackTest, NoReadingIsBelowAnEarlierOneOfAnySession) {
  Neighbour other(6, {served(20, "other"), served(21, "later")});
  FallbackReader reader = open({other.server()}), session = reader.session();
  EXPECT_EQ(outcome(reader.read({"k"})), "own");
  stall();
  EXPECT_EQ(outcome(reader.read({"k"})), "other");
  write(15, "older");
  EXPECT_EQ(outcome(session.read({"k"})), "later");
  write(21, "caught up");
  EXPECT_EQ(outcome(reader.read({"k"})), "caught up");
  EXPECT_THAT(other.heard(),
              ElementsAre("READRANGEAFTER 10 k 0 4294967295", "READRANGEAFTER 20 k 0 4294967295"));
}

TEST_F(FallbackTest, AFindReachesTheOneNodeThatHasItsPattern) {
  std::deque<Neighbour> others;
  std::vector<std::string> servers;
  for (std::uint64_t node = 6; node < 14; ++node) {
    others.emplace_back(node, std::deque<std::string>{})
        .override_with([node](const Reply& command) -> std::optional<std::string> {
          if (command.items[0] == "PATIENCE") return "+OK";
          if (!command.items[0]->starts_with("FIND")) return std::nullopt;
          return node == 13 ? "*3\r\n:20\r\n:0\r\n:5" : "-NOINDEX no_pattern";
        });
    servers.push_back(others.back().server());
  }
  FallbackReader reader = open(servers, 30s);
  stall();
  EXPECT_EQ(reader.find("k:?:*", {"7"}).sequence, 20);
}

TEST_F(FallbackTest, ADiscardedNumberOfItsOwnRefusesOneReadAndStillBoundsTheNext) {
  Neighbour first(6, {"-ERR DISCARDED", served(9, "older")}),
      second(7, {served(1 << 27, "after the cut")}, kOrigin.book, 1 << 27);
  FallbackReader reader = open({first.server(), second.server()});
  ASSERT_TRUE(reader.read({"k"}));
  stall();
  EXPECT_EQ(outcome(reader.read({"k"})), "discarded");
  EXPECT_TRUE(second.heard().empty());
  EXPECT_EQ(outcome(reader.read({"k"})), "after the cut");
  EXPECT_THAT(second.heard(), ElementsAre("READRANGEAFTER 0 k 0 4294967295"));
}

TEST_F(FallbackTest, ItsOwnNodeRefusesOneCallOfAnySessionForADiscardedNumber) {
  Neighbour other(6, {});
  FallbackReader reader = open({other.server()}), session = reader.session();
  const auto cut = [&](std::uint64_t first, std::string_view value) {
    own.discard({first}, {first + 2 * kLeastDiscardGap});
    write(first + 2 * kLeastDiscardGap + 1, value);
  };
  ASSERT_EQ(outcome(reader.read({"k"})), "own");
  cut(11, "kept");
  EXPECT_EQ(outcome(reader.read({"k"})), "kept");

  // A batch of fields has queries that the program never sees.
  const Field field{"k"};
  const std::vector<FieldQuery> queries(8, {{&field, 1}});
  const std::vector<std::function<Reading()>> calls{
      [&] { return session.read({"k"}); }, [&] { return Reading(session.list("", 0)); },
      [&] { return Reading(session.read_fields_batch(queries).back()); }};
  for (const auto& call : calls) {
    const std::uint64_t lost = reader.read({"k"}).sequence + 1;
    write(lost, "lost");
    ASSERT_EQ(outcome(reader.read({"k"})), "lost");
    cut(lost, "back");
    EXPECT_EQ(call().reason, "discarded");
    EXPECT_EQ(outcome(reader.read({"k"})), "back");
    EXPECT_EQ(outcome(session.read({"k"})), "back");
  }
  EXPECT_TRUE(other.heard().empty());
}

TEST(Floors, ANumberThatComesLateIsCheckedToo) {
  Floors floors;
  Floors::Floor& floor = floors.of(1);
  constexpr std::uint64_t kFar = 3 * kLeastDiscardGap;
  EXPECT_EQ(floor.raise(10), 0);
  EXPECT_EQ(floor.raise(kFar), 10);
  EXPECT_EQ(floor.raise(kFar, 10), 0);
  EXPECT_EQ(floor.raise(11, 10), 11);
  EXPECT_EQ(floor.number, kFar);
}

TEST_F(FallbackTest, ASessionNeedsNoFile) {
  Neighbour other(6, {served(20, "other")});
  FallbackReader reader = open({other.server()});
  stall();
  std::filesystem::remove(file);
  EXPECT_EQ(outcome(reader.session().read({"k"})), "other");
}

TEST_F(FallbackTest, ItFindsTheOriginThroughASymbolicLink) {
  Neighbour other(6, {served(20, "other")});
  std::filesystem::create_symlink(file.filename(), folder / "link");
  ClientOptions given = options({other.server()});
  given.silence = given.fallback_timeout = 10s;
  FallbackReader reader = FallbackReader::open(folder / "link", given);
  stall();
  EXPECT_EQ(outcome(reader.read({"k"})), "other");
}

TEST_F(FallbackTest, ItAsksReplicasBeforeVotersAndNeverItsOwnNodeOrAnotherBook) {
  Neighbour itself(5, {}), stranger(8, {}, {0xb2}), voter(1, {served(20, "voter")});
  Neighbour stale(6, {"-STALE gap 0"}), strict(7, {"-NOPERM no"});
  FallbackReader reader =
      open({itself.server(), stranger.server(), voter.server(), stale.server(), strict.server()});
  stall();
  EXPECT_EQ(outcome(reader.read({"k"})), "voter");
  EXPECT_EQ(stale.heard().size() + strict.heard().size(), 2);
  EXPECT_EQ(itself.heard().size() + stranger.heard().size(), 0);
}

TEST_F(FallbackTest, ItTakesNothingFromBeyondAColdStartThatItsNodeHasNotFollowed) {
  Neighbour beyond(6, {}, kOrigin.book, 1 << 27, 1);
  Neighbour crossing(7, {served(1 << 26, "beyond"), served(20, "before")});
  FallbackReader reader = open({beyond.server(), crossing.server()});
  stall();
  EXPECT_EQ(outcome(reader.read({"k"})), "before");
  EXPECT_TRUE(beyond.heard().empty());
}

TEST_F(FallbackTest, ASilentNeighbourLeavesTimeForTheNext) {
  Neighbour silent(6, {ScriptedNode::kSilence}), other(7, {served(20, "other")});
  FallbackReader reader = open({silent.server(), other.server()}, 4s);
  stall();
  EXPECT_EQ(outcome(reader.read({"k"})), "other");
}

TEST_F(FallbackTest, OnlyABatchsRefusedQueriesGoOnAndTheirKeysMayLieInTheLastResult) {
  write(11, "k");
  Neighbour other(6, {"-BEHIND", served(20, "k"), served(20, "k"), served(21, "last")});
  FallbackReader reader = open({other.server()}, 4s);
  reader.set_patience({});
  const Range range{reader.read({"k"}).values[0].value_or("")};
  const std::array<Query, 2> queries{{{{&range, 1}}, {{&range, 1}, 20}}};
  other.override_with([](const Reply& command) {
    return command.items.size() == 2 ? std::optional<std::string>("*1\r\n:20") : std::nullopt;
  });
  const auto readings = reader.read_batch(queries);
  EXPECT_EQ(readings[0].sequence, 11);
  EXPECT_EQ(readings[1].sequence, 20);
  EXPECT_EQ(outcome(reader.read({readings[1].values[0].value_or("")})), "k");
  EXPECT_THAT(other.heard(), testing::Each("READRANGEAFTER 20 k 0 4294967295"));
}

TEST_F(FallbackTest, ItsMaxAgeHoldsForEveryNode) {
  const auto aged = [](std::string_view value, std::uint64_t age_us) {
    return fmt::format("*3\r\n:20\r\n${}\r\n{}\r\n:{}", value.size(), value, age_us);
  };
  Neighbour old(6, {aged("old", 5001)}), young(7, {aged("young", 5000)});
  FallbackReader reader = open({old.server(), young.server()});
  own.serve_until(Clock::now() + 1h, Clock::now() - 6ms);
  EXPECT_GE(reader.read({"k"}).age_us, 6000);
  reader.set_max_age(5ms);
  const Reading reading = reader.read({"k"});
  EXPECT_EQ(outcome(reading), "young");
  EXPECT_EQ(reading.age_us, 5000);
  EXPECT_EQ(old.heard().size(), 1);
}

TEST_F(FallbackTest, ARefusalThatNoOtherNodeCouldMendIsFinal) {
  Neighbour other(6, {});
  FallbackReader reader = open({other.server()});
  EXPECT_EQ(outcome(reader.read_after({5, 0xb2}, {"k"})), "discarded");
  EXPECT_EQ(outcome(reader.read({std::string(1025, 'k')})), "key_too_long");
  EXPECT_TRUE(other.heard().empty());
}

TEST_F(FallbackTest, ATableThatIsNowOfAnotherBookHasNoneOfItsOldNeighbours) {
  Neighbour other(6, {served(20, "other")});
  FallbackReader reader = open({other.server()}, 100ms);
  ASSERT_TRUE(reader.read({"k"}));
  own.publisher().set_book({0xb2});
  EXPECT_EQ(reader.read({"k"}).sequence.book, 0xb2);
  stall();
  EXPECT_EQ(outcome(reader.read({"k"})), "silent");
  EXPECT_NE(reader.trouble(), "");
}

}  // namespace
}  // namespace tidecast::client
