#include "client/framing.hpp"

#include "client/connection.hpp"

namespace tidecast::client {
namespace {

constexpr std::string_view kDamagedReply = "a reply is damaged, or out of turn";

}  // namespace

void Framing::append(std::string& to, std::string_view command) {
  if (command.starts_with(binary::kMarker)) {
    to += command;
    return tag(&to[to.size() - command.size()]);
  }
  const std::size_t count_ends = command.find('\r');
  const std::string_view words = command.substr(count_ends + 2);
  std::array<char, kMostRespFraming + RequestSum::kFramedBytes> head;
  char* const sum = put_resp_header(head.data(), '*', parse_number(command.substr(1, count_ends - 1)) + 1);
  to.append(head.data(), RequestSum{to_send_++, message_crc(words)}.put(sum)).append(words);
}

std::size_t Framing::parse(std::string_view bytes, Reply& reply, const Channel& channel) const try {
  return parse_reply(bytes, reply);
} catch (const Error&) {
  if (is_from_node_) channel.lost(kDamagedReply);
  throw;
}

bool Framing::take(std::string_view& bytes, Reply& reply, const Channel& channel) {
  if (run_.count > 0 || bytes.starts_with(binary::kMarker)) return take_applied(bytes, reply, channel);
  const std::size_t size = parse(bytes, reply, channel);
  if (size == 0) return false;
  if (reply.is_error()) {
    // These come with no sum.
    if (reply.is_farewell() || reply.text == kDamagedRequest) channel.lost(reply.text);
    if (reply.text.starts_with("ERR this port speaks only TLS")) throw Rejected(std::string(reply.text));
    if (reply.text.starts_with("ERR unknown command") && reply.word(3).find('#') == 1)
      fail("{} is not a node of Tidecast 0.9.0 or later", channel.server());
  }
  const std::string_view sum = bytes.substr(size, kReplySumBytes);
  std::array<char, kReplySumBytes> right;
  put_reply_sum(right.data(), message_crc(bytes.substr(0, size)), to_take_);
  if (!std::equal(sum.begin(), sum.end(), right.begin())) channel.lost(kDamagedReply);
  if (sum.size() < kReplySumBytes) return false;
  bytes.remove_prefix(size + kReplySumBytes);
  is_from_node_ = true;
  if (!is_in_stream_ || reply.type != Reply::Type::bulk) ++to_take_, is_in_stream_ = false;
  return true;
}

bool Framing::take_applied(std::string_view& bytes, Reply& reply, const Channel& channel) {
  if (run_.count == 0) {
    if (bytes.size() < sizeof run_) return false;
    const auto run = load<binary::Run>(to_bytes(bytes).data());
    if (run.check != run.check_for(to_take_)) channel.lost(kDamagedReply);
    if (run.kind != binary::Run::kApplied || run.count == 0 || run.count > to_send_ - to_take_ ||
        run.first > std::uint64_t{kMaxSequence} + 1 - run.count)
      malformed();
    run_ = run;
  }
  reply.type = Reply::Type::applied;
  reply.text = {};
  reply.sequence = run_.first++;
  reply.skipped_ifs = run_.skipped;
  ++to_take_;
  if (--run_.count == 0) bytes.remove_prefix(sizeof run_);
  return true;
}

}  // namespace tidecast::client
