// Writes and transactions.
#include "resp/session.hpp"

namespace tidecast::resp {

Wait Session::room_to_write() {
  const Wait wait = obstacle_to_writing();
  if (held_since_) [[unlikely]] {
    context_.services.backend.client_counters.waited_for_answers_ns += (context_.now - *held_since_) / 1ns;
    held_since_.reset();
  }
  if (wait != Wait::nothing) held_since_ = context_.now;
  return wait;
}

Wait Session::obstacle_to_writing() const {
  // No more than the window, so every ONCE write that a lost connection leaves in doubt can be sent again.
  if (writer_.uses_once && replies_.awaited() >= kOnceWindow) return Wait::answers;
  if (writer_.bytes_out >= context_.memory.share()) return Wait::answers;
  if (writer_.bytes_out > 0 && context_.submitter.is_crowded()) return Wait::answers;
  return context_.has_room_to_write() ? Wait::nothing : Wait::channel;
}

Wait Session::room_to_queue(std::size_t bytes) {
  const std::size_t size = transaction_->size() + bytes;
  if (size <= std::max(transaction_->capacity(), Memory::kAllowance)) return Wait::nothing;
  return grant_.covers(std::min(2 * size, Grant::kWholeRequest)) ? Wait::nothing : Wait::memory;
}

// The layouts that refused the write may be outdated, this node may not be the primary, or the write may be a
// copy that has an outcome. So the sequencer is asked first, and the connection's later requests wait.
Wait Session::ask_about(const WriteBuilder::Refused& refused, std::span<const std::uint16_t> parts) {
  context_.submitter.add_alone(writer_, refused.question, writes::Purpose::question, context_.layouts.get());
  replies_.await(parts);
  refusal_ = refused.what();
  return Wait::answers;
}

// Empty if the write must be built again.
std::optional<Wait> Session::follow_answer() {
  if (replies_.awaited() > 0) return Wait::answers;
  const std::string refusal = std::exchange(refusal_, {});
  const writes::Status status = replies_.last_outcome().status;
  if (status == writes::Status::confirmed) fail("{}", refusal);
  if (status != writes::Status::other_layouts) return Wait::turn;
  context_.layouts.doubt();
  return std::nullopt;
}

Wait Session::submit_write(const auto& clauses, std::span<const std::uint16_t> parts) try {
  if (!refusal_.empty()) [[unlikely]] {
    if (const std::optional<Wait> wait = follow_answer()) return *wait;
  }
  if (const Wait wait = room_to_write(); wait != Wait::nothing) return wait;
  WriteBuilder::Tally tally;
  const Bytes request = context_.builder.encode(clauses, tally, scope_, *context_.layouts.newest());
  check_identity(request, tally.once.has_value());
  if (stubs_.has_present()) launch_tickets();
  writer_.uses_once |= tally.once.has_value();
  context_.submitter.add(writer_, request, tally.forgets, stubs_.oldest());
  replies_.await(parts);
  renew_patience();
  return Wait::nothing;
} catch (const WriteBuilder::Refused& refused) {
  return ask_about(refused, parts);
}

Wait Session::write_binary(const BinaryRequest& request) {
  if (request.head.kind != binary::Head::kWrite)
    fail("ERR unknown kind of binary request: {}", request.head.kind + 0);
  if (transaction_) fail("ERR a binary request is not allowed inside MULTI");
  return submit_write(request, {});
}

Wait Session::write_fields(Words words) {
  if (std::ssize(words) != 3 + 2 * to_number(words[2], "a count of fields", 1, layouts::Layout::kMostFields))
    fail("ERR wrong number of arguments: give as many names and values as the count says");
  return write_clause(words);
}

// A client that reconnects within a MULTI sends the rest without it, and the command that has the identity
// would then be applied without the others, or in spite of a DISCARD. Even a bare ONCE would leave a receipt
// that approves the whole. So that command must say that it is a part.
Wait Session::write(Words words) {
  const bool is_part = words.size() > 2 && is(words[1], "INMULTI");
  const Words sent = words.subspan(is_part ? 2 : 1);
  const Words clauses = spend_ticket(sent);
  if (is_part && !transaction_) {
    if (has_spent_ticket_) refuse_copy();
    fail(
        "UNKNOWN INMULTI without MULTI: this copy changed nothing, but an earlier one may have been applied");
  }
  if (transaction_ && !is_part && (is(sent[0], "TICKET") || is(sent[0], "ONCE"))) {
    fail(
        "ERR in a MULTI, a command with ONCE or a ticket must start WRITE INMULTI, or a lost connection "
        "could "
        "leave it to be applied alone");
  }
  return write_clause(clauses);
}

Wait Session::write_clause(Words clauses) {
  if (!transaction_) return submit_write(clauses, {});
  if (!transaction_->doubt.empty()) fail("{}", transaction_->doubt);
  if (const Wait wait = room_to_queue(Transaction::size_of(clauses)); wait != Wait::nothing) return wait;
  transaction_->queue_write(clauses, context_.builder, scope_, *context_.layouts.newest());
  replies_.next().status("QUEUED");
  return Wait::nothing;
}

Wait Session::last_once(Words words) {
  check_key(words[1]);
  scope_.check_name(words[1]);
  if (const Wait wait = room_to_write(); wait != Wait::nothing) return wait;
  Buffer request;
  writes::encode_last_once(words[1], request);
  context_.submitter.add(writer_, request);
  replies_.await_answer();
  return Wait::nothing;
}

Wait Session::multi(Words /*words*/) {
  transaction_.emplace(context_.memory);
  return reply_ok();
}

Wait Session::exec(Words /*words*/) try {
  // A stock client may have sent it again, on a new connection.
  if (!transaction_)
    fail(
        "UNKNOWN EXEC without MULTI: an earlier copy may have been applied, or may yet be: spend its ticket "
        "at the primary, or send the whole again with the same ONCE");
  if (!transaction_->doubt.empty()) fail("{}", transaction_->doubt);
  Wait wait = Wait::nothing;
  if (transaction_->spoiled) {
    replies_.next().error("EXECABORT Transaction discarded because of previous errors.");
  } else if (transaction_->has_writes()) {
    std::vector<std::string_view>& queued = context_.queued_words;
    transaction_->list_words(queued);
    wait = submit_write(Words(queued), transaction_->parts());
  } else if (transaction_->has_reads()) {
    wait = serve_queued_reads();
  } else {
    replies_.next().array(transaction_->parts().size());
    for (std::size_t selects = transaction_->parts().size(); selects > 0; --selects) reply_ok();
  }
  if (wait == Wait::nothing || wait == Wait::turn) transaction_.reset();
  return wait;
} catch (const Error&) {
  transaction_.reset();  // The error is its reply.
  throw;
}

Wait Session::discard(Words /*words*/) {
  if (!transaction_) fail("ERR DISCARD without MULTI");
  transaction_.reset();
  return reply_ok();
}

}  // namespace tidecast::resp
