#include "torture/writer.hpp"

#include <algorithm>
#include <thread>

#include "torture/wire.hpp"
#include "torture/workload.hpp"

namespace tidecast::torture {
namespace {

// A batch goes out with at most as many in flight, and the two must fit in the 8,192 that ONCE remembers.
constexpr std::size_t kLargestBatch = 4000;
constexpr std::size_t kUsualBatch = 96;
constexpr std::size_t kMostRepeats = 4;
constexpr std::size_t kTicketsAtOnce = 1000;

}  // namespace

Writer::Writer(Run& run, Style style, std::uint32_t client, std::uint64_t seed, double writes_per_second)
    : run_(run),
      lane_(run.history.new_lane()),
      style_(style),
      client_(client),
      name_(run.client_name(client)),
      random_(seed),
      interval_(static_cast<std::int64_t>(1e9 / writes_per_second)) {}

void Writer::work(const std::stop_token& stop) {
  for (Instant deadline = Instant::max(); !finished_ && !run_.failed;) {
    if (stop.stop_requested()) deadline = std::min(deadline, Clock::now() + run_.options.recovery);
    if (Clock::now() > deadline) return lane_.add(complaint(Promise::recovers, "no primary answers writes"));
    try {
      if (auto connection = find_primary()) converse(*connection, stop);
    } catch (const ConnectionLost&) {  // NOLINT(bugprone-empty-catch): the next connection takes over.
    }
    if (style_ == Style::sessions) end_session();
    std::this_thread::sleep_for(2ms);
  }
}

std::optional<Connection> Writer::find_primary() {
  node_ = random_.chance(0.7) ? run_.primary.load() : random_.below(run_.options.servers.size());
  Connection connection = run_.connect(node_);
  if (connection.info()["role"] != "primary") return std::nullopt;
  // Some clients soon look for another primary, and some wait for a paused one to wake.
  connection.set_timeout(run_.options.timeout * (random_.chance(0.7) ? 3 : 20));
  return connection;
}

void Writer::converse(Connection& connection, const std::stop_token& stop) {
  if (style_ == Style::sessions) client_ = session_head(run_.sessions++);
  if (style_ == Style::sessions) stock_tickets(connection);
  if (style_ == Style::once && claim_ == 0) claim_name(connection);
  if (unanswered_.empty() || !unanswered_.front().is_repeat)
    for (; !answered_.empty(); answered_.pop_back()) unanswered_.push_front(std::move(answered_.back()));
  for (Request& request : unanswered_) send(connection, request);

  const auto most_batch = std::clamp<std::size_t>(10ms / interval_, kUsualBatch, kLargestBatch);
  for (Instant due = Clock::now(); !run_.failed;) {
    const bool stopping = stop.stop_requested();
    const std::size_t left_in_flight =
        stopping || run_.quiet || random_.chance(0.3) ? 0 : random_.below(most_batch);
    while (unanswered_.size() > left_in_flight) {
      Reply reply = receive(connection, unanswered_.front());
      if (severs(reply)) return hear_out(connection, std::move(reply));
      conclude(reply);
    }
    settle();
    if (stopping) {
      if (style_ == Style::once) check_last_once(connection);
      finished_ = true;
      return;
    }

    if (run_.quiet) {
      std::this_thread::sleep_for(5ms);
      continue;
    }

    std::this_thread::sleep_for(due - Clock::now());
    const std::size_t batch = 1 + random_.below(random_.chance(0.003) ? kLargestBatch
                                                : random_.chance(0.5) ? 4
                                                                      : most_batch);
    due = std::max(due, Clock::now() - 20ms) + interval_ * batch;
    for (std::size_t i = 0; i < batch; ++i) {
      draw_request();
      send(connection, unanswered_.back());
    }
    connection.flush();
    if (random_.chance(0.0005)) return;  // Hangs up on a healthy primary, with writes in flight.
  }
}

// Nobody else has this name, so any holder is a try whose reply was lost. To the replay it is an empty write.
void Writer::claim_name(Connection& connection) {
  if (!claim_sent_) claim_sent_ = lane_.open();
  const Reply reply = connection.call({"CLAIM", name_, "0"});
  if (severs(reply)) throw ConnectionLost(reply.describe());
  claim_ = holder_in(reply);
  if (claim_ == 0) return lane_.add(complaint(Promise::fenced, "a first claim got " + reply.describe()));
  Operation claim{{.kind = Kind::acknowledged, .client = client_, .sent = *claim_sent_}};
  claim.sequence = claim_;
  claim.done = Clock::now();
  lane_.add(std::move(claim));
}

// Enough for all that can be in flight, since more come only behind those writes' replies.
void Writer::stock_tickets(Connection& connection) {
  tickets_.clear();
  constexpr std::size_t kCalls = 2 * kLargestBatch / kTicketsAtOnce + 1;
  for (std::size_t call = 0; call < kCalls; ++call)
    connection.queue({"TICKET", std::to_string(kTicketsAtOnce)});
  for (std::size_t call = 0; call < kCalls; ++call) keep_tickets(connection.receive());
  if (spent_ticket_.empty()) return;
  const Reply copy = connection.call({"WRITE", "TICKET", spent_ticket_, "REMOVE", run_.name});
  if (copy.is_error("UNKNOWN")) return;
  lane_.add(
      complaint(Promise::once, fmt::format("node {} answered {} to a used ticket", node_, copy.describe())));
}

void Writer::keep_tickets(const Reply& reply) {
  if (reply.items.size() != kTicketsAtOnce) throw ConnectionLost("TICKET got " + reply.describe());
  for (const Reply& ticket : reply.items) tickets_.push_back(ticket.text.value_or(""));
}

void Writer::draw_request() {
  Request& request = unanswered_.emplace_back();
  request.write.client = client_;
  request.write.request = ++last_request_;
  request.write.clauses = style_ == Style::once ? draw_write(random_, last_sequence_, run_.order_fields)
                                                : draw_session_write(random_, client_, last_request_);
  request.as_multi = request.write.clauses.size() > 1 && random_.chance(0.05);
}

void Writer::send(Connection& connection, Request& request) {
  Operation& write = request.write;
  // So a write that was refused as NOTPRIMARY, but applied, shows as one that took effect before it was sent.
  if (request.live_tries++ == 0) write.sent = lane_.open();
  if (!request.is_repeat) write.node = node_;
  Command command{"WRITE"};
  if (style_ == Style::once) {
    command.insert(command.end(), {"ONCE", name_, std::to_string(write.request), "CLAIM", run_.word(claim_)});
  } else {
    require(!tickets_.empty(), "the tickets outlast the writes in flight");
    request.ticket = std::move(tickets_.front());
    tickets_.pop_front();
    command.insert(command.end(), {"TICKET", request.ticket});
    request.follows_tickets = tickets_.size() % kTicketsAtOnce == 0;
    if (request.follows_tickets) connection.queue({"TICKET", std::to_string(kTicketsAtOnce)});
  }
  if (request.as_multi) {
    connection.queue({"MULTI"});
    command.insert(command.begin() + 1, "INMULTI");
  }
  for (const Clause& clause : write.clauses) {
    if (request.as_multi && &clause == &write.clauses.back())
      connection.queue(std::exchange(command, {"WRITE"}));
    append_clause(command, run_, clause);
  }
  connection.queue(command);
  if (request.as_multi) connection.queue({"EXEC"});
}

Reply Writer::receive(Connection& connection, const Request& request) {
  if (request.follows_tickets) keep_tickets(connection.receive());
  if (!request.as_multi) return connection.receive();
  for (int before_exec = 0; before_exec < 3; ++before_exec) connection.receive();
  Reply reply = connection.receive();
  return reply.items.empty() ? reply : reply.items.back();
}

void Writer::conclude(const Reply& reply) {
  Request request = std::move(unanswered_.front());
  unanswered_.pop_front();
  Operation& write = request.write;
  Operation outcome = write;
  if (!take_outcome(reply, style_ == Style::once, outcome))
    return complain(reply.is_error("OUTOFORDER") ? Promise::once : Promise::protocol, request, reply);

  if (request.is_repeat) {
    if (!same_outcome(outcome, write)) complain(Promise::once, request, reply);
    return;
  }
  write = std::move(outcome);
  if (write.kind == Kind::acknowledged) {
    run_.acknowledged = last_sequence_ = write.sequence;
    run_.acknowledged_was_sent = write.sent;
    if (std::ranges::any_of(write.clauses, is_order, &Clause::key)) ++run_.tally.order_writes;
  } else if (is_order(write.clauses[write.detail].key)) {
    ++run_.tally.order_refusals;
  }
  lane_.add(write);
  spent_ticket_ = request.ticket;
  if (style_ != Style::once) return;
  request.is_repeat = true;
  answered_.push_back(std::move(request));
  if (answered_.size() > kMostRepeats) answered_.pop_front();
}

void Writer::hear_out(Connection& connection, Reply reply) {
  for (Request& request : unanswered_) {
    if (&request != &unanswered_.front()) reply = receive(connection, request);
    if (!severs(reply)) return complain(Promise::protocol, request, reply);
    if (reply.is_error("NOTPRIMARY")) --request.live_tries;
    ++(reply.is_error("NOTPRIMARY") ? run_.tally.told_not_primary : run_.tally.told_unknown);
  }
}

void Writer::end_session() {
  for (Request& request : std::exchange(unanswered_, {})) {
    if (request.live_tries == 0) continue;  // Refused, so the replay must do without it.
    request.write.kind = Kind::unknown;
    request.write.done = Clock::now();
    lane_.add(std::move(request.write));
  }
  lane_.settle();
}

void Writer::check_last_once(Connection& connection) {
  const Reply reply = connection.call({"LASTONCE", name_});
  if (reply.type != ':') throw ConnectionLost(reply.describe());
  if (std::cmp_not_equal(reply.number, last_request_))
    lane_.add(complaint(Promise::once, fmt::format("LASTONCE is {} after request {} of client {}",
                                                   reply.number, last_request_, client_)));
}

void Writer::settle() {
  Instant oldest = Instant::max();
  for (const Request& request : unanswered_)
    if (!request.is_repeat) oldest = std::min(oldest, request.write.sent);
  lane_.settle(oldest);
}

void Writer::complain(Promise promise, const Request& request, const Reply& reply) {
  Operation write = request.write;
  if (!request.is_repeat) write.kind = Kind::unknown;
  lane_.add(complaint(promise, fmt::format("node {} answered {} to try {} of {}", node_, reply.describe(),
                                           request.live_tries, describe(write))));
}

}  // namespace tidecast::torture
