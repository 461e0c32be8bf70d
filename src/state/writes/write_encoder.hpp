#pragma once

#include "base/short_bytes.hpp"
#include "writes/body_hash.hpp"
#include "writes/request_format.hpp"

namespace tidecast::writes {

// Lays one write out, clause by clause, under the rules of encode_write(). It is inline so that a caller who
// knows the verb pays for no other.
class WriteEncoder {
 public:
  // The most that a clause adds to its key and bytes.
  static constexpr std::size_t kMostFraming = sizeof(ClauseHead) + std::max(sizeof(Sender), sizeof(ClientId));

  // `room` must hold all that is added.
  explicit WriteEncoder(std::byte* room) : start_(room), last_(room), end_(room) {}

  [[gnu::always_inline]] void add(const Clause& clause) {
    last_ = end_;
    store_at<std::uint64_t>(last_ + offsetof(ClauseHead, hash), 0);
    store_at(last_ + offsetof(ClauseHead, number), clause.number);
    store_at(last_ + offsetof(ClauseHead, offset), clause.offset);
    store_at<std::uint16_t>(last_ + offsetof(ClauseHead, key_size), clause.key.size());
    store_at(last_ + offsetof(ClauseHead, verb), clause.verb);
    store_at<std::uint8_t>(last_ + offsetof(ClauseHead, ends_request), 0);
    std::byte* const bytes = copy_short(to_bytes(clause.key), last_ + sizeof(ClauseHead));
    end_ = put_bytes(clause, bytes);
    store_at<std::uint32_t>(last_ + offsetof(ClauseHead, bytes_size), end_ - bytes);
  }

  // The clause that was added last.
  std::byte* last() const { return last_; }
  // Bytes may be put there, and then added to that clause's.
  std::byte* end() const { return end_; }
  [[gnu::always_inline]] void extend(std::size_t size) {
    std::byte* const field = last_ + offsetof(ClauseHead, bytes_size);
    store_at<std::uint32_t>(field, load<std::uint32_t>(field) + size);
    end_ += size;
  }

  // A ONCE write gets that hash, or else the hash of its other clauses as they lie here.
  [[gnu::always_inline]] Bytes finish(std::optional<std::uint64_t> hash = {}) {
    if (end_ == start_) add({.verb = kNoClauses});
    store_at<std::uint8_t>(last_ + offsetof(ClauseHead, ends_request), 1);
    if (const EncodedClause first(start_); first.verb() == Verb::once)
      store_at(start_, hash ? *hash : BodyHash::of({first.end(), end_}).bits);
    return {start_, end_};
  }

 private:
  [[gnu::always_inline]] static std::byte* put_bytes(const Clause& clause, std::byte* at) {
    if (!names_client(clause.verb)) return copy_short(to_bytes(clause.bytes), at);
    if (clause.verb == Verb::forget) return copy_short(bytes_of(client_id(clause.key)), at);
    const std::size_t size = clause.verb == Verb::claim ? sizeof(Sender) : offsetof(Sender, since);
    return copy_short(bytes_of(Sender{clause.claim, clause.since}).first(size), at);
  }

  std::byte *start_, *last_, *end_;
};

}  // namespace tidecast::writes
