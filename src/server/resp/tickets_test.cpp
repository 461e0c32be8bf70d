#include "resp/tickets.hpp"

#include <gmock/gmock.h>

#include "resp/test_server.hpp"

namespace tidecast::resp {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kUnknown = "-UNKNOWN SPENT this ticket";

std::string issue(Tickets& tickets) {
  std::string word;
  tickets.issue(1, [&](std::string_view ticket) { word = ticket; });
  return word;
}

bool spend(TicketRoll& roll, std::uint64_t number) { return roll.spend(number) == TicketRoll::Use::first; }

TEST(TicketRoll, ACopyRevokesWhatIsHeldAndWaitsForWhatFliesEvenALapLater) {
  using enum TicketRoll::Use;
  constexpr std::uint64_t kLap = 1 << 23;
  TicketRoll roll;
  ASSERT_TRUE(spend(roll, 0) && spend(roll, 1) && spend(roll, 2) && roll.launch(1));
  EXPECT_EQ(roll.spend(0), copy);
  EXPECT_FALSE(roll.launch(0));
  EXPECT_EQ(roll.spend(1), too_early);
  EXPECT_EQ(roll.spend(kLap), too_early);
  roll.land(1);
  EXPECT_EQ(roll.spend(1), copy);
  EXPECT_EQ(roll.spend(kLap), first);
  EXPECT_FALSE(roll.launch(2));
}

TEST(TicketRoll, ANumberLastsItsLifeAndNoLapRevivesIt) {
  TicketRoll roll;
  for (std::uint64_t number = 2; number <= TicketRoll::kLife; ++number) ASSERT_TRUE(spend(roll, number));
  EXPECT_TRUE(spend(roll, 0));
  EXPECT_FALSE(spend(roll, 0));
  const std::uint64_t end = 2 * TicketRoll::kLife;
  for (std::uint64_t number = TicketRoll::kLife + 1; number < end; ++number) ASSERT_TRUE(spend(roll, number));
  // Number 1 was never spent, and has expired.
  for (std::uint64_t number = 0; number < end; ++number) ASSERT_FALSE(spend(roll, number)) << number;
}

TEST(TicketRoll, ThreadsThatRaceSpendEachNumberOnce) {
  constexpr std::uint64_t kNumbers = 300'000;
  TicketRoll roll;
  std::atomic<std::uint64_t> spent = 0;
  {
    std::array<std::jthread, 3> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (std::uint64_t number = 0; number < kNumbers; ++number) spent += spend(roll, number);
      });
    }
  }
  EXPECT_EQ(spent, kNumbers);
}

TEST(Tickets, OnlyItsOwnProcessTakesAWordAndNobodyCanMakeTheNext) {
  TicketRoll roll, other_roll;
  Tickets first(roll), second(roll), foreign(other_roll);
  const std::string word = issue(first), next = issue(first);
  issue(foreign);
  EXPECT_FALSE(foreign.number_of(word));
  EXPECT_FALSE(first.number_of(word.substr(0, 17) + next.substr(17)));
  EXPECT_EQ(second.number_of(word), 0);
  EXPECT_EQ(first.number_of(word.substr(0, 17) + "00"), 0);
  EXPECT_EQ(first.number_of(next), 1);
}

class Ticketed : public ServerTest {
 protected:
  // A client that adds no tickets of its own.
  TestClient bare() {
    if (!server) connect();
    return TestClient(address);
  }
  // The start of a write.
  std::string write() {
    const TestClient client = bare();
    EXPECT_THAT(client.ask("TICKET\n"), StartsWith("$"));
    return "WRITE TICKET " + client.line();
  }
};

TEST_F(Ticketed, ACopyIsInDoubtWhateverItsClausesAndItsConnectionGoesOn) {
  node->declare({"n INT"});
  const std::string start = write();
  bare().expect(start + " PUT k v ADD n 0 1\n", ":1\r\n");
  const TestClient client = bare();
  for (const char* clauses : {" PUT k v ADD n 0 1\n", " PUT n v\n", " FLY\n", " ABSENT k\n"})
    EXPECT_THAT(client.ask(start + clauses), StartsWith(kUnknown));
  client.expect(write() + " PUT k w\n", ":2\r\n");
}

