#include "bench/pipe.hpp"

#include <cstring>

#include "base/numbers.hpp"

namespace tidecast::bench {
namespace {

constexpr std::size_t kReceiveBytes = 128 * 1024;

client::Channel connect(Server server, Duration timeout) {
  server.access.has_sums = false;
  client::Connection connection(server.name, server.access, timeout);
  try {
    connection.call({"CLIENT", "RAW"});
  } catch (const client::Rejected& refusal) {
    // Valkey says that, and gives nothing but stored bytes.
    if (!std::string_view(refusal.what()).starts_with("ERR unknown subcommand")) throw;
  }
  return std::move(connection).release();
}

}  // namespace

std::int64_t parse_integer(std::string_view digits) {
  const auto number = parse_whole<std::int64_t>(digits);
  if (!number) fail("expected a number, got {:?}", digits.substr(0, 80));
  return *number;
}

Pipe::Pipe(const Server& server, Duration timeout) : server_(server), channel_(connect(server, timeout)) {}

bool Pipe::flush() {
  out_sent_ += channel_.send(queued().substr(out_sent_));
  if (out_sent_ < queued().size()) return false;
  out_sent_ = 0;
  clear();
  return !channel_.holds_output();
}

bool Pipe::receive() {
  if (in_parsed_ > 0) std::memmove(in_.data(), in_.data() + in_parsed_, in_size_ - in_parsed_);
  in_size_ -= std::exchange(in_parsed_, 0);
  if (in_.size() < in_size_ + kReceiveBytes) in_.resize(in_size_ + 2 * kReceiveBytes);
  const std::size_t got = channel_.receive(std::span(in_).subspan(in_size_));
  in_size_ += got;
  return got > 0;
}

const Reply* Pipe::next() {
  std::string_view unparsed(in_.data() + in_parsed_, in_size_ - in_parsed_);
  if (framing_) {
    if (!framing_->take(unparsed, reply_, channel_)) return nullptr;
    in_parsed_ = in_size_ - unparsed.size();
    return &reply_;
  }
  const std::size_t size = client::parse_reply(unparsed, reply_);
  in_parsed_ += size;
  return size > 0 ? &reply_ : nullptr;
}

const Reply& Pipe::await(Duration timeout) {
  const Instant deadline = Clock::now() + timeout;
  for (;;) {
    const bool sent = flush();
    if (const Reply* reply = next()) return *reply;
    if (receive()) continue;
    if (Clock::now() > deadline) channel_.lost("no reply");
    channel_.wait(!sent, deadline - Clock::now());
  }
}

const Reply& Pipe::call(std::initializer_list<std::string_view> words) {
  command(words);
  const Reply& reply = await();
  if (reply.is_error()) fail("{} answered {} with {:?}", server_.name, *words.begin(), reply.text);
  return reply;
}

}  // namespace tidecast::bench
