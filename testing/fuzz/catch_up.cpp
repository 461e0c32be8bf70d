// Both ends of a catch-up connection, on loopback. The first piece is laid over the fetcher's approach by
// exclusive or, and the second over the donor's hello. Each later one is a message's header, laid over its
// true one, and its body.
#include <poll.h>
#include <sys/socket.h>

#include "fuzz/input.hpp"
#include "transfer/acceptor.hpp"
#include "transfer/inlet.hpp"

namespace tidecast::fuzz {
namespace {

using namespace transfer;

const Options kOptions{.keys = frame::Keyring{{frame::Secret{}}}, .idle_limit = 20s};

Listeners& listeners() {
  static Listeners sockets({[] { return Address::parse("127.0.0.1:0"); }});
  return sockets;
}

void send_changed(int socket, Buffer bytes, Bytes mask) {
  for (std::size_t at = 0; at < std::min(bytes.size(), mask.size()); ++at) bytes[at] ^= mask[at];
  ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

// No connection lingers, since a long run would use up the ports.
void reset_at_close(int socket) {
  const linger none{1, 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &none, sizeof none);
}

bool approach_donor(Bytes mask) {
  Acceptor acceptor(kOptions, listeners());
  const Fd socket = connect_to(listeners().addresses().get()->front(), kOptions.idle_limit);
  reset_at_close(socket.get());
  acceptor.admit(-1);
  Hellos hellos{.fetcher = Hello::draw(kOptions.keys)};
  require(recv(socket.get(), &hellos.donor, sizeof(Hello), MSG_WAITALL) == sizeof(Hello),
          "a donor says hello");
  Buffer approach(sizeof(Approach));
  store_at(approach.data(), hellos.fetcher);
  Messages(kOptions.keys, hellos, Side::fetcher)
      .seal(MessageKind::want_log, {}, bytes_of(Request{}), &approach[sizeof(Hello)]);
  send_changed(socket.get(), approach, mask);

  const bool is_admitted = !acceptor.admit(-1).empty();
  const Bytes used = mask.first(std::min(mask.size(), approach.size()));
  require(is_admitted == std::ranges::all_of(used, [](std::byte each) { return each == std::byte{}; }),
          "a donor admits just the approach that is unchanged");
  return is_admitted;
}

bool answer_fetcher(std::span<const Buffer> pieces) {
  Inlet inlet(kOptions, listeners().addresses().get()->front(), MessageKind::want_log, {});
  await_events(listeners().fds()[0], POLLIN, kOptions.idle_limit);
  const Fd socket(accept(listeners().fds()[0], nullptr, nullptr));
  reset_at_close(socket.get());
  Hellos hellos{Hello::draw(kOptions.keys)};
  const Bytes hello = bytes_of(hellos.donor);
  send_changed(socket.get(), {hello.begin(), hello.end()}, pieces[0]);

  Buffer body(kMaxMessageBytes);
  return accepts([&] {
    while (await_events(socket.get(), POLLIN, {}) == 0) inlet.poll(body.data());
    recv(socket.get(), &hellos.fetcher, sizeof(Hello), MSG_WAITALL);
    Messages messages(kOptions.keys, hellos, Side::donor);
    for (const Bytes piece : pieces.subspan(1)) {
      const std::size_t head = std::min(piece.size(), sizeof(MessageHeader));
      Buffer sealed(Messages::sealed_size(piece.size() - head));
      messages.seal(MessageKind::bytes, {}, piece.subspan(head), sealed.data());
      send_changed(socket.get(), sealed, piece.first(head));
    }
    shutdown(socket.get(), SHUT_WR);
    for (const Bytes piece : pieces.subspan(1)) {
      const MessageHeader header = inlet.receive(body.data());
      require(header.kind == MessageKind::bytes &&
                  std::ranges::equal(Bytes(body).first(header.size), piece.last(header.size)),
              "a fetcher takes only what was sealed");
    }
  });
}

bool run(Bytes input) {
  const std::vector<Buffer> pieces = pieces_of(input);
  if (pieces.size() < 2) return false;
  const bool is_admitted = approach_donor(pieces[0]);
  return answer_fetcher(std::span(pieces).subspan(1)) && is_admitted;
}

Seeds seeds() {
  Buffer input;
  add_piece(input, {Buffer(sizeof(Approach))});
  add_piece(input, {Buffer(sizeof(Hello))});
  for (const char* body : {"one", ""}) add_piece(input, {Buffer(sizeof(MessageHeader)), to_bytes(body)});
  return {input};
}

}  // namespace

const Target kCatchUp{"catch-up", run, seeds};

}  // namespace tidecast::fuzz
