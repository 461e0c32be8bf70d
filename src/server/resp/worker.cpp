#include "resp/worker.hpp"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "base/start_thread.hpp"

namespace tidecast::resp {
namespace {

constexpr Duration kStayAwake = 5ms;
constexpr Duration kRetry = 20us;
constexpr std::size_t kRetriesPerTurn = 32;  // So that thousands of parked reads do not lengthen every turn.
// A turn takes in at most half as many batches from bulk writers as it hands answers out, so those do not
// pile up before a lone write's. A connection that submits nothing counts as one small batch.
constexpr std::size_t kLeastWeight = WriteBatch::kBatchBytes / 2, kBulkPerTurn = 16 * kLeastWeight;
constexpr Duration kLater = 10ms;
constexpr std::size_t kLaterPerTurn = 256;
constexpr Duration kHousekeeping = 500ms;
constexpr Duration kLongestWithoutMemory = 2s;
// Room that an eviction makes counts only if it outlasts the hoarders who were waiting for it.
constexpr Duration kRefill = 100ms;
// After an eviction the line may be full of more hoarders, and only a grant shows which they are.
constexpr Duration kHoardersSilence = 40ms;
constexpr Duration kLongestGoodbye = 200ms;

std::span<const int> cores_of(const config::Config& config, std::size_t index) {
  const std::span<const int> cores = config.clients.cores;
  return cores.empty() ? config.background_cores : cores.subspan(index % cores.size(), 1);
}

}  // namespace

Worker::Worker(Services& services, std::size_t index)
    : context_(services, index),
      duty_(services.backend.duties.clients.emplace_back()),
      epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  epoll_event bell{.events = EPOLLIN, .data = {.ptr = nullptr}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, context_.bell.fd(), &bell) != 0) fail_errno("cannot use epoll");
  context_.on_match = [this](Connection& connection) {
    if (connection.list != &for_match_) return;
    move(connection, for_changes_);
    has_match_ = true;
  };
  thread_ = start_thread("clients", cores_of(services.config, index),
                         [this](const std::stop_token& stop) { run(stop); });
}

Worker::~Worker() { request_stop(); }

void Worker::request_stop() {
  thread_.request_stop();
  context_.bell.ring();
}

bool Worker::adopt(Arrival& arrival) {
  auto moved = std::make_unique<Arrival>(std::move(arrival));
  if (!arrivals_.try_push(moved.get())) {
    arrival = std::move(*moved);
    return false;
  }
  std::ignore = moved.release();
  context_.bell.ring();
  return true;
}

void Worker::run(const std::stop_token& stop) {
  block_broken_pipe_signal();
  while (!stop.stop_requested()) {
    rest(stop);
    turn();
  }
  wind_down();
}

// Collects socket events, sleeping for them if there is nothing else to do.
void Worker::rest(const std::stop_token& stop) {
  const Idle idle = context_.services.config.idle;
  const bool busy = !ready_.empty() || !ready_in_bulk_.empty() || context_.submitter.has_answers() ||
                    context_.grants.has_room_for_next() || is_serving_consumers() ||
                    (!for_channel_.empty() && context_.has_room_to_write());
  if (busy || (idle != Idle::sleep && context_.now - last_traffic_ < kStayAwake)) {
    if (!busy) sched_yield();  // Even with idle = spin: client threads may share a core.
    return poll({});
  }
  context_.bell.arm();
  const bool called = context_.submitter.has_answers() || arrivals_.front() || context_.background_news ||
                      stop.stop_requested();
  Duration longest = for_later_.empty() && !context_.grants.is_full() ? kHousekeeping : kLater;
  if (has_consumers()) longest = rounds_.nap(context_.now);
  poll(called ? Duration{} : (for_progress_.empty() ? longest : kRetry));
  context_.bell.disarm();
}

void Worker::poll(Duration most) {
  std::array<epoll_event, 256> events;
  const timespec limit = to_timespec(most);
  awake_since_ = Clock::now();
  const int count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &limit, nullptr);
  if (count < 0 && errno != EINTR) fail_errno("cannot wait for clients");
  if (most > Duration{}) awake_since_ = Clock::now();
  for (int i = 0; i < count; ++i) {
    auto* connection = static_cast<Connection*>(events[i].data.ptr);
    if (!connection) continue;
    connection->on_events(events[i].events);
    make_ready(*connection);
  }
}

