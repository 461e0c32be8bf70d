#include "client/pipeline.hpp"

#include <sys/eventfd.h>

#include "base/interruptible.hpp"

namespace tidecast::client {
namespace {

constexpr std::size_t kBatchBytes = 16 * 1024;
// Each refusal of a claim means that another client has just taken the name.
constexpr int kMostErrandSends = 1000;

std::uint64_t to_number(const Reply& reply) {
  if (reply.is_error()) throw Rejected(std::string(reply.text));
  return reply.number();
}

}  // namespace

Pipeline::Pipeline(Cluster& cluster, NumbersShown& shown, const ClientOptions& options)
    : cluster_(cluster),
      shown_(shown),
      name_(options.name),
      timeout_(options.timeout),
      window_(name_),
      silence_limit_(options.silence),
      claimant_(name_) {}

Outcome Pipeline::write(const std::shared_ptr<Lane>& lane, const Write& write) {
  require(lane->slots.empty(), "write() was called with writes pending: take their outcomes with next()");
  Lock lock(mutex_);
  add(lock, lane, write);
  return take(lock, *lane);
}

void Pipeline::submit(const std::shared_ptr<Lane>& lane, const Write& write) {
  Lock lock(mutex_);
  add(lock, lane, write);
  if (window_.unsent_bytes() < kBatchBytes) return;
  if (turns_.has_leader()) return ring();
  if (!primary_) return;
  const auto send = [&] {
    try {
      queue_unsent();
      const Turns::Unlocked unlocked(lock);
      primary_->send();
    } catch (const ConnectionLost&) {
      disconnect();
    }
  };
  turns_.lead(lock, [] { return true; }, send);
}

bool Pipeline::has_room(const Lane& lane) {
  const Lock lock(mutex_);
  return idlers_ended_ == idlers_begun_ && window_.can_add(lane);
}

void Pipeline::make_room(const Lane& lane) {
  Lock lock(mutex_);
  make_room(lock, lane);
}

bool Pipeline::has_outcome(const Lane& lane) {
  const Lock lock(mutex_);
  return lane.has_outcome();
}

void Pipeline::hang_up() {
  const Lock lock(mutex_);
  if (turns_.has_leader()) return;
  disconnect();
  cluster_.dismiss_witness();
}

void Pipeline::flush() {
  Lock lock(mutex_);
  flush(lock);
}

Outcome Pipeline::next(Lane& lane) {
  require(!lane.slots.empty(), "next() was called with no write pending");
  Lock lock(mutex_);
  return take(lock, lane);
}

std::optional<Outcome> Pipeline::poll(Lane& lane) {
  Lock lock(mutex_);
  if (!lane.slots.empty() && !lane.has_outcome()) flush(lock);
  return lane.has_outcome() ? std::optional(lane.take()) : std::nullopt;
}

std::uint64_t Pipeline::last_request() {
  Lock lock(mutex_);
  await(lock, [&] { return window_.last_request().has_value(); }, [&] { advance(lock); });
  return *window_.last_request();
}

std::optional<Outcome> Pipeline::last_outcome(const Lane& lane) {
  Lock lock(mutex_);
  std::optional<Outcome> outcome;
  when_idle(lock, lane, "last_outcome()", [&] {
    if (!window_.last_request()) resume(lock);
    require_unfenced();
    const std::uint64_t request = *window_.last_request();
    if (request == 0) return;
    const Reply& reply = ask_primary(lock, {"RECEIPT", name_, std::to_string(request)});
    if (reply.is_error() && !reply.is_error("GUARD")) throw Rejected(std::string(reply.text));
    outcome = Answer(reply).outcome;
    outcome->request = request;
    outcome->sequence.book = cluster_.roster().book_id();
  });
  return outcome;
}

void Pipeline::forget(const Lane& lane) {
  Lock lock(mutex_);
  when_idle(lock, lane, "forget()", [&] {
    window_.stop();
    last_guard_ = {};
    if (claimant_.errand() != Claimant::Errand::release) {
      finish_errand(lock);
      require_unfenced();
      claimant_.begin(Claimant::Errand::release);
    }
    finish_errand(lock);
    require_unfenced();
  });
}

Pipeline::Hold Pipeline::hold(bool takes_name) {
  Hold held{name_};
  if (name_.empty() && !takes_name) return held;
  Lock lock(mutex_);
  when_idle(lock, {}, {}, [&] {
    if (!window_.last_request() && (takes_name || claimant_.claim() != 0)) resume(lock);
    require_unfenced();
    held = {name_, claimant_.claim(), moves_};
  });
  return held;
}

void Pipeline::end_hold(const Hold& hold) {
  if (hold.claim == 0) return;
  const Lock lock(mutex_);
  ended_claim_ = std::max(ended_claim_, hold.claim);
  window_.stop();
}

void Pipeline::make_room(Lock& lock, const Lane& lane) {
  may_add_.wait(lock, [&, begun = idlers_begun_] { return idlers_ended_ >= begun || lost_since_; });
  if (!window_.can_add(lane)) await(lock, [&] { return window_.can_add(lane); }, [&] { advance(lock); });
}

void Pipeline::add(Lock& lock, const std::shared_ptr<Lane>& lane, const Write& write) {
  make_room(lock, *lane);
  window_.add(lane, clauses_of(write));
}

Outcome Pipeline::take(Lock& lock, Lane& lane) {
  if (!lane.has_outcome()) await(lock, [&] { return lane.has_outcome(); }, [&] { advance(lock); });
  return lane.take();
}

// If no other thread leads, this one also takes in the answers that have arrived.
void Pipeline::flush(Lock& lock) {
  const auto is_sent = [&, added = window_.added()] { return window_.has_sent(added); };
  bool must_step = !turns_.has_leader() && window_.has_unanswered();
  const auto step = [&] {
    advance(lock, window_.has_deferred() && !must_step);
    must_step = false;
  };
  await(lock, [&] { return is_sent() && !(must_step && window_.has_unanswered()); }, step);
}

void Pipeline::when_idle(Lock& lock, const Lane& lane, std::string_view call, const Step& step) {
  if (!lane.slots.empty()) throw std::logic_error(fmt::format("{} was called with writes pending", call));
  require_unfenced();
  bool is_done = false;
  const auto drain_first = [&] {
    if (window_.has_unanswered() || window_.has_deferred()) return advance(lock);
    step();
    lost_since_.reset();
    is_done = true;
  };
  ++idlers_begun_;
  const auto end = [](Pipeline* pipeline) {
    ++pipeline->idlers_ended_;
    pipeline->may_add_.notify_all();
  };
  const std::unique_ptr<Pipeline, decltype(end)> idler(this);
  await(lock, [&] { return is_done; }, drain_first);
}

void Pipeline::await(Lock& lock, const Turns::Done& done, const Step& step) {
  if (done()) return;
  if (name_.empty()) throw std::invalid_argument("a client that writes needs ClientOptions::name");
  if (!bell_) bell_ = Fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!bell_) fail_errno("cannot make an eventfd");

