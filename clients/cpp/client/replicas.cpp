#include "client/replicas.hpp"

#include <algorithm>
#include <utility>

namespace tidecast::client {
namespace {

// A refusal costs a read one patience, and a frozen node costs it a whole read_timeout.
constexpr Duration kShunAfterRefusal = 100ms;
constexpr int kSilencesShunnedAfterLoss = 10;

void begin(std::string& command, std::string_view verb, std::size_t arguments) {
  command.clear();
  append_count(command, 1 + arguments);
  append_word(command, verb);
}

Reading to_refusal(const Reply& reply, std::string& reason) {
  if (reply.is_error("BEHIND")) return {.refusal = Refusal::behind, .reason = "behind"};
  if (reply.is_error("STALE")) {
    reason = reply.word(1);
    return {.refusal = Refusal::stale, .reason = reason, .age_us = parse_number(reply.word(2))};
  }
  if (!reply.is_error("ERR")) throw Rejected(std::string(reply.text));
  if (reply.word(1) == "DISCARDED") {
    return {.refusal = Refusal::discarded, .reason = "discarded"};
  }
  if (reply.word(1) == "BADCURSOR") return {.refusal = Refusal::invalid, .reason = "bad_cursor"};
  reason = reply.text;
  return {.refusal = Refusal::invalid, .reason = reason};
}

// Copies the reply, since another thread may use its connection next.
Reading to_reading(const Reply& reply, Replicas::Scratch& scratch) {
  if (reply.is_error()) return to_refusal(reply, scratch.bytes);
  const std::uint64_t sequence = parse_number(reply.items.empty() ? "" : reply.items.front().value_or(""));
  scratch.values.assign(reply.items.begin() + 1, reply.items.end());
  scratch.bytes.clear();
  for (const auto& value : scratch.values) scratch.bytes += value.value_or("");
  const char* copy = scratch.bytes.data();
  for (auto& value : scratch.values) {
    if (value) value = std::string_view(std::exchange(copy, copy + value->size()), value->size());
  }
  return {.sequence = sequence, .values = scratch.values};
}

}  // namespace

Replicas::Replicas(Cluster& cluster, const ClientOptions& options) : cluster_(cluster), options_(options) {}

Reading Replicas::read_after(Scratch& scratch, std::uint64_t sequence, Reader::Keys keys) {
  if (keys.empty()) return {.refusal = Refusal::invalid, .reason = "no_keys"};
  begin(scratch.command, "READAFTER", 1 + keys.size());
  append_number(scratch.command, static_cast<std::int64_t>(sequence));
  for (const std::string_view key : keys) append_word(scratch.command, key);
  return ask_any(scratch);
}

Reading Replicas::read_ranges_after(Scratch& scratch, std::uint64_t sequence, Reader::Ranges ranges) {
  if (ranges.empty()) return {.refusal = Refusal::invalid, .reason = "no_keys"};
  begin(scratch.command, "READRANGEAFTER", 1 + 3 * ranges.size());
  append_number(scratch.command, static_cast<std::int64_t>(sequence));
  for (const Range& range : ranges) {
    append_word(scratch.command, range.key);
    append_number(scratch.command, range.offset);
    append_number(scratch.command, range.size);
  }
  return ask_any(scratch);
}

Listing Replicas::list(Scratch& scratch, std::uint64_t sequence, std::string_view prefix,
                       std::uint64_t cursor) {
  begin(scratch.command, "LIST", 3);
  append_word(scratch.command, prefix);
  append_number(scratch.command, static_cast<std::int64_t>(cursor));
  append_number(scratch.command, static_cast<std::int64_t>(sequence));
  Listing page{ask_any(scratch), cursor};
  if (!page) return page;
  page.cursor = parse_number(page.values.empty() ? "" : page.values.front().value_or(""));
  page.values = page.values.subspan(1);
  return page;
}

Reading Replicas::ask_any(Scratch& scratch) {
  Reading reading{.refusal = Refusal::stale, .reason = "unreachable"};
  bool is_answered = false;
  scratch.tried.clear();
  while (std::optional<Try> attempt = choose(scratch.tried)) {
    // When no node answers in time, it is more likely the client or its network that is slow.
    const Duration timeout = attempt->is_last && !is_answered
                                 ? std::max(options_.silence, options_.read_timeout)
                                 : options_.read_timeout;
    try {
      reading = to_reading(ask(*attempt, timeout, scratch.command), scratch);
    } catch (const ConnectionLost&) {
      attempt->connection.reset();
      finish(std::move(*attempt), kSilencesShunnedAfterLoss * options_.silence);
      continue;
    }
    is_answered = true;
    const bool is_refused = reading.refusal == Refusal::stale || reading.refusal == Refusal::behind;
    finish(std::move(*attempt), is_refused ? kShunAfterRefusal : Duration{});
    if (!is_refused) break;
  }
  return reading;
}

// The first node that is not shunned, or else the one whose shunning ends first. A read's last try prefers a
// voter, or a long list of replicas that all refuse would keep it from them.
std::optional<Replicas::Try> Replicas::choose(std::vector<const Node*>& tried) {
  const std::size_t tries = std::max<std::size_t>(options_.read_tries, 1);
  if (tried.size() == tries) return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (const std::uint64_t version = cluster_.version(); std::exchange(version_, version) != version) {
    for (std::size_t index = 0; const Cluster::Node& known : cluster_.nodes()) {
      if (index == nodes_.size()) nodes_.push_back({known.server});
      nodes_[index++].is_voter = known.is_voter;
    }
  }
  const bool wants_voter =
      tries > 1 && tried.size() + 1 == tries && std::ranges::none_of(tried, &Node::is_voter);
  const auto rank = [&, now = Clock::now()](const Node& node) {
    return std::pair(std::max(node.shunned_until, now), wants_voter && !node.is_voter);
  };
  Node* best = nullptr;
  for (Node& node : nodes_) {
    if (std::ranges::count(tried, &node) == 0 && (!best || rank(node) < rank(*best))) best = &node;
  }
  if (!best) return std::nullopt;
  tried.push_back(best);
  Try attempt{.node = best, .is_last = tried.size() == std::min(tries, nodes_.size())};
  if (!best->idle.empty()) {
    attempt.connection = std::move(best->idle.back());
    best->idle.pop_back();
  }
  return attempt;
}

const Reply& Replicas::ask(Try& attempt, Duration timeout, std::string_view command) {
  auto& connection = attempt.connection;
  if (!connection) {
    connection = std::make_unique<Connection>(cluster_.connect(attempt.node->server, timeout));
    if (options_.patience) connection->call({"PATIENCE", std::to_string(options_.patience->count())});
  }
  connection->set_timeout(timeout);
  cluster_.find_voters(*connection, options_.read_timeout);
  connection->set_timeout(timeout + options_.patience.value_or(0us));
  connection->queue_encoded(command);
  return connection->receive();
}

void Replicas::finish(Try attempt, Duration shun) {
  const std::lock_guard lock(mutex_);
  Node& node = *attempt.node;
  if (shun > Duration{}) node.shunned_until = Clock::now() + shun;
  // If one connection is lost, the others to that node are probably dead too.
  attempt.connection ? node.idle.push_back(std::move(attempt.connection)) : node.idle.clear();
}

}  // namespace tidecast::client
