#include "resp/worker.hpp"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <csignal>

#include "base/start_thread.hpp"

namespace tidecast::resp {
namespace {

constexpr Duration kStayAwake = 5ms;
constexpr Duration kRetry = 20us;
constexpr std::size_t kRetriesPerTurn = 32;  // So that thousands of parked reads do not lengthen every turn.
constexpr Duration kHousekeeping = 500ms;
constexpr Duration kLongestWithoutMemory = 2s;
// Room that an eviction makes counts only if it outlasts the hoarders who were waiting for it.
constexpr Duration kRefill = 100ms;
constexpr Duration kLongestGoodbye = 200ms;

std::span<const int> cores_of(const config::Config& config, std::size_t index) {
  const std::span<const int> cores = config.clients.cores;
  return cores.empty() ? config.background_cores : cores.subspan(index % cores.size(), 1);
}

// OpenSSL writes without MSG_NOSIGNAL.
void block_broken_pipe_signal() {
  sigset_t broken_pipe;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
}

}  // namespace

Worker::Worker(Services& services, std::size_t index)
    : context_(services, index),
      duty_(services.backend.duties.clients.emplace_back()),
      epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  epoll_event bell{.events = EPOLLIN, .data = {.ptr = nullptr}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, context_.bell.fd(), &bell) != 0) fail_errno("cannot use epoll");
  thread_ = start_thread("clients", cores_of(services.config, index),
                         [this](const std::stop_token& stop) { run(stop); });
}

Worker::~Worker() { request_stop(); }

void Worker::request_stop() {
  thread_.request_stop();
  context_.bell.ring();
}

bool Worker::adopt(Fd& fd, Role role) {
  if (!arrivals_.try_push({fd.get(), role})) return false;
  fd.release();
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
  const bool busy = !ready_.empty() || context_.submitter.has_answers() ||
                    (!for_memory_.empty() && !context_.memory.exhausted());
  if (busy || (idle != Idle::sleep && context_.now - last_traffic_ < kStayAwake)) {
    if (!busy) sched_yield();  // Even with idle = spin: client threads may share a core.
    return poll({});
  }
  context_.bell.arm();
  const bool called = context_.submitter.has_answers() || arrivals_.front() || context_.background_news ||
                      stop.stop_requested();
  poll(called ? Duration{} : (for_progress_.empty() ? kHousekeeping : kRetry));
  context_.bell.disarm();
}

void Worker::poll(Duration most) {
  std::array<epoll_event, 256> events;
  const timespec limit = to_timespec(most);
  const int count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &limit, nullptr);
  if (count < 0 && errno != EINTR) fail_errno("cannot wait for clients");
  for (int i = 0; i < count; ++i) {
    auto* connection = static_cast<Connection*>(events[i].data.ptr);
    if (!connection) continue;
    connection->on_events(events[i].events);
    move(*connection, ready_);
  }
}

void Worker::turn() {
  context_.now = Clock::now();
  if (context_.services.credentials.renew(context_.credentials)) close_removed_users();
  take_arrivals();
  context_.submitter.collect([&](Connection& connection, const WriteBatch& batch) {
    connection.deliver(batch);
    last_answer_ = context_.now;
    move(connection, ready_);
  });
  const bool has_work = !ready_.empty();
  if (has_work) last_traffic_ = context_.now;

  // Noted first, because those who waited for room get it before newcomers, and may take it all.
  if (!context_.memory.exhausted() && context_.now > last_eviction_ + kRefill)
    last_had_memory_ = context_.now;
  while (!for_channel_.empty() && context_.submitter.has_room()) advance(for_channel_.front());
  while (!for_memory_.empty() && !context_.memory.exhausted()) advance(for_memory_.front());
  if (context_.background_news && context_.background_news.exchange(false)) advance_some(for_background_);
  advance_some(for_progress_, kRetriesPerTurn);
  advance_some(ready_);

  context_.publish_counts();
  if (has_work) duty_.add(Clock::now() - context_.now);
  if (context_.now - last_housekeeping_ >= kHousekeeping) keep_house();
}

void Worker::take_arrivals() {
  while (const Arrival* arrival = arrivals_.front()) {
    const auto [fd, role] = *arrival;
    arrivals_.pop();
    Connection& connection = ready_.emplace_back(context_, Fd(fd), role);
    connection.list = &ready_;
    connection.place = std::prev(ready_.end());
    epoll_event wanted{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = &connection}};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &wanted) != 0) connection.abort();
  }
}

void Worker::move(Connection& connection, Connections& to) {
  to.splice(to.end(), *connection.list, connection.place);
  connection.list = &to;
}

void Worker::advance(Connection& connection) {
  switch (connection.advance()) {
    case Wait::nothing:
    case Wait::turn: return move(connection, ready_);
    case Wait::input:
    case Wait::output:
    case Wait::answers: return move(connection, for_event_);
    case Wait::progress: return move(connection, for_progress_);
    case Wait::memory: return move(connection, for_memory_);
    case Wait::channel: return move(connection, for_channel_);
    case Wait::background: return move(connection, for_background_);
    case Wait::removal: connection.list->erase(connection.place);
  }
}

// One turn each: a connection that stays in the list goes to its back.
void Worker::advance_some(Connections& connections, std::size_t most) {
  for (std::size_t left = std::min(connections.size(), most); left > 0; --left) advance(connections.front());
}

std::vector<Connection*> Worker::select(const std::function<bool(Connection&)>& wanted) {
  std::vector<Connection*> found;
  for (Connections* list :
       {&ready_, &for_event_, &for_progress_, &for_memory_, &for_channel_, &for_background_}) {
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
  // Clients are not to blame for what a stalled node keeps them from freeing.
  if (!context_.submitter.idle() && context_.now - last_answer_ > kHousekeeping)
    last_had_memory_ = context_.now;
  if (context_.now - last_had_memory_ > kLongestWithoutMemory) evict_hoarders();
}

// Memory that stays exhausted is held by clients that neither finish their requests nor read their replies.
void Worker::evict_hoarders() {
  last_eviction_ = context_.now;
  auto hoarders = select([](Connection& each) { return each.memory_held() > 4 * Memory::kAllowance; });
  std::ranges::sort(hoarders, std::greater{}, &Connection::memory_held);
  std::size_t evicted = 0;
  for (; evicted < hoarders.size() && context_.memory.crowded(); ++evicted) {
    hoarders[evicted]->abort();
    move(*hoarders[evicted], ready_);
  }
  context_.services.backend.client_counters.connections_evicted += evicted;
  if (evicted > 0) spdlog::warn("clients.buffer_memory ran out: closed the {} largest connections", evicted);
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
