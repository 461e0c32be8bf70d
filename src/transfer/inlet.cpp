#include "transfer/inlet.hpp"

#include "base/error.hpp"

namespace tidecast::transfer {

Inlet::Inlet(const Options& options, const Address& donor, MessageKind want, const Request& request,
             const std::stop_token& stop)
    : socket_(donor, options.idle_limit, stop), replies_(shake_hands(options.keys, want, request)) {
  if (want == MessageKind::want_snapshot) socket_.prefer_naps();
}

Messages Inlet::shake_hands(const frame::Keyring& keys, MessageKind want, const Request& request) {
  Hellos hellos{.fetcher = Hello::draw(keys)};
  socket_.receive(std::as_writable_bytes(std::span(&hellos.donor, 1)));
  Messages replies(keys, hellos, Side::donor);

  std::array<std::byte, sizeof(Approach)> approach{};
  static_assert(sizeof approach == sizeof(Hello) + Messages::sealed_size(sizeof request));
  store_at(approach.data(), hellos.fetcher);
  Messages(keys, hellos, Side::fetcher).seal(want, bytes_of(request), &approach[sizeof(Hello)]);
  socket_.send(approach);
  return replies;
}

MessageHeader Inlet::receive(std::byte* out) {
  MessageHeader header;
  socket_.receive(std::as_writable_bytes(std::span(&header, 1)));
  if (header.size > kMaxMessageBytes) fail("a message was damaged on the way: its size is wrong");
  const MutableBytes sealed = {out, header.size + frame::kTagBytes};
  socket_.receive(sealed);
  replies_.open(header, sealed, out);
  if (header.kind == MessageKind::refusal) fail("{}", to_text({out, header.size}));
  return header;
}

}  // namespace tidecast::transfer
