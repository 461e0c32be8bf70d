#include "client/replicas.hpp"

#include <algorithm>
#include <utility>

#include "client/checkup.hpp"
#include "groups/page_end.hpp"

namespace tidecast::client {
namespace {

// A refusal costs a read one patience, and a frozen node costs it a whole read_timeout.
constexpr Duration kShunAfterRefusal = 100ms;
constexpr int kSilencesShunnedAfterLoss = 10;
// A node gains a pattern, or room for it, only by a restart.
constexpr Duration kShunAfterNoIndex = 10s;

void begin(Replicas::Scratch& scratch, std::string_view verb, std::size_t arguments) {
  scratch.starts.push_back(scratch.command.size());
  append_count(scratch.command, 1 + arguments);
  append_word(scratch.command, verb);
}

void append_sequence(std::string& command, SequenceNumber number) {
  number.book == 0 ? append_number(command, static_cast<std::int64_t>(number))
                   : append_word(command, to_word(number));
}

// They read no bytes of `key`. A node of 0.5.1 needs one.
void append_checks(Replicas::Scratch& scratch, std::optional<std::string_view> key) {
  for (const SequenceNumber number : std::span(scratch.numbers).subspan(1)) {
    begin(scratch, "READRANGEAFTER", key ? 4 : 1);
    append_sequence(scratch.command, number);
    if (!key) continue;
    append_word(scratch.command, *key);
    append_number(scratch.command, 0);
    append_number(scratch.command, 0);
  }
}

bool is_not_live(std::string_view reason) { return reason == "warm" || reason == "yielded"; }

// The node can be asked, and forbids this read.
class Forbidden : public Rejected {
 public:
  using Rejected::Rejected;
};

Reading to_refusal(const Reply& reply, std::string& reason) {
  if (reply.is_error("BEHIND")) return {.refusal = Refusal::behind, .reason = "behind"};
  if (reply.is_error("STALE")) {
    if (reply.word(1).empty()) return {.refusal = Refusal::stale, .reason = "stale"};
    reason = reply.word(1);
    return {.refusal = Refusal::stale, .reason = reason, .age_us = parse_number(reply.word(2))};
  }
  if (reply.is_error("NOINDEX"))
    return {.refusal = Refusal::no_index, .reason = reply.word(1) == "no_room" ? "no_room" : "no_pattern"};
  if (reply.is_farewell()) throw ConnectionLost(std::string(reply.text));
  if (!reply.is_error("ERR")) throw Forbidden(std::string(reply.text));
  if (reply.word(1) == "DISCARDED") {
    return {.refusal = Refusal::discarded, .reason = "discarded"};
  }
  if (reply.word(1) == "busy:") return {.refusal = Refusal::stale, .reason = "busy"};
  if (reply.word(1) == "BADCURSOR") return {.refusal = Refusal::invalid, .reason = "bad_cursor"};
  if (reply.word(1) == "TOOOLD") return {.refusal = Refusal::invalid, .reason = "too_old"};
  if (reply.word(1) == "NEEDSBOOK") return kNeedsBook;
  reason = reply.text;
  return {.refusal = Refusal::invalid, .reason = reason};
}

// After its number, a read has a value or nil for each key. A listing has a cursor and a find a number, and
// then strings.
void require_shape(const Reply& reply, const Replicas::Scratch& scratch) {
  const std::optional<std::size_t> keys = scratch.keys;
  if (keys && reply.items.size() != 1 + *keys) malformed();
  if (!keys && scratch.pattern.empty() && reply.items.size() > 1 &&
      reply.item_types[1] == Reply::Type::bulk) {
    if (!parse_list_cursor(reply.items[1].value_or("")).value_or(0)) malformed();
  } else if (!keys) {
    std::ignore = reply.number_at(1);
  }
  for (const Reply::Type type : std::span(reply.item_types).subspan(keys ? 1 : 2)) {
    if (type != Reply::Type::bulk && !(keys && type == Reply::Type::nil)) malformed();
  }
}

// Copies the reply, since another thread may use its connection next.
Reading to_reading(const Reply& reply, Replicas::Scratch& scratch, std::string& reason) {
  if (reply.is_error()) return to_refusal(reply, reason);
  const std::uint64_t sequence = reply.number_at(0);
  if (sequence < scratch.numbers.front()) malformed();
  require_shape(reply, scratch);
  if (!scratch.pattern.empty() &&
      (reply.items.size() % 2 != 0 || (reply.number_at(1) != 0 && reply.items.size() == 2)))
    malformed();
  const auto items = std::span(reply.items).subspan(1);
  return {.sequence = sequence, .values = scratch.values.copy(items)};
}

}  // namespace

Replicas::Replicas(Cluster& cluster, const ClientOptions& options) : cluster_(cluster), options_(options) {}

void Replicas::expect(Scratch& scratch, Least least, std::optional<std::size_t> keys) const {
  scratch.command.clear();
  scratch.starts.clear();
  scratch.keys = keys;
  scratch.pattern.clear();
  const Roster& roster = cluster_.roster();
  std::vector<SequenceNumber>& numbers = scratch.numbers;
  const bool is_own = least.passed.book != 0 && least.passed.book == roster.book_id();
  numbers.assign(1, is_own ? roster.own(least.passed) : least.passed);
  for (const std::uint64_t number : least.carried) numbers.push_back(roster.own(number));
  const auto whole = [](SequenceNumber number) { return std::pair(number.value, number.book); };
  std::ranges::sort(numbers, std::greater(), whole);
  numbers.erase(std::ranges::unique(numbers, {}, whole).begin(), numbers.end());
  while (numbers.size() > 1 && numbers.back() == 0) numbers.pop_back();
}

Reading Replicas::read_after(Scratch& scratch, Least least, Reader::Keys keys) {
  if (keys.empty()) return read_ranges_after(scratch, least, {});
  expect(scratch, least, keys.size());
  begin(scratch, "READAFTER", 1 + keys.size());
  append_sequence(scratch.command, scratch.numbers.front());
  for (const std::string_view key : keys) append_word(scratch.command, key);
  append_checks(scratch, keys.front());
  return ask_any(scratch);
}

Reading Replicas::read_ranges_after(Scratch& scratch, Least least, Reader::Ranges ranges) {
  expect(scratch, least, ranges.size());
  begin(scratch, "READRANGEAFTER", 1 + 3 * ranges.size());
  append_sequence(scratch.command, scratch.numbers.front());
  for (const Range& range : ranges) {
    append_word(scratch.command, range.key);
    append_number(scratch.command, range.offset);
    append_number(scratch.command, range.size);
  }
  append_checks(scratch, ranges.empty() ? std::nullopt : std::optional(ranges.front().key));
  return ask_any(scratch);
}

// It has no key that its user is sure to be allowed, so each check asks for the page again.
Listing Replicas::list(Scratch& scratch, Least least, std::string_view prefix, ListCursor cursor) {
  expect(scratch, least, std::nullopt);
  for (const SequenceNumber number : scratch.numbers) {
    begin(scratch, "LIST", 3);
    append_word(scratch.command, prefix);
    append_word(scratch.command, to_word(cursor));
    append_sequence(scratch.command, number);
  }
  Listing page{ask_any(scratch), cursor};
  if (!page) return page;
  page.cursor = parse_list_cursor(page.values.front().value_or("")).value_or(cursor);
  page.values = page.values.subspan(1);
  return page;
}

GroupPage Replicas::find(Scratch& scratch, Least least, std::string_view pattern, Reader::Keys parts,
                         std::string_view cursor) {
  expect(scratch, least, std::nullopt);
  scratch.pattern = pattern;
  const auto from = groups::PageEnd::of(cursor);
  const bool has_page = from.key != cursor;
  begin(scratch, "FIND", (has_page ? 7 : 5) + parts.size());
  if (has_page) {
    append_word(scratch.command, "PAGE");
    append_sequence(scratch.command, from.sequence);
  }
  append_word(scratch.command, "AFTER");
  append_sequence(scratch.command, scratch.numbers.front());
  for (const std::string_view word : {std::string_view("FROM"), from.key, pattern})
    append_word(scratch.command, word);
  for (const std::string_view part : parts) append_word(scratch.command, part);
  append_checks(scratch, std::nullopt);

  std::string own_cursor(cursor);  // The caller's may lie in the last page.
  GroupPage page{ask_any(scratch)};
  const std::size_t count = page.values.size() / 2;
  if (page) {
    const bool has_more = count > 0 && parse_number(page.values.front().value_or("")) != 0;
    own_cursor =
        has_more ? groups::PageEnd{page.values[2 * count - 1].value_or(""), page.sequence}.to_cursor() : "";
  }
  const std::size_t value_bytes = count * sizeof(ResultBlock::Value);
  const auto keys = scratch.found_keys.make<std::string_view>(count, value_bytes + own_cursor.size());
  char* const room = ResultBlock::room_after(keys);
  cursor = {room + value_bytes, own_cursor.copy(room + value_bytes, own_cursor.size())};
  if (!page) return {page, {}, cursor};
  auto* const values = reinterpret_cast<ResultBlock::Value*>(room);
  for (std::size_t at = 0; at < count; ++at) {
    keys[at] = page.values[1 + 2 * at].value_or("");
    std::construct_at(values + at, page.values[2 + 2 * at]);
  }
  page.values = {values, count};
  return {page, keys, cursor};
}

void Replicas::hang_up() {
  const std::lock_guard lock(mutex_);
  for (Node& node : nodes_) node.idle.clear();
}

// What one read has met so far.
struct Replicas::Course {
  void spend(const Try& attempt) {
    ++spent;
    has_tried_voter |= attempt.is_voter;
  }

