#include "client/window.hpp"

#include <utility>

#include "base/error.hpp"
#include "base/types.hpp"
#include "client/explanation.hpp"

namespace tidecast::client {
namespace {

using Status = Outcome::Status;

constexpr std::size_t kWindowBytes = 16 * 1024 * 1024;
constexpr std::size_t kMostSparePieces = 128, kLargestSparePiece = 64 * 1024;

bool is_refusal(Status status) {
  return status == Status::full || status == Status::rejected || status == Status::skipped;
}

}  // namespace

Outcome Lane::take() {
  Outcome outcome = std::move(*slots.front().outcome);
  if (slots.front().halts) --halts;
  slots.pop_front();
  return outcome;
}

Answer::Answer(const Reply& reply) {
  if (reply.type == Reply::Type::array) {  // The receipt of a write that skipped.
    if (reply.items.size() != 2) malformed();
    outcome.sequence = reply.number_at(0);
    outcome.skipped_ifs = reply.number_at(1);
  } else if (!reply.is_error()) {
    outcome.sequence = reply.number();
    if (reply.type == Reply::Type::applied) outcome.skipped_ifs = reply.skipped_ifs;
  } else if (reply.is_error("GUARD")) {
    // The node's index counts the ONCE clause, which fails only if the whole write was dropped.
    const std::uint64_t index = parse_number(reply.word(1));
    if (reply.word(2).empty() || (index == 0) != (reply.word(2) == "dropped") || index >= kMaxClauses)
      malformed();
    outcome = {.status = Status::guard_failed,
               .clause = static_cast<std::uint32_t>(index == 0 ? 0 : index - 1),
               .reason = std::string(reply.word(2)),
               .explanation = parse_explanation(reply.text)};
    if (!reply.word(3).empty() && !reply.word(3).starts_with('(')) decided_at = parse_number(reply.word(3));
    if (decided_at > kMaxSequence) malformed();
  } else {
    if (reply.word(0).empty()) malformed();
    outcome = {.status = Status::rejected, .reason = std::string(reply.text)};
    if (reply.is_error("FULL")) outcome.status = Status::full;
    if (reply.is_error("OUTOFORDER")) outcome.status = Status::skipped;
    if (reply.is_error("FENCED")) outcome.status = Status::fenced;
    is_unapplied = outcome.status != Status::fenced || reply.word(2) == "unapplied";
  }
}

void Window::resume(SequenceNumber claim, std::uint64_t last_request) {
  require(!needs_new_claim_ || !fenced_by_.empty(), "no number is given that a lost connection carries");
  last_request_ = last_request;
  claim_ = claim;
  for (const Deferred& write : std::exchange(deferred_, {})) {
    // If a lost connection has used its number, a copy under that number gets the outcome.
    const bool is_decided = write.was_abandoned && write.request <= last_request;
    if (is_decided) last_abandoned_ = std::max(last_abandoned_, write.request);
    number(write, write.clauses, is_decided ? write.request : 0);
  }
}

void Window::on_claim_ended() {
  last_abandoned_ = 0;
  needs_new_claim_ = false;
}

bool Window::can_add(const Lane& lane) const {
  if (lane.halts > 0 || !fenced_by_.empty()) return true;
  return last_request_ && unanswered_.size() < kOnceWindow && unanswered_bytes_ < kWindowBytes;
}

void Window::add(const std::shared_ptr<Lane>& lane, std::string_view clauses) {
  Lane::Slot& slot = lane->slots.emplace_back();
  if (lane->halts > 0) {
    slot.outcome = {.status = Status::skipped};
  } else {
    number({lane, &slot, added_++}, clauses);
  }
}

void Window::number(Ticket ticket, std::string_view clauses, std::uint64_t request) {
  if (!fenced_by_.empty()) {
    ticket.slot->outcome = {.status = ticket.was_abandoned ? Status::unknown : Status::fenced,
                            .reason = fenced_by_};
    return;
  }
  if (request == 0) request = ++*last_request_;
  const Once once{name_, request, claim_};
  char* const start = room_in(unsent_, unsent_bytes_, most_write_bytes(once, clauses));
  const std::size_t size = put_write(start, once, clauses) - start;
  unanswered_.push_back({std::move(ticket), request, size, clauses.size()});
  unanswered_bytes_ += size;
  unsent_bytes_ += size;
}

void Window::settle(Answer answer) {
  const Numbered& write = unanswered_.front();
  Outcome& outcome = answer.outcome;
  const bool is_refused = is_refusal(outcome.status);
  const bool is_behind_gap = !last_request_;
  unanswered_bytes_ -= write.size;
  answered_bytes_ += write.size;
  if (is_refused && is_behind_gap && !write.slot->is_behind_halt) {
    deferred_.push_back({write, write.request,
                         sent_.front().substr(answered_bytes_ - write.clause_bytes, write.clause_bytes)});
  } else {
    if (outcome.status == Status::skipped && !is_behind_gap) outcome.status = Status::rejected;
    conclude(write, std::move(answer));
  }
  if (is_refused) stop();
  needs_new_claim_ |= is_refused && write.request <= last_abandoned_;
  unanswered_.pop_front();
  --in_flight_;
  if (answered_bytes_ < sent_.front().size()) return;
  if (spare_pieces_.size() < kMostSparePieces && sent_.front().capacity() <= kLargestSparePiece)
    spare_pieces_.push_back(std::move(sent_.front()));
  sent_.pop_front();
  answered_bytes_ = 0;
}

void Window::conclude(const Numbered& write, Answer answer) {
  Lane::Slot& slot = *write.slot;
  Outcome& outcome = slot.outcome.emplace(std::move(answer.outcome));
  outcome.request = write.request;
  if (outcome.status == Status::fenced) fence(outcome.reason);
  if (outcome.status == Status::skipped) outcome.reason.clear();
  const bool is_refused = is_refusal(outcome.status);
  slot.halts = is_refused && !(outcome.status == Status::skipped && slot.is_behind_halt);
  if (slot.halts) ++write.lane->halts;
  if (slot.halts && !slot.is_behind_halt) {
    // An earlier write may still await a new number.
    for (auto later = write.lane->slots.rbegin(); &*later != &slot; ++later) later->is_behind_halt = true;
  }
  if (is_refused ? write.request <= last_abandoned_ : !answer.is_unapplied && write.was_abandoned)
    outcome.status = Status::unknown;
}

std::string_view Window::take_unsent() {
  in_flight_ = unanswered_.size();
  if (unsent_bytes_ == 0) return {};
  std::string& piece = sent_.emplace_back();
  if (!spare_pieces_.empty()) {
    piece = std::move(spare_pieces_.back());
    spare_pieces_.pop_back();
  }
  return piece.assign(unsent_, 0, std::exchange(unsent_bytes_, 0));
}

bool Window::has_sent(std::uint64_t added) const {
  return (deferred_.empty() || deferred_.front().index >= added) &&
         (in_flight_ == unanswered_.size() || unanswered_[in_flight_].index >= added);
}

void Window::abandon() {
  for (; in_flight_ > 0; --in_flight_) {
    Numbered& write = unanswered_[in_flight_ - 1];
    write.was_abandoned = true;
    last_abandoned_ = std::max(last_abandoned_, write.request);
  }
  std::string again;
  for (const std::string& piece : std::exchange(sent_, {}))
    again.append(piece, std::exchange(answered_bytes_, 0));
  again.append(unsent_, 0, unsent_bytes_);
  unsent_ = std::move(again);
  unsent_bytes_ = unanswered_bytes_;
}

}  // namespace tidecast::client
