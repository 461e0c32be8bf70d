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

void Session::submit_write(Words clauses, std::span<const std::uint16_t> parts) {
  WriteBuilder::Tally tally;
  const Bytes request = context_.builder.encode(clauses, tally, scope_);
  check_identity(request, tally.once.has_value());
  writer_.uses_once |= tally.once.has_value();
  context_.submitter.add(writer_, request, tally.forgets);
  replies_.await(parts);
  renew_patience();
}

Wait Session::write(Words words) { return write_clause(spend_ticket(words.subspan(1))); }

Wait Session::write_clause(Words clauses) {
  if (transaction_ && transaction_->is_in_doubt) refuse_copy();
  const Wait wait = transaction_ ? room_to_queue(Transaction::size_of(clauses)) : room_to_write();
  if (wait != Wait::nothing) return wait;
  if (transaction_) {
    transaction_->queue_write(clauses, context_.builder, scope_);
    replies_.next().status("QUEUED");
  } else {
    submit_write(clauses, {});
  }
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
  if (!transaction_) fail("ERR EXEC without MULTI");
  if (transaction_->is_in_doubt) refuse_copy();
  Wait wait = Wait::nothing;
  if (transaction_->spoiled) {
    replies_.next().error("EXECABORT Transaction discarded because of previous errors.");
  } else if (transaction_->has_writes()) {
    std::vector<std::string_view>& queued = context_.queued_words;
    transaction_->list_words(queued);
    wait = room_to_write();
    if (wait == Wait::nothing) submit_write(queued, transaction_->parts());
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