void Worker::turn() {
  // A thread that did not run gave nobody a chance to free memory.
  if (const Instant before = std::exchange(context_.now, Clock::now()); context_.now - before > kHousekeeping)
    last_had_memory_ = last_had_plenty_ = context_.now;
  if (context_.services.credentials.renew(context_.credentials)) close_removed_users();
  take_arrivals();
  context_.submitter.collect([&](Connection& connection, const WriteBatch& batch) {
    connection.deliver(batch);
    last_answer_ = context_.now;
    make_ready(connection);
  });
  context_.has_worked = !ready_.empty() || !ready_in_bulk_.empty();

  share_memory();
  while (!for_channel_.empty() && context_.has_room_to_write()) advance(for_channel_.front());
  if (!for_later_.empty() && context_.now >= last_later_ + kLater) {
    last_later_ = context_.now;
    advance_some(for_later_, kLaterPerTurn);
  }
  if (context_.background_news && context_.background_news.exchange(false)) advance_some(for_background_);
  retry_some();
  serve_ready();
  if (has_consumers() || is_serving_consumers()) serve_consumers();

  context_.publish_counts();
  if (context_.has_worked) {
    last_traffic_ = context_.now;
    duty_.add(Clock::now() - awake_since_);
  }
  if (context_.now - last_housekeeping_ >= kHousekeeping) keep_house();
}

// Before anything else in a turn, so that those who waited for room get it before newcomers.
void Worker::share_memory() {
  Grants& grants = context_.grants;
  const bool has_room = grants.has_progressed() || !grants.is_full() || grants.waits_for_others();
  // Clients are not to blame for what a stalled node keeps them from freeing.
  if (context_.submitter.idle()) last_answer_ = context_.now;
  const bool is_stalled = context_.now - last_answer_ > kHousekeeping;
  if (is_stalled || (has_room && context_.now > last_eviction_ + kRefill)) last_had_memory_ = context_.now;
  if (is_stalled || !grants.is_full() || grants.waits_for_others()) last_had_plenty_ = context_.now;
  const bool seeks_more = last_eviction_ > last_had_memory_ || grants.has_suspects();
  if (seeks_more && context_.now >= last_search_ + kLater) {
    last_search_ = context_.now;
    evict(select([](Connection& each) { return each.sits_on_grant(kHoardersSilence); }));
  }
  for (std::size_t left = grants.waiting(); grants.has_room_for_next() && left > 0; --left)
    advance(grants.grant_next());
}

bool Worker::is_serving_consumers() const {
  return rounds_.is_under_way() || quiet_rounds_.is_under_way() ||
         (!for_match_.empty() && context_.desk.sorter.lags());
}

void Worker::serve_consumers() {
  const Instant now = Clock::now();
  const bool may_begin = rounds_.may_begin(now);
  const bool has_log_grown = may_begin && context_.desk.tail.take_news();
  if (!for_match_.empty()) context_.desk.sorter.catch_up();
  if (may_begin) rounds_.offer(now, for_changes_.size(), std::exchange(has_match_, false) || has_log_grown);
  go_round(rounds_, for_changes_);
  if (quiet_rounds_.may_begin(now)) quiet_rounds_.offer(now, for_match_.size(), false);
  go_round(quiet_rounds_, for_match_);
}

void Worker::go_round(Rounds& rounds, Connections& connections) {
  if (!rounds.is_under_way()) return;
  const Instant began = Clock::now();
  Instant now = began;
  for (; now - began < Rounds::kSlice && rounds.take(!connections.empty()); now = Clock::now())
    advance(connections.front());
  if (now > began) rounds.on_slice(began, now);
}

void Worker::take_arrivals() {
  while (arrivals_.front()) {
    const std::unique_ptr<Arrival> arrival(*arrivals_.front());
    arrivals_.pop();
    Connection& connection = ready_.emplace_back(context_, std::move(*arrival));
    connection.list = &ready_;
    connection.place = std::prev(ready_.end());
    if (!connection.watch(epoll_.get())) connection.abort();
  }
}

void Worker::move(Connection& connection, Connections& to) {
  to.splice(to.end(), *connection.list, connection.place);
  connection.list = &to;
}

// A bulk writer keeps its place in the line, however many answers it gets meanwhile.
void Worker::make_ready(Connection& connection) {
  Connections& line = connection.writes_in_bulk() ? ready_in_bulk_ : ready_;
  if (connection.list != &ready_in_bulk_ || &line == &ready_) move(connection, line);
}

void Worker::serve_ready() {
  const std::size_t served = ready_.size();
  advance_some(ready_);
  // The others' work adds to the bulk writers' share, or a crowd of readers would leave them none.
  std::uint64_t end = submitted_ + kBulkPerTurn;
  if (!context_.submitter.has_answers()) end += served * kLeastWeight + ready_.size() * kBulkPerTurn;
  for (std::size_t left = ready_in_bulk_.size(); left > 0 && submitted_ < end; --left) {
    const std::uint64_t before = submitted_;
    advance(ready_in_bulk_.front());
    submitted_ = std::max(submitted_, before + kLeastWeight);
  }
}

