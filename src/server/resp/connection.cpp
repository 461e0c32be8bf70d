#include "resp/connection.hpp"

namespace tidecast::resp {
namespace {

constexpr std::size_t kReadBytes = 64 * 1024;
constexpr std::size_t kReplyBytesPerTurn = 64 * 1024;
constexpr std::size_t kMaxBytesBeforeLogin = Memory::kAllowance;
constexpr Duration kLoginTime = 10s;
constexpr Duration kLingerTime = 1s;

}  // namespace

Connection::Connection(Context& context, Fd fd, Role role)
    : context_(context),
      socket_(std::move(fd), context.credentials->tls ? &*context.credentials->tls : nullptr),
      input_(context.memory),
      phase_began_(context.now),
      session_(context, *this, role, socket_.peer()) {}

Connection::~Connection() { --context_.services.backend.client_counters.connections; }

void Connection::deliver(const WriteBatch& batch) {
  session_.replies().deliver(batch);
  // A stock client's pool keeps a connection until it closes, and this one can never write again.
  if (batch.only_severed) wind_down();
}

Wait Connection::advance() {
  Wait wait = Wait::nothing;
  if (phase_ == Phase::open && !socket_.broken()) wait = serve();
  context_.submitter.flush();
  if (!socket_.broken() && send() && wait == Wait::output) wait = Wait::turn;
  if (phase_ != Phase::open || socket_.broken()) wait = leave();
  // A large request keeps its room, so that once begun it can always be finished.
  if (needed_ <= Memory::kAllowance) input_.trim();
  session_.replies().trim();
  return wait;
}

Wait Connection::serve() {
  Wait wait = session_.attend_background(socket_.hung_up());
  if (wait == Wait::nothing) wait = run_requests();
  if (wait == Wait::input && socket_.readable()) {
    wait = receive();
    if (wait == Wait::nothing) wait = run_requests();
  }
  if (session_.quitting() || (wait == Wait::input && socket_.at_end())) wind_down();
  return wait == Wait::input && socket_.readable() ? Wait::turn : wait;
}

std::size_t Connection::share() const {
  return session_.authenticated() ? context_.memory.share() : kMaxBytesBeforeLogin;
}

Wait Connection::receive() {
  std::size_t limit = std::min(kReadBytes, share());
  if (needed_ > limit) {
    const std::size_t largest = std::max(needed_, kMaxRequestBytes);
    if (needed_ > input_.capacity()) {
      if (context_.memory.exhausted()) return Wait::memory;
      // All at once, or requests that were waiting to grow could hold the whole budget between them.
      input_.reserve(largest - input_.size());
    }
    // For the same reason, little of the next request is taken while memory is short.
    limit = std::min(input_.capacity(), context_.memory.crowded() ? needed_ + Memory::kAllowance : largest);
  }
  const std::size_t room = limit - input_.size();
  char* const start = input_.reserve(room);
  input_.commit(start + socket_.receive({start, room}));
  session_.renew_patience();
  return Wait::nothing;
}

// True if that made room for more replies.
bool Connection::send() {
  ByteQueue& ready = session_.replies().ready();
  const std::size_t sent = socket_.send(ready.view());
  ready.consume(sent);
  return sent > 0;
}

Wait Connection::run_requests() {
  if (remainder_) {
    const auto passed = remainder_.pass_over(input_.view());
    if (!passed) return hang_up("ERR Protocol error: expected '$' and the length of a bulk string");
    input_.consume(*passed);
    needed_ = remainder_ ? input_.size() + 1 : 1;
  }
  const std::size_t turn_ends = session_.replies().size() + kReplyBytesPerTurn;
  while (input_.size() >= needed_) {
    if (const Wait wait = run_window(); wait != Wait::nothing) return wait;
    if (session_.replies().size() >= turn_ends) return Wait::turn;
  }
  return Wait::input;
}

Wait Connection::run_window() {
  if (session_.has_backlog()) return Wait::progress;
  Window& window = context_.window;
  const Parsed first = window.fill(input_.view());
  if (first.kind != Parsed::request) return handle_unusable(first);
  needed_ = 1;
  if (session_.replies().awaited() == 0) window.prefetch_reads(context_.reader);
  for (std::size_t index = 0; index < window.requests(); ++index) {
    if (session_.replies().size() >= share()) return Wait::output;
    const Wait wait = session_.execute(window.words(index));
    if (wait == Wait::nothing || wait == Wait::turn) input_.consume(window.bytes(index));
    if (wait != Wait::nothing) return wait;
  }
  return Wait::nothing;
}

Wait Connection::handle_unusable(const Parsed& parsed) {
  if (parsed.kind == Parsed::malformed) return hang_up(parsed.problem);
  if (!session_.authenticated() && (parsed.kind == Parsed::oversized || parsed.size > kMaxBytesBeforeLogin)) {
    return hang_up("NOAUTH Authentication required: until then a request is limited to 4096 bytes");
  }
  if (parsed.kind == Parsed::incomplete) {
    // A new request does not inherit the room of the last, for which others may be waiting.
    if (needed_ == 1 && context_.memory.crowded()) input_.trim();
    needed_ = parsed.size;
    return Wait::input;
  }
  if (session_.replies().size() >= share()) return Wait::output;
  session_.reject(parsed.problem);
  input_.consume(parsed.size);
  remainder_ = parsed.remainder;
  return Wait::turn;
}

Wait Connection::hang_up(std::string_view error) {
  session_.reject(error);
  wind_down();
  return Wait::turn;
}

void Connection::wind_down() {
  if (phase_ == Phase::open) phase_ = Phase::answering;
  input_.clear();
  needed_ = 1;
}

void Connection::abort() {
  wind_down();
  socket_.close();
  input_.trim();
  session_.abandon();
}

Wait Connection::leave() {
  Replies& replies = session_.replies();
  if (phase_ == Phase::answering && !socket_.broken()) {
    if (replies.awaited() > 0) return Wait::answers;
    if (replies.size() > 0) return Wait::output;
    socket_.finish();
    phase_ = Phase::lingering;
    phase_began_ = context_.now;
  }
  // Closing with input unread would reset the connection, and could destroy the last replies on their way.
  if (!socket_.broken() && socket_.readable()) socket_.receive({input_.reserve(kReadBytes), kReadBytes});
  if (!socket_.broken() && !socket_.at_end()) return socket_.readable() ? Wait::turn : Wait::input;

  abort();
  if (!session_.abandon()) return Wait::background;
  return replies.awaited() > 0 ? Wait::answers : Wait::removal;
}

bool Connection::overdue() const {
  const Duration age = context_.now - phase_began_;
  return phase_ == Phase::lingering ? age > kLingerTime : !session_.authenticated() && age > kLoginTime;
}

}  // namespace tidecast::resp
