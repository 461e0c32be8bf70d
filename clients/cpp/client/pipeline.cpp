#include "client/pipeline.hpp"

#include "base/types.hpp"

namespace tidecast::client {
namespace {

using Status = Outcome::Status;

constexpr std::size_t kWindowBytes = 16 * 1024 * 1024;
constexpr std::size_t kBatchBytes = 16 * 1024;

void require_primary(const Reply& reply) {
  if (reply.is_error("NOTPRIMARY") || reply.is_error("UNKNOWN"))
    throw ConnectionLost(std::string(reply.text));
}

bool left_number_unused(const Outcome& outcome) {
  return outcome.status == Status::full || outcome.status == Status::rejected;
}

Outcome to_outcome(const Reply& reply, bool halted) {
  if (!reply.is_error()) return {.sequence = reply.number()};
  if (reply.is_error("GUARD")) {
    // The node's index counts the ONCE clause.
    return {.status = Status::guard_failed,
            .clause = static_cast<std::uint32_t>(parse_number(reply.word(1)) - 1),
            .reason = std::string(reply.word(2))};
  }
  if (halted && reply.is_error("OUTOFORDER")) return {.status = Status::skipped};
  if (reply.is_error("FENCED")) return {.status = Status::fenced, .reason = std::string(reply.text)};
  return {.status = reply.is_error("FULL") ? Status::full : Status::rejected,
          .reason = std::string(reply.text)};
}

std::uint64_t to_number(const Reply& reply) {
  if (reply.is_error()) throw Rejected(std::string(reply.text));
  return reply.number();
}

}  // namespace

Pipeline::Pipeline(Cluster& cluster, std::uint64_t& sequence, const ClientOptions& options)
    : cluster_(cluster),
      sequence_(sequence),
      name_(options.name),
      timeout_(options.timeout),
      silence_(options.silence) {
  for (const std::string_view word : Connection::Words{"WRITE", "ONCE", name_}) append_word(opening_, word);
}

template <class Step>
void Pipeline::with_primary(Step step) {
  std::optional<Instant> deadline;  // Not set until needed, which saves reading the clock for each write.
  for (;;) {
    try {
      if (!primary_) {
        if (!deadline) deadline = Clock::now() + timeout_;
        primary_.emplace(cluster_.connect_to_primary(*deadline));
        primary_->queue_encoded(std::string_view(commands_).substr(commands_.size() - unanswered_bytes_));
      }
      return step(*primary_);
    } catch (const ConnectionLost& error) {
      disconnect();
      if (deadline && Clock::now() > *deadline) throw Unavailable(error.what());
    }
  }
}

void Pipeline::disconnect() {
  if (primary_) cluster_.suspect(primary_->server());
  if (primary_ && !unanswered_.empty())
    last_abandoned_ = std::max(last_abandoned_, unanswered_.back().request);
  primary_.reset();
  quiet_since_.reset();
}

void Pipeline::submit(const Write& write) {
  while (unanswered_.size() == kOnceWindow || unanswered_bytes_ >= kWindowBytes) await_answer();
  if (halts_ > 0) {
    ++held_back_;
    return;
  }
  if (!fenced_by_.empty()) {
    while (!unanswered_.empty()) await_answer();
    answered_.push_back({.status = Status::fenced, .reason = fenced_by_});
    return;
  }
  const std::uint64_t request = last_request() + 1;
  last_request_ = request;
  if (commands_.size() >= 2 * unanswered_bytes_) commands_.erase(0, commands_.size() - unanswered_bytes_);
  const std::size_t start = commands_.size();
  append_count(commands_, 6 + write.words_);
  commands_ += opening_;
  append_number(commands_, static_cast<std::int64_t>(request));
  commands_ += claim_words_;
  commands_ += write.encoded_;

  const std::string_view command = std::string_view(commands_).substr(start);
  unanswered_.push_back({request, command.size()});
  unanswered_bytes_ += command.size();
  if (!primary_) return;
  const std::size_t batches = primary_->queued_bytes() / kBatchBytes;
  primary_->queue_encoded(command);
  try {
    if (primary_->queued_bytes() / kBatchBytes > batches) primary_->send();
  } catch (const ConnectionLost&) {
    disconnect();
  }
}

void Pipeline::flush() {
  if (!unanswered_.empty()) with_primary([](Connection& primary) { primary.send(); });
}

Outcome Pipeline::next() {
  require(pending() > 0, "next() was called with no write pending");
  if (answered_.empty() && !unanswered_.empty()) await_answer();
  return take_outcome();
}

std::optional<Outcome> Pipeline::poll() {
  if (answered_.empty() && !unanswered_.empty()) {
    with_primary([&](Connection& primary) {
      primary.send();
      if (const Reply* reply = primary.try_receive()) return settle(*reply);
      if (!quiet_since_) quiet_since_ = Clock::now();
      const Duration silence = Clock::now() - *quiet_since_;
      if (silence > silence_) throw ConnectionLost("the primary is silent");
      cluster_.on_silence(silence);
    });
  }
  return answered_.empty() ? std::nullopt : std::optional(take_outcome());
}

std::uint64_t Pipeline::last_request() {
  if (claim_ == 0) {
    claim_ = take_name("CLAIM");
    sequence_ = std::max(sequence_, claim_);  // So that reads see all that earlier holders wrote.
    claim_words_.clear();
    append_word(claim_words_, "CLAIM");
    append_number(claim_words_, static_cast<std::int64_t>(claim_));
  }
  if (!last_request_) last_request_ = to_number(ask_primary({"LASTONCE", name_}));
  return *last_request_;
}

std::optional<Outcome> Pipeline::last_outcome() {
  require_unfenced("last_outcome()");
  const std::uint64_t request = last_request();
  if (request == 0) return std::nullopt;
  const Reply& reply = ask_primary({"RECEIPT", name_, std::to_string(request)});
  if (reply.is_error() && !reply.is_error("GUARD")) throw Rejected(std::string(reply.text));
  Outcome outcome = to_outcome(reply, false);
  outcome.request = request;
  return outcome;
}

void Pipeline::forget() {
  require_unfenced("forget()");
  if (claim_ == 0) {
    take_name("RELEASE");
  } else {
    const Reply& reply = ask_primary({"RELEASE", name_, std::to_string(claim_)});
    if (reply.is_error("FENCED")) fenced_by_ = reply.text;
    to_number(reply);
  }
  claim_ = last_abandoned_ = 0;
  last_request_.reset();
}

void Pipeline::require_unfenced(std::string_view call) const {
  if (pending() > 0) throw std::logic_error(fmt::format("{} was called with writes pending", call));
  if (!fenced_by_.empty()) throw Rejected(fenced_by_);
}

// Each try names the claim that it replaces, so a copy that arrives late, from a lost connection, does
// nothing.
std::uint64_t Pipeline::take_name(std::string_view verb) {
  for (std::string holder = "0";;) {
    const Reply& reply = ask_primary({verb, name_, holder});
    if (!reply.is_error("FENCED")) return to_number(reply);
    holder = reply.word(1);
  }
}

const Reply& Pipeline::ask_primary(Connection::Words command) {
  if (name_.empty()) throw std::invalid_argument("a client that writes needs ClientOptions::name");
  const Reply* reply = nullptr;
  with_primary([&](Connection& primary) {
    primary.queue(command);
    reply = &receive(primary);
    require_primary(*reply);
  });
  return *reply;
}

const Reply& Pipeline::receive(Connection& primary) {
  return primary.receive([&](Duration silence) { return cluster_.on_silence(silence); });
}

void Pipeline::await_answer() {
  with_primary([&](Connection& primary) { settle(receive(primary)); });
}

void Pipeline::settle(const Reply& reply) {
  require_primary(reply);
  Outcome& outcome = answered_.emplace_back(to_outcome(reply, halts_ > 0));
  outcome.request = unanswered_.front().request;
  if (outcome.status == Status::fenced) {
    fenced_by_ = outcome.reason;
    if (reply.word(2) != "unapplied" && outcome.request <= last_abandoned_) outcome.status = Status::unknown;
  }
  unanswered_bytes_ -= unanswered_.front().size;
  unanswered_.pop_front();
  sequence_ = std::max(sequence_, outcome.sequence);
  if (left_number_unused(outcome)) ++halts_;
  quiet_since_.reset();
}

Outcome Pipeline::take_outcome() {
  if (left_number_unused(answered_.front())) {
    while (!unanswered_.empty()) await_answer();
    answered_.resize(answered_.size() + std::exchange(held_back_, 0), {.status = Status::skipped});
    --halts_;
    if (fenced_by_.empty()) last_request_.reset();
  }
  Outcome outcome = std::move(answered_.front());
  answered_.pop_front();
  const bool is_refused = left_number_unused(outcome) || outcome.status == Status::skipped;
  if (is_refused && outcome.request != 0 && outcome.request <= last_abandoned_)
    outcome.status = Status::unknown;
  return outcome;
}

}  // namespace tidecast::client