  // Each call has the whole timeout, and no more, whichever thread does the searching.
  const auto deadline = [&, start = Interruptible::began()] {
    return std::max(start, lost_since_.value_or(Clock::now())) + timeout_;
  };
  const auto connect_and_step = [&] {
    if (is_discarded_) {
      throw Discarded(
          "the other site was promoted without a write that was acknowledged to this client: make a new "
          "client, and go on from its last_request()");
    }
    try {
      if (primary_) return step();
      if (!lost_since_) lost_since_ = Clock::now();
      may_add_.notify_all();
      const Instant limit = deadline();
      {
        const Turns::Unlocked unlocked(lock);
        primary_.emplace(cluster_.connect_to_primary(limit));
        primary_->set_timeout(Duration::max());  // on_silence() has the limit.
      }
      ask_primary(lock, {"CLIENT", "EXPLAIN"});
      check_move(lock);
    } catch (const ConnectionLost& error) {
      disconnect();
      if (Clock::now() > deadline()) throw Unavailable(cluster_.full_disks().explain(error.what()));
    } catch (const Rejected&) {
      throw;
    } catch (...) {
      disconnect();  // After a reply that no node gives, the later ones cannot be matched to their commands.
      throw;
    }
  };
  while (!done()) {
    if (!turns_.has_leader()) {
      turns_.lead(lock, done, connect_and_step);
    } else if (const Duration left = deadline() - Clock::now(); lost_since_ && left < Duration{}) {
      throw Unavailable(cluster_.full_disks().explain("found no primary"));
    } else {
      ring();
      turns_.follow(lock, done, std::max<Duration>(left, 1ms));
    }
  }
}

