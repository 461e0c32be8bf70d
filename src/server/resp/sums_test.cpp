#include <gmock/gmock.h>

#include "base/resp_sums.hpp"
#include "log/checksum.hpp"
#include "resp/test_server.hpp"

namespace tidecast::resp {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string summed(std::uint32_t tag, const std::vector<std::string>& words) {
  const std::string plain = request(words), rest = plain.substr(plain.find('\n') + 1);
  return fmt::format("*{}\r\n$17\r\n#{:08x}{:08x}\r\n{}", words.size() + 1, tag,
                     log::checksum(to_bytes(rest)) ^ tag, rest);
}

std::string reply(std::uint32_t tag, std::string_view bytes) {
  return fmt::format("{}$8\r\n{:08x}\r\n", bytes, log::checksum(to_bytes(bytes)) ^ tag);
}

std::vector<std::string> put(const std::string& key, const std::string& value) {
  return {"WRITE", "ONCE", "c", "1", "CLAIM", "1", "PUT", key, value};
}

class Sums : public ServerTest {
 protected:
  // All that the node says to a client that sends those bytes after one sound request.
  std::string answer_to(std::string_view bytes) {
    const TestClient client = connect();
    client.expect(summed(1, {"PING"}), reply(1, "+PONG\r\n"));
    client.send(bytes);
    shutdown(client.fd(), SHUT_WR);
    return client.receive(1 << 20);
  }
};

TEST_F(Sums, EachReplyHasItsRequestsTag) {
  const TestClient client = connect();
  client.expect(
      request(put("a", "1")) + summed(0xffffffff, put("b", "2")) + summed(0, put("c", "3")) +
          summed(1, {"PING"}) + summed(2, put("d", "4")) + summed(0xabcdef9, put("e", "5")) +
          summed(7, {"EXEC"}) + summed(8, {"READ", "e"}) + summed(9, {"SNAPSHOT"}),
      ":1\r\n" + reply(0xffffffff, ":2\r\n") + reply(0, ":3\r\n") + reply(1, "+PONG\r\n") +
          reply(2, ":4\r\n") + reply(0xabcdef9, ":5\r\n") +
          reply(7,
                "-UNKNOWN EXEC without MULTI: an earlier copy may have been applied, or may yet be: spend "
                "its ticket at the primary, or send the whole again with the same ONCE\r\n") +
          reply(8, "*2\r\n:5\r\n$1\r\n5\r\n") + reply(9, "$3\r\none\r\n") + reply(9, "$3\r\ntwo\r\n") +
          reply(9, "+OK\r\n"));
}

TEST_F(Sums, AMaxAgeOfZeroLiftsTheLimit) {
  const TestClient client = connect();
  node->change([](table::Table& table) { table.serve_until(Clock::now() + 1h, Clock::now() - 20ms); });
  client.expect(summed(1, {"MAXAGE", "19000"}), reply(1, "+OK\r\n"));
  client.send(summed(2, {"READ", "k"}));
  const std::string refusal = client.line();
  EXPECT_THAT(refusal, testing::StartsWith("-STALE max_age "));
  client.expect("", reply(2, refusal + "\r\n").substr(refusal.size() + 2));
  client.expect(summed(3, {"MAXAGE", "0"}) + summed(4, {"READ", "k"}),
                reply(3, "+OK\r\n") + reply(4, "*2\r\n:0\r\n$-1\r\n"));
}

TEST_F(Sums, ALargeReadHasOneSum) {
  const TestClient client = connect();
  const std::string value(kMaxValueBytes, 'v'), bulk = fmt::format("${}\r\n{}\r\n", value.size(), value);
  client.expect(summed(1, put("k", value)) + summed(2, {"READ", "k", "k", "k", "k", "k", "k"}),
                reply(1, ":1\r\n") + reply(2, "*7\r\n:1\r\n" + repeated(bulk, 6)));
}

TEST_F(Sums, NoFlippedBitOfAWriteIsAppliedOrAnswered) {
  // The value would be a write itself, if damage made the node lose its place.
  const std::string sound = summed(2, put("limit", "1000\r\n" + request(put("limit", "9000"))));
  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    std::string damaged = sound;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    ASSERT_THAT(answer_to(damaged), Not(HasSubstr("\r\n$8\r\n"))) << damaged;
  }
  EXPECT_EQ(answer_to(sound), reply(2, ":1\r\n"));
  EXPECT_GT(node->client_counters.damaged_requests, 0);
}

TEST_F(Sums, ADamagedSumOfAFirstRequestIsNoUnknownCommand) {
  const std::string sound = summed(2, {"AUTH", "password"});
  std::vector<std::string> damaged{"*1" + sound.substr(2)};
  for (std::size_t digit = 1; digit <= 16; ++digit)
    damaged.emplace_back(sound)[sound.find('#') + digit] ^= 0x40;
  for (const std::string& bytes : damaged) connect().expect(bytes, fmt::format("-{}\r\n", kDamagedRequest));
  connect().expect(request({"#", "remark"}), "-ERR unknown command '#'\r\n");
}

TEST_F(Sums, ARequestIsTooLargeOnlyIfItsSumHolds) {
  for (const auto& words :
       {put("k", std::string(kMaxValueBytes + 1, 'v')), std::vector<std::string>(199'999, "v")}) {
    std::string bytes = summed(2, words);
    const std::string answer = answer_to(bytes + summed(3, {"PING"})),
                      error = answer.substr(0, answer.find('\n') + 1);
    EXPECT_THAT(error, HasSubstr(" too "));
    EXPECT_EQ(answer, reply(2, error) + reply(3, "+PONG\r\n"));
    bytes[bytes.rfind('v')] = 'w';
    EXPECT_EQ(answer_to(bytes), fmt::format("-{}\r\n", kDamagedRequest));
  }
}

}  // namespace
}  // namespace tidecast::resp
