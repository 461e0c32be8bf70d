// Every write that changes anything has an identity, ONCE or a ticket, so that no copy of it is applied.
#include "resp/primacy.hpp"
#include "resp/session.hpp"
#include "writes/request_format.hpp"

namespace tidecast::resp {
namespace {

constexpr std::string_view kSpent =
    "UNKNOWN SPENT this ticket is used, expired or from another node or start: this copy of the write "
    "changed "
    "nothing, and none can be applied from now on, but an earlier copy may have been";
constexpr std::string_view kUnsettled =
    "UNKNOWN this ticket is used, expired or from another node or start: this copy of the write changed "
    "nothing, but another may have been applied, or may yet be: spend the ticket at the primary";

}  // namespace

Wait Session::ticket(Words words) {
  const std::int64_t count =
      words.size() == 1 ? 1 : to_number(words[1], "a number of tickets", 1, Tickets::kMostAtOnce);
  Encoder out = replies_.next();
  if (words.size() > 1) out.array(count);
  context_.tickets.issue(count, [&](std::string_view ticket) { out.bulk(ticket); });
  return count == 1 ? Wait::nothing : Wait::turn;
}

// This comes before every other check of the write. Any other error says "not applied", which is true only
// once no other copy can have the ticket.
Words Session::spend_ticket(Words clauses) {
  if (!is(clauses[0], "TICKET")) return clauses;
  if (clauses.size() < 3)
    fail("ERR wrong number of arguments: the command is WRITE TICKET ticket clause ...");
  spend_ticket(clauses[1]);
  return clauses.subspan(2);
}

void Session::spend_ticket(std::string_view ticket) {
  if (has_spent_ticket_) return;  // A request that had to wait is offered again.
  const std::optional<std::uint64_t> number = context_.tickets.number_of(ticket);
  const TicketRoll::Use use = number ? stubs_.spend(*number) : TicketRoll::Use::copy;
  if (use == TicketRoll::Use::too_early) throw TooEarly();
  if (use == TicketRoll::Use::copy) {
    const std::string_view error = settles_copy() ? kSpent : kUnsettled;
    if (transaction_) transaction_->doubt = error;
    fail("{}", error);
  }
  has_spent_ticket_ = true;
  if (transaction_) transaction_->has_ticket = true;
}

// Only the primary of an open epoch knows that no other node can take a copy, or has one in its log. One
// proof serves all the copies that had come when it was asked for, unless a ticket has since landed in doubt.
bool Session::settles_copy() {
  if (!replies_.has_probe()) {
    const std::uint64_t doubts = context_.services.backend.ticket_roll.doubts();
    if (proof_ == doubts) return true;
    if (obstacle_to_writing() != Wait::nothing) throw TooEarly();
    proof_ = doubts;
  }
  const std::optional<bool> is_primary = prove_primacy(context_, writer_, replies_);
  if (!is_primary) throw TooEarly();
  if (!*is_primary) proof_.reset();
  return *is_primary;
}

void Session::land_tickets(const WriteBatch& batch) {
  stubs_.on_answers(replies_.answered(), std::ranges::all_of(batch.outcomes, [](const writes::Outcome& each) {
                      return each.status == writes::Status::done || each.status == writes::Status::guard;
                    }));
}

void Session::launch_tickets() {
  if (!stubs_.launch()) refuse_copy();
}

void Session::put_tickets_away() {
  if (!transaction_ && !background_) stubs_.end_request(replies_.asked(), replies_.answered());
}

// For the request that was the first to spend its ticket. No other can be applied, whatever this node's role.
void Session::refuse_copy() { fail("{}", kSpent); }

void Session::check_identity(Bytes request, bool has_once) const {
  const bool has_ticket = transaction_ ? transaction_->has_ticket : has_spent_ticket_;
  if (has_once && has_ticket) fail("ERR a write takes ONCE or a ticket, not both");
  if (has_once || has_ticket) return;
  for (const writes::EncodedClause clause : writes::EncodedClauses(request)) {
    if (!writes::may_change(clause.verb()) && clause.verb() != writes::Verb::forget) continue;
    fail(
        "ERR a write needs ONCE or a ticket, or a resent copy would be applied too: put the reply of TICKET "
        "in "
        "WRITE TICKET ticket clause ..., or run tidecast write clause ...");
  }
}

}  // namespace tidecast::resp