TEST_F(Ticketed, EveryRefusalSpendsTheTicketSoThatNoLateCopyBeliesIt) {
  for (const auto& [clauses, refusal] : {std::pair{" FLY\n", "-ERR"},
                                         {" PUTINT k 1\n", "-ERR the key 'k' has no layout"},
                                         {" PUT k v ABSENT k\n", "-GUARD 1 "},
                                         {" ONCE c 1 CLAIM 1 PUT k v\n", "-ERR a write takes ONCE or"},
                                         {" PUT k v\n", "-NOTPRIMARY"}}) {
    const std::string start = write();
    node->deposed = refusal == std::string_view("-NOTPRIMARY");
    EXPECT_THAT(bare().ask(start + clauses), StartsWith(refusal));
    node->deposed = false;
    EXPECT_THAT(bare().ask(start + " PUT k v\n"), StartsWith(kUnknown));
  }
}

TEST_F(Ticketed, ACopyOfATransactionIsInDoubtAndNotAborted) {
  const auto part = [&] { return write().insert(sizeof "WRITE", "INMULTI "); };
  const std::string start = part();
  bare().expect("MULTI\nPUT a 1\n" + start + " PUT b 2\nPUT c 3\n" + part() + " PUT d 4\nEXEC\n",
                "+OK\r\n" + repeated("+QUEUED\r\n", 4) + "*4\r\n" + repeated(":1\r\n", 4));
  const TestClient client = bare();
  client.expect("MULTI\nPUT a 1\n", "+OK\r\n+QUEUED\r\n");
  for (const std::string& sent :
       {start + " PUT b 2\n", std::string("WRITE FLY\n"), part() + " PUT d 4\n", std::string("EXEC\n")})
    EXPECT_THAT(client.ask(sent), StartsWith(kUnknown));
  client.expect(write() + " PUT k w\n", ":2\r\n");
}

// K2101
TEST_F(Ticketed, ACopyRevokesATransactionThatAwaitsItsExec) {
  const std::string part = write().insert(sizeof "WRITE", "INMULTI ") + " PUT k raised\n";
  const TestClient first = bare(), second = bare();
  first.expect("MULTI\n" + part, "+OK\r\n+QUEUED\r\n");
  second.expect("MULTI\n", "+OK\r\n");
  EXPECT_THAT(second.ask(part), StartsWith(kUnknown));
  EXPECT_THAT(first.ask("EXEC\n"), StartsWith(kUnknown));
  first.expect("READ k\n", "*2\r\n:0\r\n$-1\r\n");
}

// K2101
TEST_F(Ticketed, ACopyIsAnsweredOnlyOnceTheFirstHasBeen) {
  const std::string sent = write() + " PUT k v\n";
  node->holding = true;
  const TestClient first = bare();
  first.send(sent);
  ASSERT_TRUE(eventually([&] { return node->is_holding_one.load(); }));
  const TestClient second = bare();
  second.send(sent + "READ k\n");
  bare().expect("PING\n", "+PONG\r\n");
  node->holding = false;
  EXPECT_THAT(second.line(), StartsWith(kUnknown));
  second.expect("", "*2\r\n:1\r\n$1\r\nv\r\n");
}

// K2374
TEST_F(Ticketed, TheRestOfATransactionRevokesItsTicket) {
  const std::string part = write().insert(sizeof "WRITE", "INMULTI ") + " PUT k raised\n";
  const TestClient first = bare();
  first.expect("MULTI\n", "+OK\r\n");
  EXPECT_THAT(bare().ask(part), StartsWith(kUnknown));
  EXPECT_THAT(first.ask(part), StartsWith(kUnknown));
  EXPECT_THAT(first.ask("EXEC\n"), StartsWith(kUnknown));
  first.expect("READ k\n", "*2\r\n:0\r\n$-1\r\n");
}

