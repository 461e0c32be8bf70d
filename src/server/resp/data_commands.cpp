// Reads, writes and transactions.
#include "resp/session.hpp"

namespace tidecast::resp {

Wait Session::room_to_write() const {
  // No more than the window, so every write that a lost connection leaves in doubt can be sent again.
  if (replies_.awaited() >= kOnceWindow || writer_.bytes_out >= context_.memory.share()) {
    return Wait::answers;
  }
  return context_.submitter.has_room() ? Wait::nothing : Wait::channel;
}

Wait Session::room_to_queue(Words words) const {
  if (!context_.memory.exhausted()) return Wait::nothing;
  std::size_t size = transaction_->size();
  for (const std::string_view word : words) size += sizeof(std::uint32_t) + word.size();
  return size > std::max(transaction_->capacity(), Memory::kAllowance) ? Wait::memory : Wait::nothing;
}

void Session::submit_write(Words clauses, Replies::Form form) {
  WriteBuilder::Tally tally;
  const auto parsed = context_.builder.parse(clauses, tally);
  context_.submitter.add(writer_, [&](Buffer& requests) { writes::encode_write(parsed, requests); });
  replies_.await(form);
  renew_patience();
}

Wait Session::write(Words words) { return write_clause(words.subspan(1)); }

Wait Session::write_clause(Words clauses) {
  if (const Wait wait = transaction_ ? room_to_queue(clauses) : room_to_write(); wait != Wait::nothing) {
    return wait;
  }
  if (transaction_) {
    transaction_->queue_write(clauses, context_.builder);
    replies_.next().status("QUEUED");
  } else {
    submit_write(clauses, {});
  }
  return Wait::nothing;
}

Wait Session::last_once(Words words) {
  check_key(words[1]);
  if (const Wait wait = room_to_write(); wait != Wait::nothing) return wait;
  context_.submitter.add(writer_, [&](Buffer& requests) { writes::encode_last_once(words[1], requests); });
  replies_.await({.question = 1});
  return Wait::nothing;
}

Wait Session::read(Words words) { return read_or_queue(0, words.subspan(1)); }

Wait Session::read_after(Words words) {
  return read_or_queue(to_number(words[1], "a sequence number", 0, kMaxSequence), words.subspan(2));
}

Wait Session::read_or_queue(std::uint64_t after, Words keys) {
  if (keys.size() > kMaxReadKeys) fail("ERR too many keys: the limit is {} in a read", kMaxReadKeys);
  for (const std::string_view key : keys) check_key(key);
  if (!transaction_) return serve_read(after, keys, {});
  if (const Wait wait = room_to_queue(keys); wait != Wait::nothing) return wait;
  transaction_->queue_read(after, keys);
  replies_.next().status("QUEUED");
  return Wait::nothing;
}

// `parts` divides the keys among the commands of a transaction, and is empty for a lone read.
Wait Session::serve_read(std::uint64_t after, Words keys, std::span<const std::uint16_t> parts) {
  if (replies_.awaited() > 0) return Wait::answers;
  const Reading reading = context_.reader.read_after(after, keys);
  const std::uint64_t wanted = std::max(after, replies_.last_written());
  if (!reading || reading.sequence < wanted) return refuse_read(reading, wanted);

  std::size_t size = Encoder::kMostFraming * (keys.size() + 2 * parts.size() + 2);
  for (const auto& value : reading.values) size += value ? value->size() : 0;
  if (size > Memory::kAllowance && context_.memory.exhausted()) return Wait::memory;
  replies_.ready().reserve(size);

  Encoder out = replies_.next();
  auto values = reading.values;
  const auto encode = [&](std::size_t count) {
    out.array(1 + count);
    out.integer(reading.sequence);
    for (const auto& value : values.first(count)) value ? out.bulk(*value) : out.nil();
    values = values.subspan(count);
  };
  parts.empty() ? encode(keys.size()) : out.array(parts.size());
  for (const std::size_t count : parts) encode(count);
  ++context_.reads_served;
  renew_patience();
  return Wait::nothing;
}

// Each number is asked about, since a lower one may have been discarded though the highest was not.
Wait Session::serve_queued_reads(Words keys) {
  if (replies_.awaited() > 0) return Wait::answers;
  std::uint64_t highest = 0;
  for (const std::uint64_t after : transaction_->afters()) {
    if (const Reading reading = context_.reader.read_after(after, Words{}); !reading)
      return refuse_read(reading, after);
    highest = std::max(highest, after);
  }
  return serve_read(highest, keys, transaction_->reads());
}

// Reads that arrived together share one wait, or a pipeline would be refused one patience at a time.
Wait Session::refuse_read(const Reading& reading, std::uint64_t wanted) {
  if (reading.refusal == Refusal::discarded) {
    replies_.next().error(
        "ERR DISCARDED that sequence number was discarded by a power cut, a restore or a recovery");
    return Wait::nothing;
  }
  const Instant now = Clock::now();
  if (!patience_ends_) patience_ends_ = now + patience_;
  if (now < *patience_ends_) return Wait::freshness;
  ++context_.reads_refused;
  replies_.next().error(reading.refusal == Refusal::stale
                            ? fmt::format("STALE {} {}", reading.reason, reading.age_us)
                            : fmt::format("BEHIND this node has not reached {}", wanted));
  return Wait::nothing;
}

Wait Session::patience(Words words) {
  patience_ = std::chrono::microseconds(to_number(words[1], "patience, in microseconds,", 0, 60s / 1us));
  renew_patience();
  return reply_ok();
}

Wait Session::multi(Words /*words*/) {
  transaction_.emplace(context_.memory);
  return reply_ok();
}

Wait Session::exec(Words /*words*/) {
  if (!transaction_) fail("ERR EXEC without MULTI");
  std::vector<std::string_view>& queued = context_.queued_words;
  transaction_->list_words(queued);
  Wait wait = Wait::nothing;
  if (transaction_->spoiled) {
    replies_.next().error("EXECABORT Transaction discarded because of previous errors.");
  } else if (transaction_->writes() > 0) {
    wait = room_to_write();
    if (wait == Wait::nothing) submit_write(queued, {static_cast<std::uint32_t>(transaction_->writes())});
  } else if (!transaction_->reads().empty()) {
    wait = serve_queued_reads(queued);
  } else {
    replies_.next().array(0);
  }
  if (wait == Wait::nothing) transaction_.reset();
  return wait;
}

Wait Session::discard(Words /*words*/) {
  if (!transaction_) fail("ERR DISCARD without MULTI");
  transaction_.reset();
  return reply_ok();
}

}  // namespace tidecast::resp
