#include "bench/writer.hpp"

#include <algorithm>

#include "base/books.hpp"
#include "base/random.hpp"
#include "bench/info.hpp"

namespace tidecast::bench {
namespace {

// A machine that loses power closes no connection.
constexpr Duration kLongestSilence = 5s;

}  // namespace

Writer::Writer(Setup setup, bool repeatable)
    : setup_(std::move(setup)), repeatable_(repeatable), pipe_(connect_to_primary(setup_.servers)) {
  for (const Server& server : setup_.servers) voters_.push_back(server.name);
  watch_primary();
}

void Writer::watch_primary() {
  if (!setup_.is_plain) pipe_.act_as_library();
  const Info info(pipe_.call({"INFO"}).text);
  // Valkey has no epochs.
  if (info.text("epoch").empty()) return voters_.clear();
  book_ = parse_cluster_id(info.text("book_id")).value_or(ClusterId{}).value;
  witness_.watch(pipe_.server().address, info.number("epoch"), info.text("cluster_id"));
}

std::uint64_t Writer::insist(const std::vector<std::string>& command) {
  for (;; pipe_ = connect_to_primary(setup_.servers), watch_primary()) {
    try {
      pipe_.command(std::vector<std::string_view>(command.begin(), command.end()));
      const Reply& reply = pipe_.await();
      if (!reply.is_error()) return parse_integer(reply.text);
      if (!reply.text.starts_with("NOTPRIMARY") && !reply.text.starts_with("UNKNOWN"))
        fail("the primary refused the benchmark's {}: {:?}", command[0], reply.text);
    } catch (const ConnectionLost&) {
      continue;
    }
  }
}

void Writer::declare(const RecordLayout& layout) {
  std::vector<std::string> command = layout.words();
  command.insert(command.begin(), "LAYOUT");
  insist(command);
}

Sender Writer::claim() {
  const std::string name = fmt::format("bench-{:010x}", unpredictable<std::uint64_t>() >> 24);
  const std::uint64_t number = insist({"CLAIM", name, "0", "1"});
  return {name, {number, book_}};
}

bool Writer::step(Instant now, std::uint64_t due) {
  try {
    if (sent_ == acknowledged_) heard_ = now;
    const bool sent = send(now, due);
    return (sent_ > acknowledged_ && receive(now)) || sent;
  } catch (const ConnectionLost& error) {
    reconnect(error.what(), false);
    return true;
  }
}

bool Writer::send(Instant now, std::uint64_t due) {
  if (full_since_) window_full_.add(now - *full_since_);
  full_since_.reset();
  if (!pipe_.flush() || due <= sent_) return false;
  const std::uint64_t count = std::min(due - sent_, room(sent_ - acknowledged_));
  if (count == 0) {
    full_since_ = now;
    return false;
  }
  request(pipe_, sent_ + 1, sent_ + count);
  sent_ += count;
  ever_sent_ = std::max(ever_sent_, sent_);
  pipe_.flush();
  return true;
}

bool Writer::receive(Instant now) {
  if (!pipe_.receive()) {
    if (now - heard_ > kLongestSilence) throw ConnectionLost("the primary did not answer for 5 s");
    // Only the deposed primary can say what became of writes that may not be sent again.
    if (const auto successor = repeatable_ ? witness_.successor(now - heard_, voters_) : std::nullopt) {
      reconnect(fmt::format("{} has become primary", *successor), false, *successor);
      return true;
    }
    return false;
  }
  acks_.at = heard_ = Clock::now();
  const Reply* reply = nullptr;
  while ((reply = pipe_.next()) != nullptr) {
    if (!reply->is_error()) {
      answered(*reply);
    } else if (expects(reply->text)) {
      acknowledge(Acks::kRejected);
    } else {
      break;
    }
  }
  report_acks();
  if (!reply) return true;
  const bool moved = reply->text.starts_with("NOTPRIMARY");
  if (!moved && !reply->text.starts_with("UNKNOWN")) {
    fail("the primary refused a write: {:?}{}", reply->text,
         reply->text.starts_with("FULL") ? ". Use fewer --keys, or give the nodes more memory" : "");
  }
  unknown_answers_ += !moved;
  reconnect(fmt::format("the primary answered {:?}", reply->text), moved);
  return true;
}

void Writer::acknowledge(Sequence sequence) {
  if (acks_.count > 0 && (acks_.first == Acks::kRejected || sequence != acks_.last().next())) report_acks();
  ++acknowledged_;
  if (acks_.count++ > 0) return;
  acks_.lane = setup_.lane;
  acks_.first_index = acknowledged_;
  acks_.first = sequence;
}

void Writer::report_acks() {
  if (acks_.count > 0 && setup_.on_acks) setup_.on_acks(acks_);
  acks_.count = 0;
}

void Writer::reconnect(std::string_view why, bool outcome_known, std::string_view successor) {
  if (!outcome_known && !repeatable_) fail("{}, so some writes have no known outcome", why);
  const std::vector named{successor.empty() ? Server{}
                                            : Server::at(successor, setup_.servers.front().access)};
  pipe_ = connect_to_primary(successor.empty() ? setup_.servers : named);
  watch_primary();
  heard_ = Clock::now();
  sent_ = acknowledged_;
}

}  // namespace tidecast::bench
