#include "client/replicas.hpp"

#include <algorithm>

namespace tidecast::client {
namespace {

// A refusal costs a read one patience, and a frozen node costs it a whole silence.
constexpr Duration kShunAfterRefusal = 100ms;
constexpr int kSilencesShunnedAfterLoss = 10;

}  // namespace

Replicas::Replicas(Cluster& cluster, const ClientOptions& options) : cluster_(cluster), options_(options) {}

Reading Replicas::read_after(std::uint64_t sequence, Reader::Keys keys) {
  if (keys.empty()) return {.refusal = Refusal::invalid, .reason = "no_keys"};
  begin("READAFTER", 1 + keys.size());
  append_number(command_, static_cast<std::int64_t>(sequence));
  for (const std::string_view key : keys) append_word(command_, key);
  return ask_any();
}

Reading Replicas::read_ranges_after(std::uint64_t sequence, Reader::Ranges ranges) {
  if (ranges.empty()) return {.refusal = Refusal::invalid, .reason = "no_keys"};
  begin("READRANGEAFTER", 1 + 3 * ranges.size());
  append_number(command_, static_cast<std::int64_t>(sequence));
  for (const Range& range : ranges) {
    append_word(command_, range.key);
    append_number(command_, range.offset);
    append_number(command_, range.size);
  }
  return ask_any();
}

Listing Replicas::list(std::uint64_t sequence, std::string_view prefix, std::uint64_t cursor) {
  begin("LIST", 3);
  append_word(command_, prefix);
  append_number(command_, static_cast<std::int64_t>(cursor));
  append_number(command_, static_cast<std::int64_t>(sequence));
  Listing page{ask_any(), cursor};
  if (!page) return page;
  page.cursor = parse_number(page.values.empty() ? "" : page.values.front().value_or(""));
  page.values = page.values.subspan(1);
  return page;
}

void Replicas::begin(std::string_view verb, std::size_t arguments) {
  command_.clear();
  append_count(command_, 1 + arguments);
  append_word(command_, verb);
}

Reading Replicas::ask_any() {
  ++reads_;
  Reading reading{.refusal = Refusal::stale, .reason = "unreachable"};
  for (std::size_t tries = 0; tries < std::max<std::size_t>(options_.read_tries, 1); ++tries) {
    Node* node = choose();
    if (!node) break;
    node->last_read = reads_;
    try {
      reading = ask(*node);
      if (reading.refusal != Refusal::stale && reading.refusal != Refusal::behind) break;
      node->shunned_until = Clock::now() + kShunAfterRefusal;
    } catch (const ConnectionLost&) {
      node->connection.reset();
      node->shunned_until = Clock::now() + kSilencesShunnedAfterLoss * options_.silence;
    }
  }
  return reading;
}

Replicas::Node* Replicas::choose() {
  while (nodes_.size() < cluster_.servers().size()) nodes_.push_back({cluster_.servers()[nodes_.size()]});
  const Instant now = Clock::now();
  Node* best = nullptr;
  for (Node& node : nodes_) {
    if (node.last_read == reads_) continue;
    if (node.shunned_until <= now) return &node;
    if (!best || node.shunned_until < best->shunned_until) best = &node;
  }
  return best;
}

Reading Replicas::ask(Node& node) {
  if (!node.connection) {
    Connection connection = cluster_.connect(node.server);
    if (options_.patience) {
      connection.call({"PATIENCE", std::to_string(options_.patience->count())});
      connection.set_timeout(options_.silence + *options_.patience);
    }
    node.connection.emplace(std::move(connection));
  }
  node.connection->queue_encoded(command_);
  const Reply& reply = node.connection->receive();
  if (reply.is_error()) return to_refusal(reply);
  const std::optional<std::string_view> sequence = reply.items.empty() ? std::nullopt : reply.items.front();
  return {.sequence = parse_number(sequence.value_or("")), .values = std::span(reply.items).subspan(1)};
}

Reading Replicas::to_refusal(const Reply& reply) {
  if (reply.is_error("BEHIND")) return {.refusal = Refusal::behind, .reason = "behind"};
  if (reply.is_error("STALE")) {
    reason_ = reply.word(1);
    return {.refusal = Refusal::stale, .reason = reason_, .age_us = parse_number(reply.word(2))};
  }
  if (!reply.is_error("ERR")) throw Rejected(std::string(reply.text));
  if (reply.word(1) == "DISCARDED") {
    return {.refusal = Refusal::discarded, .reason = "discarded"};
  }
  if (reply.word(1) == "BADCURSOR") return {.refusal = Refusal::invalid, .reason = "bad_cursor"};
  reason_ = reply.text;
  return {.refusal = Refusal::invalid, .reason = reason_};
}

}  // namespace tidecast::client
