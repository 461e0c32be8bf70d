#include "client/connection.hpp"

#include <poll.h>

namespace tidecast::client {
namespace {

constexpr std::size_t kLeastRoom = 32 * 1024;

// It is empty while the node knows none.
void require_address(std::string_view server) {
  if (!server.empty() && !has_port(server)) malformed();
}

void reject_error(const Reply& reply) {
  if (!reply.is_error()) return;
  if (reply.is_farewell()) throw ConnectionLost(std::string(reply.text));
  throw Rejected(std::string(reply.text));
}

}  // namespace

Connection::Connection(std::string server, const Access& access, Duration timeout)
    : channel_(std::move(server), access.tls_ca, timeout, access.certified_as, access.address),
      timeout_(timeout) {
  if (access.has_sums) framing_.emplace();
  if (!access.password.empty()) log_in(access);
}

void Connection::log_in(const Access& access) {
  if (access.tls_ca.empty() && !address().is_loopback()) {
    fail("a password is sent to {} only over TLS: give the certificate authority", server());
  }
  call({"AUTH", access.user, access.password});
}

void Connection::queue_encoded(std::string_view command) {
  if (framing_) return framing_->append(output_, command);
  output_ += command;
}

void Connection::queue_words(std::span<const std::string_view> command) {
  command_.clear();
  append_count(command_, command.size());
  for (const std::string_view word : command) append_word(command_, word);
  queue_encoded(command_);
}

void Connection::send() {
  sent_ += channel_.send(std::string_view(output_).substr(sent_));
  if (sent_ < queued_bytes()) return;  // Moving the rest would cost more than it frees.
  output_.erase(0, sent_);
  sent_ = 0;
}

const Reply* Connection::try_receive() {
  const Reply* reply = take_parsed();
  while (!reply && fill()) reply = take_parsed();
  return reply;
}

const Reply& Connection::receive(const std::function<Duration(Duration)>& on_silence) {
  if (const Reply* reply = take_parsed()) return *reply;
  for (;;) {
    send();
    if (const Reply* reply = try_receive()) return *reply;
    const Instant since = Clock::now();
    for (Duration silence{};
         !channel_.wait(has_output(), std::min(on_silence(silence), timeout_ - silence));) {
      silence = Clock::now() - since;
      if (silence >= timeout_) channel_.lost(fmt::format("no answer in {} ms", timeout_ / 1ms));
    }
  }
}

void Connection::require_quiet() {
  if (parsed_ < filled_ || fill()) channel_.lost("it spoke out of turn");
}

void Connection::wait(int bell, Duration most) const {
  await_events(fd(), has_output() ? POLLIN | POLLOUT : POLLIN, most, bell);
}

const Reply& Connection::call_words(std::span<const std::string_view> command) {
  queue_words(command);
  const Instant asked = Clock::now();
  const Reply& reply = receive();
  round_trip_ = std::min(round_trip_, Clock::now() - asked);
  reject_error(reply);
  return reply;
}

void require_primary(const Reply& reply) {
  if (reply.is_error("NOTPRIMARY") || reply.is_error("NOTLIVE") || reply.is_error("UNKNOWN") ||
      reply.is_farewell())
    throw ConnectionLost(std::string(reply.text));
}

Fields Connection::info() { return take_info(call({"INFO"})); }

Fields Connection::take_info(const Reply& reply) {
  if (reply.type != Reply::Type::bulk) malformed();
  Fields info(reply.text);
  const std::string_view role = info.text("site_role"), closed = info.text("site_closed");
  const auto is_live = [](std::string_view word) { return word != "warm" && word != "yielded"; };
  identity_ = {.cluster = std::string(info.text("cluster_id")),
               .site = {.book = std::string(info.text(role.empty() ? "cluster_id" : "book_id")),
                        .moves = info.number("site_moves"),
                        .has_partner = !role.empty() && role != "alone",
                        .is_live = is_live(role) && is_live(closed),
                        .is_open = closed.empty()},
               .number = info.number("node"),
               .epoch = info.number("epoch"),
               .primary = std::string(info.text("primary")),
               .is_primary = info.text("role") == "primary",
               .is_serving = info.number("serving") != 0,
               .checks_times = !info.text("feed_checks").empty(),
               .staleness = info.number("staleness_us") * 1us,
               .heard = Clock::now()};
  require_address(identity_.primary);
  if (identity_.is_primary && identity_.epoch == 0 && identity_.cluster.empty()) malformed();
  return info;
}

std::vector<Fields> to_nodes(const Reply& reply) {
  std::vector<Fields> nodes;
  if (reply.type != Reply::Type::array) malformed();
  nodes.reserve(reply.items.size());
  for (const auto& lines : reply.items) {
    const Fields& node = nodes.emplace_back(lines.value_or(""));
    if (node.text("node").empty()) malformed();
    require_address(node.text("address"));
  }
  return nodes;
}

const Reply* Connection::take_parsed() {
  std::string_view unparsed(input_.data() + parsed_, filled_ - parsed_);
  if (framing_) {
    if (!framing_->take(unparsed, reply_, channel_)) return nullptr;
    parsed_ = filled_ - unparsed.size();
    return &reply_;
  }
  const std::size_t size = parse_reply(unparsed, reply_);
  if (size == 0) return nullptr;
  parsed_ += size;
  return &reply_;
}

bool Connection::fill() {
  if (parsed_ > 0) {
    std::memmove(input_.data(), input_.data() + parsed_, filled_ - parsed_);
    filled_ -= std::exchange(parsed_, 0);
  }
  if (input_.size() - filled_ < kLeastRoom) input_.resize(2 * std::max(input_.size(), kLeastRoom));
  const std::size_t got = channel_.receive(std::span(input_).subspan(filled_));
  filled_ += got;
  return got > 0;
}

BulkStream::BulkStream(Connection& connection, const std::vector<std::string_view>& command)
    : connection_(connection) {
  connection_.queue_words(command);
  if (connection_.framing_) connection_.framing_->expect_stream();
  connection_.send();
}

Bytes BulkStream::next(const std::function<Duration(Duration)>& on_silence) {
  while (left_.empty() && !ended_) {
    const Reply& reply = connection_.receive(on_silence);
    reject_error(reply);
    ended_ = reply.type != Reply::Type::bulk;
    if (!ended_) left_ = to_bytes(reply.text);
  }
  return std::exchange(left_, {});
}

void BulkStream::read(MutableBytes bytes) {
  while (!bytes.empty()) {
    const Bytes piece = next();
    if (piece.empty()) fail("the stream from {} ended early", connection_.server());
    const std::size_t size = std::min(piece.size(), bytes.size());
    std::memcpy(bytes.data(), piece.data(), size);
    bytes = bytes.subspan(size);
    left_ = piece.subspan(size);
  }
}

}  // namespace tidecast::client
