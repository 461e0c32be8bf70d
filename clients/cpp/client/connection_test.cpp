#include "client/connection.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "base/resp_sums.hpp"

namespace tidecast::client {
namespace {

// What a read gives, if its node's reply goes through `change`.
std::string read_through(const std::function<void(std::string&)>& change, int sound_replies_before = 0) {
  const Fd listener = listen_on(Address::parse("127.0.0.1:0"));
  Connection connection(local_address(listener.get()).to_string(), {});
  const Fd node(accept(listener.get(), nullptr, nullptr));
  for (int reads = 0; reads <= sound_replies_before; ++reads) connection.queue({"READ", "limit"});
  connection.send();
  std::string request(4 + RequestSum::kFramedBytes, 0);
  recv(node.get(), request.data(), request.size(), MSG_WAITALL);
  for (int reads = 0; reads <= sound_replies_before; ++reads) {
    std::string reply = "*2\r\n:17\r\n$4\r\n1024\r\n";
    std::array<char, kReplySumBytes> sum;
    reply.append(sum.data(),
                 put_reply_sum(sum.data(), message_crc(reply), RequestSum::of(request)->tag + reads));
    if (reads == sound_replies_before) change(reply);
    send(node.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
  }
  shutdown(node.get(), SHUT_WR);
  for (int reads = 0; reads < sound_replies_before; ++reads) connection.receive();
  const Reply& got = connection.receive();
  return got.items.empty() ? "" : std::string(got.items.back().value_or(""));
}

TEST(Connection, TakesNoReplyWithAFlippedBit) {
  std::size_t size = 0;
  EXPECT_EQ(read_through([&](std::string& reply) { size = reply.size(); }), "1024");
  EXPECT_EQ(read_through([](std::string&) {}, 1), "1024");
  for (std::size_t bit = 0; bit < 8 * size; ++bit) {
    const auto flip = [&](std::string& reply) {
      reply[bit / 8] = static_cast<char>(reply[bit / 8] ^ 1 << bit % 8);
    };
    EXPECT_THROW(read_through(flip), Error) << bit;
    EXPECT_THROW(read_through(flip, 1), ConnectionLost) << bit;
  }
}

// The numbers that three writes get, if their node's one reply goes through `change`.
std::vector<std::uint64_t> write_through(const std::function<void(binary::Run&, std::uint32_t tag)>& change) {
  const Fd listener = listen_on(Address::parse("127.0.0.1:0"));
  Connection connection(local_address(listener.get()).to_string(), {});
  const Fd node(accept(listener.get(), nullptr, nullptr));
  std::array<char, 100> request;
  const char* const end = put_write(request.data(), {"c", 1, 1}, "");
  for (int copy = 0; copy < 3; ++copy) connection.queue_encoded({request.data(), end});
  connection.send();
  binary::Head head;
  recv(node.get(), &head, sizeof head, MSG_WAITALL);
  binary::Run run{.count = 3, .first = 17};
  run.check = run.check_for(head.tag);
  change(run, head.tag);
  send(node.get(), &run, sizeof run, MSG_NOSIGNAL);
  shutdown(node.get(), SHUT_WR);
  return {connection.receive().number(), connection.receive().number(), connection.receive().number()};
}

TEST(Connection, TakesNoRunOfNumbersThatIsDamagedOrTooLong) {
  EXPECT_THAT(write_through([](binary::Run&, std::uint32_t) {}), testing::ElementsAre(17, 18, 19));
  for (std::size_t bit = 0; bit < 8 * sizeof(binary::Run); ++bit) {
    const auto flip = [&](binary::Run& run, std::uint32_t /*tag*/) {
      reinterpret_cast<std::byte*>(&run)[bit / 8] ^= std::byte{1} << bit % 8;
    };
    EXPECT_THROW(write_through(flip), Error) << bit;
  }
  for (const binary::Run odd : {binary::Run{.count = 4},
                                {.count = 0},
                                {.kind = 2, .count = 3},
                                {.count = 3, .first = kMaxSequence - 1}}) {
    const auto replace = [&](binary::Run& run, std::uint32_t tag) {
      run = odd;
      run.check = run.check_for(tag);
    };
    EXPECT_THAT([&] { write_through(replace); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("not that of a Tidecast node")));
  }
}

TEST(Connection, SaysThatAnOlderNodeIsOlder) {
  const auto as_older = [](std::string& reply) { reply = "-ERR unknown command \"#0123456789abcdef\"\r\n"; };
  EXPECT_THAT([&] { read_through(as_older); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("0.9.0 or later")));
}

}  // namespace
}  // namespace tidecast::client