void Pipeline::ring() {
  if (window_.unsent_bytes() > 0 && !std::exchange(is_rung_, true)) eventfd_write(bell_.get(), 1);
}

void Pipeline::require_unfenced() const {
  if (!window_.fenced_by().empty()) throw Fenced(window_.fenced_by());
}

void Pipeline::advance(Lock& lock, bool may_wait) {
  window_.has_unanswered() ? exchange(lock, may_wait) : resume(lock);
}

std::size_t Pipeline::queue_unsent() {
  cluster_.bind(*primary_);  // A read or a feed may have moved the client to the other site.
  const std::size_t in_flight = window_.in_flight();
  if (in_flight == 0) primary_->require_quiet();
  const std::size_t queued = primary_->queued_bytes();
  std::string_view unsent = window_.take_unsent();
  if (!unsent.empty()) checkup_.queue_if_due(*primary_, in_flight, Clock::now());
  for (std::size_t at = in_flight; !unsent.empty(); ++at) {
    const std::size_t size = window_.command_bytes(at);
    primary_->queue_encoded(unsent.substr(0, size));
    unsent.remove_prefix(size);
  }
  return primary_->queued_bytes() - queued;
}

// It waits only if it had nothing new to send, so that the threads in flush() are woken first.
void Pipeline::exchange(Lock& lock, bool may_wait) {
  eventfd_t rings = 0;
  if (std::exchange(is_rung_, false)) eventfd_read(bell_.get(), &rings);
  const std::size_t stuck = primary_->queued_bytes();
  const std::size_t unsent = queue_unsent();
  const std::size_t in_flight = window_.in_flight();

  std::exception_ptr failure;  // The answers that came before it still count.
  try {
    const Turns::Unlocked unlocked(lock);
    primary_->send();
    // A socket that was full takes more only if the node reads.
    if (stuck > 0 && primary_->queued_bytes() < stuck + unsent) quiet_since_.reset();
    receive(in_flight, may_wait && unsent == 0);
  } catch (const Error&) {
    failure = std::current_exception();
  }
  if (!answers_.empty()) lost_since_.reset();
  // One site gave them all, so none is lost unless the highest is.
  std::uint64_t highest = 0;
  const std::uint64_t book = cluster_.roster().book_id();
  for (Answer& answer : answers_) {
    highest = std::max({highest, answer.outcome.sequence.value, answer.decided_at});
    answer.outcome.sequence.book = book;
    last_write_.store(std::max(last_write(), answer.outcome.sequence.value), std::memory_order_release);
    if (answer.outcome.status == Outcome::Status::guard_failed)
      last_guard_ = {window_.oldest_request(), answer.decided_at};
    window_.settle(std::move(answer));
  }
  answers_.clear();
  shown_.on_acknowledged(highest);
  if (failure) std::rethrow_exception(failure);
}