void Worker::advance(Connection& connection) {
  const Wait wait = connection.advance();
  submitted_ += connection.last_submitted();
  switch (wait) {
    case Wait::nothing:
    case Wait::turn: return move(connection, connection.writes_in_bulk() ? ready_in_bulk_ : ready_);
    case Wait::input:
    case Wait::output:
    case Wait::memory:
    case Wait::answers: return move(connection, for_event_);
    case Wait::progress: return move(connection, for_progress_);
    case Wait::later: return move(connection, for_later_);
    case Wait::channel: return move(connection, for_channel_);
    case Wait::background: return move(connection, for_background_);
    case Wait::changes: return move(connection, for_changes_);
    case Wait::match: return move(connection, for_match_);
    case Wait::removal: connection.list->erase(connection.place);
  }
}

// One turn each: a connection that stays in the list goes to its back.
void Worker::advance_some(Connections& connections, std::size_t most) {
  for (std::size_t left = std::min(connections.size(), most); left > 0; --left) advance(connections.front());
}

// Tries may be in vain again and again, so together they get no more than one connection's turn.
void Worker::retry_some() {
  const std::uint64_t end = context_.work() + Context::kWorkPerTurn;
  const std::uint64_t most_submitted = submitted_ + kBulkPerTurn;
  for (std::size_t left = std::min(for_progress_.size(), kRetriesPerTurn);
       left > 0 && context_.work() < end && submitted_ < most_submitted; --left)
    advance(for_progress_.front());
}

std::vector<Connection*> Worker::select(const std::function<bool(Connection&)>& wanted) {
  std::vector<Connection*> found;
  for (Connections* list : {&ready_, &ready_in_bulk_, &for_event_, &for_progress_, &for_later_, &for_channel_,
                            &for_background_, &for_changes_, &for_match_}) {
    for (Connection& connection : *list) {
      if (wanted(connection)) found.push_back(&connection);
    }
  }
  return found;
}

void Worker::close_removed_users() {
  for (Connection* connection : select(&Connection::has_lost_its_role)) {
    connection->abort();
    move(*connection, ready_);
  }
}

void Worker::keep_house() {
  last_housekeeping_ = context_.now;
  for (Connection* connection : select(&Connection::overdue)) {
    connection->abort();
    move(*connection, ready_);
  }
  context_.services.audit.catch_up();
  for (Connection& connection : for_event_) connection.look_for_progress();
  context_.desk.tail.tidy();
  context_.desk.sorter.tidy();
  context_.desk.convoy.tidy();
  evict_hoarders();
}

// Memory that stays full is held by clients that neither finish their requests nor read their replies. While
// some requests still get through, only those count who have stalled all that time. Reads that wait for their
// numbers come last.
void Worker::evict_hoarders() {
  const bool is_stuck = context_.now - last_had_memory_ > kLongestWithoutMemory;
  // The extra round lets stuck memory show first, or a small client could be closed in place of a large one.
  if (!is_stuck && context_.now - last_had_plenty_ <= kLongestWithoutMemory + kHousekeeping) return;
  auto hoarders = select([&](Connection& each) {
    return each.memory_held() > 0 &&
           (is_stuck ? !each.waits_for_node() : each.has_stalled(kLongestWithoutMemory));
  });
  auto readers = select([&](Connection& each) {
    return each.memory_held() > 0 && each.waits_for_node() && each.has_patient_read(kHoardersSilence);
  });
  if (!hoarders.empty() || !readers.empty()) {
    context_.grants.suspect_line();
  } else if (is_stuck) {
    context_.grants.on_stalemate();
  }
  evict(std::move(hoarders));
  evict(std::move(readers));
}

void Worker::evict(std::vector<Connection*> hoarders) {
  std::ranges::sort(hoarders, std::greater{}, &Connection::memory_held);
  std::size_t evicted = 0, closed = 0;
  // Counted down, since a large read frees its memory only once its thread has ended.
  for (std::size_t left = context_.grants.committed();
       evicted < hoarders.size() && left > context_.memory.budget() / 2; ++evicted) {
    left -= hoarders[evicted]->memory_held();
    closed += hoarders[evicted]->evict() ? 1 : 0;
    move(*hoarders[evicted], ready_);
  }
  if (evicted == 0) return;
  last_eviction_ = context_.now;
  context_.services.backend.client_counters.connections_evicted += closed;
  if (closed > 0) spdlog::warn("clients.buffer_memory ran out: closed the {} largest connections", closed);
  if (closed < evicted)
    spdlog::warn("clients.buffer_memory ran out: refused {} waiting reads", evicted - closed);
}

void Worker::wind_down() {
  const Instant deadline = Clock::now() + kLongestGoodbye;
  take_arrivals();
  for (Connection* connection : select([](Connection&) { return true; })) {
    connection->wind_down();
    move(*connection, ready_);
  }
  do {
    turn();
    poll(100us);
  } while (context_.now < deadline &&
           (!context_.submitter.idle() || !select(&Connection::has_unsent_replies).empty()));
}

}  // namespace tidecast::resp