// K2362, K2390
TEST_F(Ticketed, OnlyAPrimarySaysThatACopysTicketIsSpent) {
  const std::string foreign = "WRITE TICKET 8123456789abcdef-0 EXISTS k\n";
  const TestClient client = bare(), other = bare();
  EXPECT_THAT(client.ask(foreign), StartsWith(kUnknown));
  node->holding = true;
  client.send("PING\n" + foreign + "PING\n");
  ASSERT_TRUE(eventually([&] { return node->is_holding_one.load(); }));
  node->deposed = true;
  node->holding = false;
  EXPECT_EQ(client.line(), "+PONG");
  EXPECT_THAT(client.line(), StartsWith("-UNKNOWN this ticket"));
  EXPECT_EQ(client.line(), "+PONG");
  other.expect("MULTI\n", "+OK\r\n");
  for (const std::string& sent :
       {std::string(foreign).insert(sizeof "WRITE", "INMULTI "), std::string("EXEC\n")})
    EXPECT_THAT(other.ask(sent), StartsWith("-UNKNOWN this ticket"));
}

// K2411. The node is deposed after one proof, so a second would fail.
TEST_F(Ticketed, OneProofServesTheCopiesThatHadComeUnlessATicketLandsInDoubt) {
  const std::string foreign = "WRITE TICKET 8123456789abcdef-0 EXISTS k\n";
  for (const std::uint64_t turn : {1, 2}) {
    const bool is_in_doubt = turn == 2;
    const std::string own = write() + " PUT k v\n";
    const TestClient client = bare();
    node->deposed = false;
    client.expect("PATIENCE 10000000\n", "+OK\r\n");
    client.send(fmt::format("{}READAFTER {} k\n{}", foreign, turn, is_in_doubt ? own : foreign));
    EXPECT_THAT(client.line(), StartsWith(kUnknown));
    node->deposed = true;
    if (is_in_doubt) {
      EXPECT_THAT(bare().ask(own), StartsWith("-NOTPRIMARY"));
    }
    node->change([&](table::Table& table) { table.publish(Sequence{turn}); });
    client.expect("", fmt::format("*2\r\n:{}\r\n$-1\r\n", turn));
    EXPECT_THAT(client.line(), StartsWith(is_in_doubt ? "-UNKNOWN this ticket" : kUnknown));
    EXPECT_THAT(client.ask(foreign), StartsWith("-UNKNOWN this ticket"));
  }
}

TEST_F(Ticketed, NothingChangesWithoutAnIdentity) {
  node->declare({"n INT"});
  const TestClient client = bare();
  client.expect("CLIENT SETNAME desk+noresend\n" + write() + " PUT k v\n", "+OK\r\n:1\r\n");
  for (const std::string sent : {"PUT k v\n", "PATCH k 0 v\n", "REMOVE k\n", "WRITE DEFAULT k v\n",
                                 "WRITE ADD n 0 1\n", "WRITE FORGET c\n", "WRITE UNCHANGED k 0 REMOVE k\n"}) {
    EXPECT_THAT(client.ask(sent), HasSubstr("ONCE or a ticket"));
    client.expect("MULTI\n" + sent, "+OK\r\n+QUEUED\r\n");
    EXPECT_THAT(client.ask("EXEC\n"), HasSubstr("ONCE or a ticket"));
  }
  client.expect("WRITE UNCHANGED k 1\n", ":2\r\n");
}

TEST_F(Ticketed, AnOrderForASiteIsTakenOnce) {
  const TestClient client = bare();
  for (const std::string order :
       {"SITE PAIR LOOSE", "SITE SWITCH", "SITE PROMOTE", "SITE ALONE NEVERPROMOTED"}) {
    EXPECT_THAT(client.ask(order + "\n"), StartsWith("-ERR SITE needs a ticket"));
    const std::string sent = order + write().substr(5) + "\n";
    EXPECT_THAT(client.ask(sent), StartsWith(":"));
    EXPECT_THAT(bare().ask(sent), StartsWith(kUnknown));
  }
}

TEST_F(Ticketed, BadRequestsAreNamed) {
  const TestClient client = bare();
  for (const auto& [sent, error] : {std::pair{"TICKET 0\n", "1000"},
                                    {"TICKET 1001\n", "1000"},
                                    {"WRITE TICKET\n", "WRITE TICKET ticket clause"},
                                    {"WRITE TICKET PUT k v\n", "'PUT' is no ticket"},
                                    {"WRITE TICKET 0123456789abcdef- PUT k v\n", "is no ticket"}})
    EXPECT_THAT(client.ask(sent), HasSubstr(error));
  EXPECT_EQ(client.ask("TICKET 1\n"), "*1");
}

}  // namespace
}  // namespace tidecast::resp