void Pipeline::receive(std::size_t most, bool may_wait) {
  const auto take_arrived = [&] {
    for (const Reply* reply = nullptr; answers_.size() < most && (reply = primary_->try_receive());) {
      if (checkup_.take(cluster_, *primary_, *reply)) continue;
      require_primary(*reply);
      if (answers_.empty()) cluster_.bind(*primary_);
      answers_.emplace_back(*reply);
      quiet_since_.reset();
    }
    return !answers_.empty();
  };
  if (take_arrived()) return;
  if (!quiet_since_) quiet_since_ = Clock::now();
  const Duration pause = on_silence(Clock::now() - *quiet_since_);
  if (!may_wait) return;
  primary_->wait(bell_.get(), pause);
  take_arrived();
}

Duration Pipeline::on_silence(Duration silence) {
  const Duration left = silence_limit_.left(Clock::now(), silence, cluster_.epoch());
  return std::min(cluster_.on_silence(silence), left);
}

void Pipeline::resume(Lock& lock) {
  finish_errand(lock);
  const auto needs_claim = [&] {
    const std::uint64_t claim = claimant_.claim();
    return (claim == 0 || claim == ended_claim_ || window_.needs_new_claim()) && window_.fenced_by().empty();
  };
  std::uint64_t last_request = 0;
  do {
    if (needs_claim()) {
      claimant_.begin(Claimant::Errand::claim);
      finish_errand(lock);
    }
    last_request = to_number(ask_primary(lock, {"LASTONCE", name_}));
  } while (needs_claim());  // Another thread may have ended the claim meanwhile.
  window_.resume(cluster_.roster().own(claimant_.claim()), last_request);
  lost_since_.reset();
}

void Pipeline::check_move(Lock& lock) {
  const auto ask = [&](const std::vector<std::string>& command) -> const Reply& {
    const Reply& reply = ask_primary(lock, command);
    if (reply.is_error() && !reply.is_discarded() && reply.word(1) != "TOOOLD")
      throw ConnectionLost(std::string(reply.text));
    return reply;
  };
  const std::uint64_t last = std::max(last_write(), claimant_.claim());
  if (primary_->site().moves > moves_ && last > 0 && window_.fenced_by().empty()) {
    const auto is_lost = [&](std::uint64_t number) {
      return number == 0 || ask({"READRANGEAFTER", cluster_.roster().own(number).text()}).is_error();
    };
    // A failed guard is acknowledged too. Its number may be that of a later write, and a forget sets the
    // count of requests back, so only both together show its loss.
    const auto [request, decided_at] = last_guard_;
    is_discarded_ = is_lost(last) || (ask({"LASTONCE", name_}).number() < request && is_lost(decided_at));
  }
  moves_ = std::max(moves_, primary_->site().moves);
  if (!is_discarded_) return;
  window_.stop();
  disconnect();
}

void Pipeline::disconnect() {
  if (primary_) cluster_.roster().suspect(primary_->server());
  window_.abandon();
  primary_.reset();
  checkup_ = {};
  quiet_since_.reset();
}

void Pipeline::finish_errand(Lock& lock) {
  for (int sends = 0; claimant_.errand() != Claimant::Errand::none; ++sends) {
    if (sends == kMostErrandSends) throw Unavailable("the primary keeps refusing this name's claim");
    const Reply& reply = ask_primary(lock, claimant_.command(cluster_.roster()));
    const Claimant::Progress progress = claimant_.on_reply(reply);
    if (progress == Claimant::Progress::fenced) window_.fence(reply.text);
    if (progress != Claimant::Progress::done) continue;
    window_.on_claim_ended();
    shown_.on_acknowledged(claimant_.claim());  // So that reads see all that earlier holders wrote.
  }
}

const Reply& Pipeline::ask_primary(Lock& lock, const std::vector<std::string>& command) {
  const Turns::Unlocked unlocked(lock);
  std::string encoded;
  append_count(encoded, command.size());
  for (const std::string& word : command) append_word(encoded, word);
  primary_->require_quiet();
  primary_->queue_encoded(encoded);
  const Reply& reply = primary_->receive([&](Duration silence) { return on_silence(silence); });
  require_primary(reply);
  cluster_.bind(*primary_);
  return reply;
}

}  // namespace tidecast::client
