#include "resp/tickets.hpp"

#include <gmock/gmock.h>

#include "resp/test_server.hpp"

namespace tidecast::resp {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kUnknown = "-UNKNOWN this ticket";

std::string issue(Tickets& tickets) {
  std::string word;
  tickets.issue(1, [&](std::string_view ticket) { word = ticket; });
  return word;
}

TEST(TicketRoll, ANumberLastsItsLifeAndNoLapRevivesIt) {
  TicketRoll roll;
  for (std::uint64_t number = 2; number <= TicketRoll::kLife; ++number) ASSERT_TRUE(roll.spend(number));
  EXPECT_TRUE(roll.spend(0));
  EXPECT_FALSE(roll.spend(0));
  const std::uint64_t end = 2 * TicketRoll::kLife;
  for (std::uint64_t number = TicketRoll::kLife + 1; number < end; ++number) ASSERT_TRUE(roll.spend(number));
  // Number 1 was never spent, and has expired.
  for (std::uint64_t number = 0; number < end; ++number) ASSERT_FALSE(roll.spend(number)) << number;
}

TEST(TicketRoll, ThreadsThatRaceSpendEachNumberOnce) {
  constexpr std::uint64_t kNumbers = 300'000;
  TicketRoll roll;
  std::atomic<std::uint64_t> spent = 0;
  {
    std::array<std::jthread, 3> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (std::uint64_t number = 0; number < kNumbers; ++number) spent += roll.spend(number);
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
  EXPECT_FALSE(foreign.spend(word));
  EXPECT_FALSE(first.spend(word.substr(0, 17) + next.substr(17)));
  EXPECT_TRUE(second.spend(word));
  EXPECT_FALSE(first.spend(word));
  EXPECT_FALSE(first.spend(word.substr(0, 17) + "00"));
  EXPECT_TRUE(first.spend(next));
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
