#pragma once

#include "store/overlay.hpp"
#include "store/prefetch.hpp"
#include "store/request_format.hpp"

namespace tidecast::store {

// Hides the sequencer's cache misses by running ahead of the clause being decided, in three stages: the
// requests, which another core wrote; each key's slot; and its entry.
class Lookahead {
 public:
  [[gnu::always_inline]] Lookahead(const table::Table& table, const Overlay& overlay, Bytes requests)
      : table_(table),
        overlay_(overlay),
        end_(requests.data() + requests.size()),
        fetched_(requests.data()),
        slot_at_(requests.data()),
        entry_at_(requests.data()) {
    burst_of_slots();
  }

  // Before each clause.
  [[gnu::always_inline]] void advance() {
    if (clauses_++ % kPrefetchBurst != 0) return;
    const std::byte* slots_end = slot_at_;
    burst_of_slots();
    while (entry_at_ != slots_end) next_entry();
  }

 private:
  static constexpr std::ptrdiff_t kLeadBytes = 2048;

  static std::size_t bytes_read(const EncodedClause& clause) {
    if (clause.verb() == Verb::put) return clause.bytes().size();
    return clause.verb() >= Verb::add && clause.verb() <= Verb::at_least ? sizeof(std::int64_t) : 0;
  }

  [[gnu::always_inline]] void burst_of_slots() {
    for (std::size_t i = 0; i < kPrefetchBurst && slot_at_ != end_; ++i) next_slot();
  }

  [[gnu::always_inline]] void next_slot() {
    if (fetched_ - slot_at_ < kLeadBytes / 2) {
      fetched_ = std::max(fetched_, slot_at_);
      const std::ptrdiff_t bytes = std::min(kLeadBytes, end_ - fetched_);
      for (std::ptrdiff_t ahead = 0; ahead < bytes; ahead += kCacheLine) __builtin_prefetch(fetched_ + ahead);
      fetched_ += bytes;
    }
    const EncodedClause clause(slot_at_);
    slot_at_ = clause.end();
    if (clause.names_client()) return;
    table_.prefetch_slot(clause.hash());
    overlay_.prefetch_slot(clause.hash());
  }

  [[gnu::always_inline]] void next_entry() {
    const EncodedClause clause(entry_at_);
    entry_at_ = clause.end();
    if (clause.names_client()) return;
    table_.prefetch_entry(table_.guess(clause.hash()), clause.key().size(), clause.offset(), bytes_read(clause));
    overlay_.prefetch_entry(clause.hash());
  }

  const table::Table& table_;
  const Overlay& overlay_;
  const std::byte* end_;
  const std::byte* fetched_;
  const std::byte* slot_at_;
  const std::byte* entry_at_;
  std::size_t clauses_ = 0;
};

}  // namespace tidecast::store
