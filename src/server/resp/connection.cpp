#include "resp/connection.hpp"

namespace tidecast::resp {
namespace {

constexpr std::size_t kReadBytes = 64 * 1024;
constexpr std::size_t kReplyBytesPerTurn = 64 * 1024;
constexpr std::size_t kMaxBytesBeforeLogin = Memory::kAllowance;
constexpr Duration kLingerTime = 1s;

}  // namespace

Connection::Connection(Context& context, Arrival arrival)
    : context_(context),
      place_(std::move(arrival.place)),
      socket_(std::move(arrival.socket)),
      input_(context.memory),
      phase_began_(arrival.accepted),
      session_(context, *this, arrival.visitor, socket_.peer()) {
  is_remote_ = socket_.is_remote();
  if (arrival.is_one_too_many) hang_up(kTooManyClients);
}

void Connection::deliver(const WriteBatch& batch) {
  session_.deliver(batch);
  // A stock client's pool keeps a connection until it closes, and this one can never write again.
  if (batch.only_severed) wind_down();
}

Wait Connection::advance() {
  if (!awaits_client()) awaited_since_ = context_.now;
  context_.work_before_turn = context_.work();
  Wait wait = Wait::nothing;
  const std::uint64_t submitted = session_.submitted();
  if (phase_ == Phase::open && !socket_.broken()) wait = serve();
  context_.submitter.flush();
  last_submitted_ = session_.submitted() - submitted;
  is_in_long_pipeline_ =
      last_submitted_ > WriteBatch::kBatchBytes || (is_in_long_pipeline_ && wait != Wait::input);
  if (!socket_.broken() && send() && wait == Wait::output) wait = Wait::turn;
  if (phase_ != Phase::open || socket_.broken()) wait = leave();
  wait_ = wait;
  // A grant's holder is allowed little silence, and this turn may have begun long ago.
  if (session_.grant().size() > 0 && awaited_since_ == context_.now) awaited_since_ = Clock::now();
  tidy_memory();
  return wait;
}

void Connection::tidy_memory() {
  input_.trim();
  session_.replies().trim();
  Grant& grant = session_.grant();
  if (wait_ != Wait::memory) grant.leave_line();
  if (input_.charged() == 0 && !session_.in_transaction()) grant.release();
  if (memory_held() == 0) grant.end_pass();
}

// A thread that is short of CPU may not have come round to what the client has sent.
bool Connection::waits_for_node() {
  return session_.replies().ready().empty() && (wait_ != Wait::input || socket_.bytes_in_kernel() > 0);
}

void Connection::look_for_progress() {
  if (!has_unsent_replies()) return;
  const std::size_t undelivered = socket_.bytes_undelivered();
  if (std::exchange(undelivered_, undelivered) != undelivered) awaited_since_ = context_.now;
}

bool Connection::evict() {
  const bool closes = !has_patient_read({});
  closes ? abort() : session_.end_patience();
  return closes;
}

Wait Connection::serve() {
  Wait wait = session_.attend_background();
  if (wait == Wait::nothing) wait = run_requests();
  if (wait == Wait::input && socket_.readable()) {
    wait = receive();
    if (wait == Wait::nothing) wait = run_requests();
    if (is_remote_) note_call();
  }
  if (socket_.hung_up() && wait == Wait::later && !session_.may_wait_hung_up())
    wait = hang_up("ERR busy: logins are being slowed, so keep the connection open until the reply");
  if (session_.quitting() || (wait == Wait::input && socket_.at_end())) wind_down();
  return wait == Wait::input && socket_.readable() ? Wait::turn : wait;
}

void Connection::note_call() {
  std::atomic<bool>& was_called = context_.services.backend.was_called;
  if (!was_called && session_.authenticated() && !session_.is_partner()) was_called = true;
}

std::size_t Connection::share() const {
  return session_.authenticated() ? context_.memory.share() : kMaxBytesBeforeLogin;
}

bool Connection::has_memory_for_reply(std::size_t bytes) {
  Grant& grant = session_.grant();
  return grant.covers(bytes) ||
         (session_.replies().size() + bytes <= socket_.room_to_send() && grant.passes(memory_held() + bytes));
}

// A transaction goes on after this request, so it cannot pass.
bool Connection::has_memory_for_input(std::size_t bytes) {
  Grant& grant = session_.grant();
  return grant.covers(bytes) ||
         (!session_.in_transaction() && input_.size() + socket_.bytes_waiting() >= needed_ &&
          grant.passes(memory_held() + bytes));
}

Wait Connection::receive() {
  std::size_t limit = std::min(kReadBytes, share());
  if (needed_ > limit) {
    // The room grows with what arrives, so a client that stalls holds only what it has sent.
    const std::size_t room = input_.capacity();
    limit = input_.size() < room ? room : std::max(2 * room, limit);
    if (limit > room && !has_memory_for_input(limit)) return Wait::memory;
    // While memory is short, little of the next request is taken, since no grant covers that.
    if (context_.memory.crowded() || session_.grant().size() > 0)
      limit = std::min(limit, needed_ + Memory::kAllowance);
  }
  const std::span<char> room = input_.room_up_to(limit);
  input_.commit(room.data() + socket_.receive(room));
  session_.on_input();
  context_.layouts.doubt();
  awaited_since_ = context_.now;
  return Wait::nothing;
}

// True if that made room for more replies.
bool Connection::send() {
  ByteQueue& ready = session_.replies().ready();
  const std::size_t sent = socket_.send(ready.view());
  ready.consume(sent);
  if (sent > 0) awaited_since_ = context_.now;
  return sent > 0;
}

Wait Connection::run_requests() {
  if (remainder_) {
    const auto passed = remainder_.pass_over(input_.view());
    if (!passed) return hang_up(remainder_.problem());
    const Wait wait = pass_over(*passed);
    needed_ = remainder_ ? input_.size() + 1 : 1;
    if (wait != Wait::nothing) return wait;
  }
  const std::size_t turn_ends = session_.replies().size() + kReplyBytesPerTurn;
  while (input_.size() >= needed_) {
    if (const Wait wait = run_window(); wait != Wait::nothing) return wait;
    if (session_.replies().size() >= turn_ends || context_.has_spent_turn()) return Wait::turn;
  }
  return Wait::input;
}

Wait Connection::run_window() {
  if (session_.has_backlog(context_.submitter.batch_bytes())) return Wait::progress;
  Window& window = context_.window;
  const Parsed first = window.fill(input_.view());
  if (first.kind == Parsed::binary) return run_binary();
  if (first.kind != Parsed::request) return handle_unusable(first);
  needed_ = 1;
  if (session_.replies().awaited() == 0 && wait_ != Wait::progress) window.prefetch_reads(context_.reader);
  for (std::size_t index = 0; index < window.requests(); ++index) {
    if (session_.replies().size() >= share()) return Wait::output;
    // At each offer, since a request may wait long in the buffer.
    if (const std::optional<RequestSum>& sum = window.sum(index)) {
      SumCheck check(*sum);
      check.add(input_.view().substr(0, window.bytes(index)));
      if (!check.holds()) return refuse_damaged();
      session_.take_tag(sum->tag);
    } else if (session_.replies().has_sums() || window.has_broken_sum(index)) {
      return refuse_damaged();
    }
    const Wait wait = take_request(window.bytes(index), session_.execute(window.words(index)));
    if (wait != Wait::nothing) return wait;
  }
  return Wait::nothing;
}

Wait Connection::run_binary() try {
  needed_ = 1;
  for (std::size_t left = Window::kMostRequests; left > 0 && input_.view().starts_with(binary::kMarker);
       --left) {
    Bytes rest = to_bytes(input_.view());
    const std::optional<binary::Head> head = take<binary::Head>(rest);
    if (!head) return handle_unusable({Parsed::incomplete, sizeof *head});
    if (!head->is_sound()) return refuse_damaged();
    const std::size_t size = sizeof *head + head->size;
    if (size > kMaxRequestBytes)
      return handle_unusable({Parsed::oversized, sizeof *head, kRequestTooLarge, {head->size}}, &*head);
    if (size > input_.size()) return handle_unusable({Parsed::incomplete, size});
    if (session_.replies().size() >= share()) return Wait::output;
    session_.take_tag(head->tag, true);
    const Wait wait = take_request(size, session_.execute({*head, to_text(rest.first(head->size))}));
    if (wait != Wait::nothing) return wait;
  }
  return Wait::nothing;
} catch (const Damaged&) {
  return refuse_damaged();
}

// Unless `wait` says that it must be offered again.
inline Wait Connection::take_request(std::size_t bytes, Wait wait) {
  if (wait != Wait::nothing && wait != Wait::turn) return wait;
  input_.consume(bytes);
  context_.has_worked = true;
  // The next request inherits neither the grant nor the room, for which others may be waiting.
  if (session_.grant().size() > 0 && !session_.in_transaction()) [[unlikely]] {
    session_.grant().finish();
    input_.shrink();
    return Wait::turn;
  }
  return wait;
}

Wait Connection::handle_unusable(const Parsed& parsed, const binary::Head* head) {
  if (parsed.kind == Parsed::malformed) return hang_up(parsed.problem);
  if (!session_.authenticated() && (parsed.kind == Parsed::oversized || parsed.size > kMaxBytesBeforeLogin)) {
    return hang_up("NOAUTH Authentication required: until then a request is limited to 4096 bytes");
  }
  if (parsed.kind == Parsed::incomplete) {
    needed_ = parsed.size;
    return Wait::input;
  }
  if (session_.replies().size() >= share()) return Wait::output;
  if (head) session_.take_tag(head->tag, true);
  if (session_.replies().has_sums() && !head) {
    needed_ = kMostRespFraming + RequestSum::kFramedBytes;
    if (input_.size() < needed_) return Wait::input;
    const std::optional<RequestSum> sum = RequestSum::of(input_.view());
    if (!sum) return refuse_damaged();
    oversized_sum_.emplace(*sum);
    oversized_ = parsed.problem;
  } else {
    session_.reject(parsed.problem);
  }
  remainder_ = parsed.remainder;
  pass_over(parsed.size);
  return Wait::turn;
}

// Of an oversized request.
Wait Connection::pass_over(std::size_t bytes) {
  if (oversized_sum_) oversized_sum_->add(input_.view().substr(0, bytes));
  input_.consume(bytes);
  if (remainder_ || !oversized_sum_) return Wait::nothing;
  const SumCheck check = *std::exchange(oversized_sum_, std::nullopt);
  if (!check.holds()) return refuse_damaged();
  session_.take_tag(check.tag());
  session_.reject(oversized_);
  return Wait::nothing;
}

// The rest of the input cannot be trusted to begin a request. A library sends it all again.
Wait Connection::refuse_damaged() {
  ++context_.services.backend.client_counters.damaged_requests;
  return hang_up(kDamagedRequest);
}

Wait Connection::hang_up(std::string_view error) {
  session_.replies().next().error(error);  // With no sum, since it may answer no request.
  wind_down();
  return Wait::turn;
}

void Connection::wind_down() {
  if (phase_ == Phase::open) phase_ = Phase::answering;
  input_.clear();
  needed_ = 1;
  session_.drop_request();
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
  if (phase_ == Phase::lingering) return age > kLingerTime;
  // Only a send shows whether a client that has hung up still reads.
  if (socket_.hung_up() && wait_ == Wait::background && session_.is_silent_stream(kLingerTime)) return true;
  return !session_.authenticated() && !session_.waits_to_log_in() && age > Arrival::kLoginTime;
}

}  // namespace tidecast::resp
