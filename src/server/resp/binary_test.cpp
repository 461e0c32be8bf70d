#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "base/test_binary.hpp"
#include "log/checksum.hpp"
#include "resp/parser.hpp"
#include "resp/test_server.hpp"

namespace tidecast::resp {
namespace {

using namespace std::string_literals;
using testing::StartsWith;

std::string clauses(std::initializer_list<std::string_view> words) { return binary::clauses_from(words); }

const std::string kOnce = clauses({"ONCE", "c", "1", "CLAIM", "1"});

std::string put(std::uint32_t tag, std::string_view key, std::string_view value = "v") {
  return binary::framed(tag, kOnce, clauses({"PUT", key, value}));
}

std::string ping(std::uint32_t tag) {
  constexpr std::string_view kRest = "$4\r\nPING\r\n";
  return fmt::format("*2\r\n$17\r\n#{:08x}{:08x}\r\n{}", tag, log::checksum(to_bytes(kRest)) ^ tag, kRest);
}

std::string reply(std::uint32_t tag, std::string_view line) {
  const std::string bytes = fmt::format("{}\r\n", line);
  return fmt::format("{}$8\r\n{:08x}\r\n", bytes, log::checksum(to_bytes(bytes)) ^ tag);
}

std::string run(std::uint32_t tag, std::uint64_t first, std::uint16_t count = 1) {
  const std::string start = "\xfb\x01"s.append(to_text(bytes_of(count))), end(to_text(bytes_of(first)));
  const std::uint32_t check = log::checksum(to_bytes(start + end)) ^ tag;
  return start + std::string(to_text(bytes_of(check))) + end;
}

class Binary : public ServerTest {
 protected:
  // All that the node says to a client that sends those bytes after one sound request.
  std::string answer_to(std::string_view bytes) {
    const TestClient client = connect();
    client.expect(ping(1), reply(1, "+PONG"));
    client.send_as_is(bytes);
    shutdown(client.fd(), SHUT_WR);
    return client.receive(1 << 20);
  }
  const std::string damaged_ = fmt::format("-{}\r\n", kDamagedRequest);
};

TEST(BinaryFormat, IsThatOfTheReference) {
  const std::string once = clauses({"ONCE", "gw", "7", "CLAIM", "2"}),
                    add = clauses({"ADD", "p:1", "n", "-2"});
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(to_bytes(binary::framed(5, once, add)), "")),
            "fb011f002f000000a62d319bb9eb4feb7803e629050000001a4ff039"
            "c0026777ff0700000000000000ff0000000000000000ff0200000000000000"
            "cb03703a31016efffeffffffffffffff");
}

TEST_F(Binary, AppliedWritesShareAReplyUntilSomethingLiesBetweenThem) {
  const std::string fails = binary::framed(2, kOnce, clauses({"ABSENT", "a"}));
  EXPECT_EQ(answer_to(put(0xffffffff, "a") + put(0, "b") + put(1, "c") + fails + put(3, "d") + put(4, "e") +
                      ping(5) + put(6, "f") + put(9, "g") + put(10, "h")),
            run(0xffffffff, 1, 3) + reply(2, "-GUARD 1 exists") + run(3, 4, 2) + reply(5, "+PONG") +
                run(6, 6) + run(9, 7, 2));
}

TEST_F(Binary, AWriteInRespAmongThemGetsItsOwnReply) {
  const std::string plain = request({"WRITE", "ONCE", "c", "1", "CLAIM", "1", "PUT", "b", "v"});
  const std::string rest = plain.substr(plain.find('\n') + 1);
  const std::string summed =
      fmt::format("*10\r\n$17\r\n#{:08x}{:08x}\r\n{}", 3, log::checksum(to_bytes(rest)) ^ 3, rest);
  EXPECT_EQ(answer_to(put(2, "a") + summed + put(4, "c")), run(2, 1) + reply(3, ":2") + run(4, 3));
}

TEST_F(Binary, ARequestMayArriveAByteAtATime) {
  const TestClient client = connect();
  for (const char byte : put(1, "a")) client.send_as_is({&byte, 1}), std::this_thread::sleep_for(100us);
  EXPECT_EQ(client.receive(sizeof(binary::Run)), run(1, 1));
}

TEST_F(Binary, NoFlippedBitIsAppliedOrAnswered) {
  node->declare({"limit most INT note BYTES"});
  // The note would be a write itself, if damage made the node lose its place.
  const std::string sound = binary::framed(
      2, kOnce, clauses({"PUTFIELDS", "limit", "2", "most", "1000", "note", "\n" + put(3, "other")}));
  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::string damaged = sound;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    const std::string answer = answer_to(damaged);
    // Without its marker it is a line, which may have an open quote.
    ASSERT_TRUE(answer == damaged_ || (bit < 8 && answer.starts_with("-ERR Protocol error")))
        << bit << answer;
  }
  EXPECT_EQ(answer_to(sound), run(2, 1));
}

