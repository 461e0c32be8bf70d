#include "client/connection.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "base/resp_sums.hpp"

namespace tidecast::client {
namespace {

// What a read gives, if its node's reply goes through `change`.
std::string read_through(const std::function<void(std::string&)>& change) {
  const Fd listener = listen_on(Address::parse("127.0.0.1:0"));
  Connection connection(local_address(listener.get()).to_string(), {});
  const Fd node(accept(listener.get(), nullptr, nullptr));
  connection.queue({"READ", "limit"});
  connection.send();
  std::string request(4 + RequestSum::kFramedBytes, 0), reply = "*2\r\n:17\r\n$4\r\n1024\r\n";
  recv(node.get(), request.data(), request.size(), MSG_WAITALL);
  std::array<char, kReplySumBytes> sum;
  reply.append(sum.data(), put_reply_sum(sum.data(), message_crc(reply), RequestSum::of(request)->tag));
  change(reply);
  send(node.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
  shutdown(node.get(), SHUT_WR);
  const Reply& got = connection.receive();
  return got.items.empty() ? "" : std::string(got.items.back().value_or(""));
}

TEST(Connection, TakesNoReplyWithAFlippedBit) {
  std::size_t size = 0;
  EXPECT_EQ(read_through([&](std::string& reply) { size = reply.size(); }), "1024");
  for (std::size_t bit = 0; bit < 8 * size; ++bit) {
    const auto flip = [&](std::string& reply) {
      reply[bit / 8] = static_cast<char>(reply[bit / 8] ^ 1 << bit % 8);
    };
    EXPECT_THROW(read_through(flip), Error) << bit;
  }
}

TEST(Connection, SaysThatAnOlderNodeIsOlder) {
  const auto as_older = [](std::string& reply) { reply = "-ERR unknown command \"#0123456789abcdef\"\r\n"; };
  EXPECT_THAT([&] { read_through(as_older); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("0.9.0 or later")));
}

}  // namespace
}  // namespace tidecast::client