  std::size_t tries;
  std::size_t spent = 0;
  bool has_tried_voter = false;
  std::optional<Reading> answer{}, no_index{};
  std::string reason{};  // Of that answer.
  // A refused login or key, or an untrusted certificate, may be one node's fault.
  std::exception_ptr failure{};
  std::vector<const Node*> lost{};  // They gave no answer, and may have the pattern.
};

Reading Replicas::ask_any(Scratch& scratch) {
  // A single node may have a find's pattern.
  Course course{.tries = scratch.pattern.empty() ? std::max<std::size_t>(options_.read_tries, 1) : SIZE_MAX};
  scratch.tried.clear();
  bool is_last_hope = false;
  while (std::optional<Try> attempt = choose(scratch, course)) {
    // When no node answers in time, it is more likely the client or its network that is slow.
    is_last_hope = (is_last_hope || attempt->is_last) && !course.answer;
    const Duration timeout =
        is_last_hope ? std::max(options_.silence, options_.read_timeout) : options_.read_timeout;
    try {
      std::string reason;
      const Reading answer = ask(*attempt, timeout, scratch, reason);
      if (answer.refusal == Refusal::no_index && is_last_hope) {
        // It was no hope, so the lost nodes are owed the longer wait.
        for (const Node* node : std::exchange(course.lost, {})) std::erase(scratch.tried, node);
      }
      if (!take_answer(*attempt, answer, scratch, course)) break;
    } catch (const Forbidden&) {
      course.failure = std::current_exception();
      course.spend(*attempt);  // It is not shunned, since it may serve other keys.
    } catch (const Error& error) {
      const bool is_loss = dynamic_cast<const ConnectionLost*>(&error) != nullptr;
      if (!is_loss) course.failure = std::current_exception();
      take_loss(*attempt, is_loss && Clock::now() - attempt->began < options_.read_timeout, scratch, course);
    }
  }
  if (course.answer && *course.answer) return *course.answer;
  if (course.answer && !(course.no_index && is_not_live(course.reason))) {
    const std::span<char> copy = scratch.reason.make<char>(course.reason.size() + 1);  // C may expect a zero.
    std::ranges::copy(course.reason, copy.begin());
    course.answer->reason = {copy.data(), course.reason.size()};
    return *course.answer;
  }
  if (course.failure) std::rethrow_exception(course.failure);
  if (course.no_index && (course.lost.empty() || course.no_index->reason == "no_room"))
    return *course.no_index;
  return {.refusal = Refusal::stale, .reason = "unreachable"};
}

bool Replicas::take_answer(Try& attempt, const Reading& answer, const Scratch& scratch, Course& course) {
  if (!scratch.pattern.empty()) {
    const std::lock_guard lock(mutex_);
    auto& lacks_until = attempt.node->lacks_until;
    if (answer) lacks_until.erase(scratch.pattern);
    if (answer.refusal == Refusal::no_index) lacks_until[scratch.pattern] = attempt.began + kShunAfterNoIndex;
  }
  if (answer.refusal == Refusal::no_index) {
    if (!course.no_index || answer.reason == "no_room") course.no_index = answer;
    finish(attempt, {});
    return true;
  }
  const bool lags =
      answer.refusal == Refusal::behind || (answer.refusal == Refusal::stale && answer.reason != kImporting);
  const bool is_elsewhere = lags && is_not_live(answer.reason);
  if (is_elsewhere) cluster_.roster().pass_over(attempt.connection->cluster_id());
  // Finding out which site is live costs no try, and what the live one says matters more.
  if (!is_elsewhere || course.answer) course.spend(attempt);
  if (!is_elsewhere || !course.answer) {
    course.answer = answer;
    course.reason = answer.reason;
  }
  finish(attempt, lags ? kShunAfterRefusal : Duration{});
  return lags;
}

// Old addresses must not keep a read from the present ones, so after the first, a quick loss costs no try.
void Replicas::take_loss(Try& attempt, bool was_quick, const Scratch& scratch, Course& course) {
  if (!was_quick || course.spent == 0) course.spend(attempt);
  if (const std::lock_guard lock(mutex_); !attempt.node->lacks(scratch.pattern, attempt.began))
    course.lost.push_back(attempt.node);
  attempt.connection.reset();
  finish(attempt, kSilencesShunnedAfterLoss * options_.silence);
}

void Replicas::copy_roster() {
  const std::uint64_t version = cluster_.roster().version();
  if (std::exchange(version_, version) == version) return;
  for (std::size_t index = 0; const Roster::Node& known : cluster_.roster().nodes()) {
    if (index == nodes_.size()) nodes_.push_back({known.server});
    Node& node = nodes_[index++];
    node.is_ours = known.is_ours();
    node.is_voter = known.is_voter;
    node.cluster = known.cluster;
    node.passed_over = known.is_avoided ? known.passed_over : 0;
  }
}

// The first node that is not shunned, or else the one whose shunning ends first. A site that was not live
// comes after the other, but before the nodes that are lost.
//
// A read's last try goes to a voter, or a long list of replicas that all refuse would keep it from them. Then
// the other site gets one more, since it may have been promoted. These two go round the nodes from read to
// read, however rare reads are.
std::optional<Replicas::Try> Replicas::choose(Scratch& scratch, const Course& course) {
  std::vector<const Node*>& tried = scratch.tried;
  const bool has_two_sites = cluster_.roster().has_two_sites();
  const bool is_extra = course.spent >= course.tries;
  if (course.spent > course.tries || (is_extra && !has_two_sites)) return std::nullopt;
  const std::string own_site = is_extra ? cluster_.roster().cluster() : "";
  const bool is_last = is_extra || course.spent + 1 == course.tries;
  const bool goes_round = is_last && course.spent > 0;
  const bool wants_voter = goes_round && !is_extra && !course.has_tried_voter;

  const std::lock_guard lock(mutex_);
  copy_roster();
  const Instant now = Clock::now();
  const auto rank = [&](const Node& node) {
    return std::tuple(has_two_sites && now < node.lost_until, is_extra ? 0 : node.passed_over,
                      node.lacks(scratch.pattern, now), wants_voter && !node.is_voter,
                      goes_round ? node.shunned_until : std::max(node.shunned_until, now));
  };
  const auto may_be_promoted = [&](const Node& node) {
    const bool is_here = own_site.empty() ? std::ranges::count(tried, node.cluster, &Node::cluster) > 0
                                          : node.cluster == own_site;
    return now >= node.shunned_until && (node.cluster.empty() || !is_here);
  };
  Node* best = nullptr;
  std::size_t untried = 0;
  for (Node& node : nodes_) {
    if (!node.is_ours || std::ranges::count(tried, &node) > 0 || (is_extra && !may_be_promoted(node)))
      continue;
    ++untried;
    if (!best || rank(node) < rank(*best)) best = &node;
  }
  if (!best) return std::nullopt;
  tried.push_back(best);
  Try attempt{.node = best, .is_last = is_last || untried == 1, .is_voter = best->is_voter, .began = now};
  if (!best->idle.empty()) {
    attempt.connection = std::move(best->idle.back());
    best->idle.pop_back();
  }
  return attempt;
}

Reading Replicas::ask(Try& attempt, Duration timeout, Scratch& scratch, std::string& reason) {
  auto& connection = attempt.connection;
  if (connection) {
    try {
      Reading reading = exchange(attempt, timeout, scratch, reason);
      if (reading || !(is_not_live(reading.reason) || !connection->site().is_open) ||
          !cluster_.has_choice(connection->server()))
        return reading;
      connection.reset();  // Its name may lead to the other site too.
    } catch (const ConnectionLost&) {
      // Unless it was silent, it ended while it lay idle, and its node may have started again since.
      if (Clock::now() - attempt.began >= timeout) throw;
      connection.reset();
    }
  }
  connection = std::make_unique<Connection>(cluster_.connect(attempt.node->server, timeout));
  if (options_.patience) connection->call({"PATIENCE", std::to_string(options_.patience->count())});
  return exchange(attempt, timeout, scratch, reason);
}

// A refusal's reason may lie in `reason`.
Reading Replicas::exchange(Try& attempt, Duration timeout, Scratch& scratch, std::string& reason) {
  Connection& connection = *attempt.connection;
  connection.set_timeout(timeout + options_.patience.value_or(0us));
  Checkup checkup;
  checkup.queue_if_due(connection, 0, attempt.began);
  for (std::size_t at = 0; at < scratch.starts.size(); ++at) {
    const std::size_t end = at + 1 < scratch.starts.size() ? scratch.starts[at + 1] : scratch.command.size();
    connection.queue_encoded(std::string_view(scratch.command).substr(0, end).substr(scratch.starts[at]));
  }
  checkup.await(cluster_, connection);
  cluster_.find_voters(connection, attempt.began, options_.read_timeout);
  Reading reading = to_reading(connection.receive(), scratch, reason);
  const bool is_result = reading || reading.refusal == Refusal::discarded;
  scratch.refused = scratch.numbers.front();
  for (const SequenceNumber number : std::span(scratch.numbers).subspan(1)) {
    const Reply& check = connection.receive();
    if (!check.is_error() && check.type != Reply::Type::array) malformed();
    if (!reading || !check.is_error()) continue;
    reading = to_refusal(check, reason);
    scratch.refused = number;
  }
  if (is_result &&
      (!cluster_.roster().is_bound_to(connection.cluster_id()) || connection.site().book.empty())) {
    connection.info();  // A node that was still joining may have had no id, or another.
    cluster_.on_info(connection);
  }
  if (is_result) cluster_.bind(connection);
  reading.sequence.book = cluster_.roster().book_id();
  return reading;
}

void Replicas::finish(Try& attempt, Duration shun) {
  const std::lock_guard lock(mutex_);
  Node& node = *attempt.node;
  node.shunned_until = shun > Duration{} ? Clock::now() + shun : Instant{};
  node.lost_until = attempt.connection ? Instant{} : node.shunned_until;
  // If one connection is lost, the others to that node are probably dead too.
  attempt.connection ? node.idle.push_back(std::move(attempt.connection)) : node.idle.clear();
}

}  // namespace tidecast::client
