#pragma once

#include <array>

#include "table/view.hpp"
#include "writes/request_format.hpp"

namespace tidecast::writes {

// Hides cache misses by fetching the entries of many clauses' keys at once.
//
// Call begin(), add() for each clause and fetch(). Then call next() for each clause, in the same order.
class Lookahead {
 public:
  explicit Lookahead(const table::View& table) : table_(table) {}

  void begin() { added_ = wanted_ = next_ = 0; }

  // Takes no branch on the clause.
  [[gnu::always_inline]] void add(const EncodedClause& clause, bool is_wanted) {
    const auto key_end =
        static_cast<std::uint16_t>(table::kKeyOffset + round_up(clause.key().size(), table::kBlock));
    const std::uint32_t offset = std::min<std::uint32_t>(clause.offset(), kMaxValueBytes - 1);
    touches_[wanted_ % kMostClauses] = {clause.hash(),
                                        (key_end + offset) & -std::uint32_t{clause.reads_number()}, key_end,
                                        static_cast<std::uint16_t>(added_++ % kMostClauses)};
    wanted_ += is_wanted;
  }

  // The loops are short: a prefetch holds up the processor until its address is translated, and only those
  // issued close together overlap that wait.
  void fetch() {
    const std::span touches(touches_.data(), std::min(wanted_, kMostClauses));
    for (const Touch& touch : touches) table_.prefetch_slot(touch.hash);
    for (const Touch& touch : touches) probed_[touch.clause] = table_.probe(touch.hash);
    for (const Touch& touch : touches) __builtin_prefetch(entry_of(touch));
    for (const Touch& touch : touches) {
      __builtin_prefetch(entry_of(touch) + touch.key_end - 1);
      __builtin_prefetch(entry_of(touch) + touch.read);
    }
  }

  // The slot where the key probably is, if it was wanted. It is always one of the table's.
  std::uint64_t next() { return probed_[next_++ % kMostClauses]; }

 private:
  // Two full batches of the shortest clauses, or a write of the most. With more, some take their misses.
  static constexpr std::size_t kMostClauses = 1024;

  struct Touch {
    std::uint64_t hash;
    std::uint32_t read;     // From the entry's start, the int64 that it reads. 0 if it reads none.
    std::uint16_t key_end;  // The same.
    std::uint16_t clause;
  };

  const std::byte* entry_of(const Touch& touch) const {
    return table_.at(table_.entry_in(probed_[touch.clause]));
  }

  const table::View& table_;
  std::array<Touch, kMostClauses> touches_{};
  std::array<std::uint64_t, kMostClauses> probed_{};
  std::size_t added_ = 0, wanted_ = 0, next_ = 0;
};

}  // namespace tidecast::writes
