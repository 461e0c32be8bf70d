#include "transfer/inlet.hpp"

#include "base/error.hpp"

namespace tidecast::transfer {

Inlet::Inlet(const Options& options, const Address& donor, MessageKind want, const Request& request,
             const std::stop_token& stop)
    : options_(options), want_(want), request_(request), socket_(donor, options.idle_limit, stop) {}

void Inlet::shake_hands() {
  const Hellos hellos{load<Hello>(take(sizeof(Hello)).data()), Hello::draw(options_.keys)};
  replies_.emplace(options_.keys, hellos, Side::donor);

  std::array<std::byte, sizeof(Approach)> approach{};
  static_assert(sizeof approach == sizeof(Hello) + Messages::sealed_size(sizeof request_));
  store_at(approach.data(), hellos.fetcher);
  Messages(options_.keys, hellos, Side::fetcher)
      .seal(want_, {}, bytes_of(request_), &approach[sizeof(Hello)]);
  socket_.send(approach);  // A new connection has room for it.
}

std::optional<MessageHeader> Inlet::poll(std::byte* out) {
  if (!replies_ && has(sizeof(Hello))) shake_hands();
  if (!replies_ || !has(sizeof(MessageHeader))) return std::nullopt;
  const auto header = load<MessageHeader>(buffer_->data() + begin_);
  if (header.size > kMaxMessageBytes) fail("a message was damaged on the way: its size is wrong");
  if (!has(Messages::sealed_size(header.size))) return std::nullopt;
  replies_->open(header, take(Messages::sealed_size(header.size)).subspan(sizeof header), out);
  if (header.kind == MessageKind::refusal) fail("{}", to_text({out, header.size}));
  return header;
}

MessageHeader Inlet::receive(std::byte* out) {
  for (;; socket_.await_bytes()) {
    if (const auto header = poll(out)) return *header;
  }
}

// It reads about one usual message at a time, which stays in the cache and keeps the caller's turn short.
bool Inlet::has(std::size_t size) {
  constexpr std::size_t kLeastRead = 64 * 1024;
  if (end_ - begin_ >= size) return true;
  std::memmove(buffer_->data(), buffer_->data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  end_ += socket_.receive_arrived(std::span(*buffer_).first(std::max(size, kLeastRead)).subspan(end_));
  return end_ >= size;
}

}  // namespace tidecast::transfer
