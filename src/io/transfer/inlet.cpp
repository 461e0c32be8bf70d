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
  Messages(keys, hellos, Side::fetcher).seal(want, {}, bytes_of(request), &approach[sizeof(Hello)]);
  socket_.send(approach);
  return replies;
}

MessageHeader Inlet::receive(std::byte* out) {
  const auto header = load<MessageHeader>(take(sizeof(MessageHeader)).data());
  if (header.size > kMaxMessageBytes) fail("a message was damaged on the way: its size is wrong");
  replies_.open(header, take(header.size + frame::kTagBytes), out);
  if (header.kind == MessageKind::refusal) fail("{}", to_text({out, header.size}));
  return header;
}

// Reads all that has arrived, since each read may cost an acknowledgement.
Bytes Inlet::take(std::size_t size) {
  if (end_ - begin_ < size) {
    std::memmove(buffer_->data(), buffer_->data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
    while (end_ < size) end_ += socket_.receive_some(std::span(*buffer_).subspan(end_));
  }
  return std::span(*buffer_).subspan(std::exchange(begin_, begin_ + size), size);
}

}  // namespace tidecast::transfer