TEST_F(Binary, BadClausesGetAnErrorAndTheConnectionGoesOn) {
  const std::string key = "\x01k", large(kMaxValueBytes + 1, 'v');
  const std::vector<std::pair<std::string, std::string_view>> cases{
      {"\xfd", "-ERR unknown clause '\\xfd' at index 1"},
      {key, "-ERR unknown clause 'k' at index 1"},
      {"\xc1" + key, "-ERR wrong number of arguments: the clause is PUT key value"},
      {"\xc1" + key + "\xc3" + key, "-ERR wrong number of arguments: the clause is PUT key value"},
      {"\xc3\x02k", "-ERR a binary request ends within one of its words"},
      {"\xc3\xfe\xff\xff\xff\xffk", "-ERR a binary request ends within one of its words"},
      {"\xc5" + key + "\xff\x01", "-ERR a binary request ends within one of its words"},
      {"\xc3\xff" + std::string(8, 'k'), "-ERR a binary request has a number where a key"},
      {kOnce, "-ERR ONCE must be the first clause"},
      {clauses({"PUTFIELDS", "k", "257"}), "-ERR a count of fields must be a whole number from 1 to 256"},
      {clauses({"PUT", "k", large}), "-ERR argument too large"},
      {repeated(clauses({"PUT", "k", large.substr(1)}), 5), "-ERR request too large"},
      {repeated("\xc3" + key, kMaxClauses), "-ERR too many clauses"},
      {clauses({"ADD", "k", "n", "1"}), "-ERR the key 'k' has no layout"}};
  for (std::uint64_t number = 0; const auto& [bad, error] : cases) {
    const std::string answer = answer_to(binary::framed(2, kOnce, bad) + put(3, "k"));
    EXPECT_THAT(answer, StartsWith(std::string(error)));
    EXPECT_EQ(answer, reply(2, answer.substr(0, answer.find('\r'))) + run(3, ++number));
  }
}

TEST_F(Binary, AWriteNeedsItsIdentityAndItsKind) {
  EXPECT_THAT(answer_to(binary::framed(2, "", clauses({"REMOVE", "k"}))),
              StartsWith("-ERR a write needs ONCE"));
  std::string other = put(0, "k");
  other[offsetof(binary::Head, kind)] = 2;
  const std::uint32_t check = log::checksum(to_bytes(other).first(offsetof(binary::Head, tag)));
  other.replace(offsetof(binary::Head, check), sizeof check, to_text(bytes_of(check)));
  EXPECT_EQ(answer_to(other), reply(0, "-ERR unknown kind of binary request: 2"));

  const TestClient client = connect();
  client.expect("MULTI\n", "+OK\r\n");
  client.send_as_is(put(1, "k"));
  EXPECT_EQ(client.line(), "-ERR a binary request is not allowed inside MULTI");
}

TEST_F(Binary, AWriteNeedsTheRoleAndTheGrants) {
  config.clients.passwords_file = folder / "passwords";
  std::ofstream(config.clients.passwords_file) << "viewer read r\ndesk write w write=a:* name=c\n";
  chmod(config.clients.passwords_file.c_str(), 0600);
  const auto answer_as = [&](std::string_view login, const std::string& bytes) {
    const TestClient client = connect();
    if (!login.empty()) client.expect(fmt::format("AUTH {}\n", login), "+OK\r\n");
    client.send_as_is(bytes);
    shutdown(client.fd(), SHUT_WR);
    return client.receive(1 << 20);
  };
  EXPECT_THAT(answer_as("", put(1, "a:1")), StartsWith("-NOAUTH"));
  EXPECT_THAT(answer_as("", put(1, "a:1", std::string(5000, 'v')).substr(0, 100)), StartsWith("-NOAUTH"));
  EXPECT_THAT(answer_as("viewer r", put(1, "a:1")), StartsWith("-NOPERM WRITE needs the write role"));
  EXPECT_THAT(answer_as("desk w", put(1, "b:1")), StartsWith("-NOPERM this user may not change"));
  EXPECT_THAT(answer_as("desk w", binary::framed(1, clauses({"ONCE", "d", "1", "CLAIM", "1"}), "")),
              StartsWith("-NOPERM this user may not use the client name"));
  EXPECT_EQ(answer_as("desk w", put(1, "a:1")), run(1, 1));
}

}  // namespace
}  // namespace tidecast::resp
