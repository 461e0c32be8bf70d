#pragma once

#include <array>

#include "writes/overlay.hpp"

namespace tidecast::writes {

// Hides the sequencer's cache misses by fetching what the next clauses will read, all at once.
//
// A connection's batch holds only a write or two unless the primary is behind, so one fetch covers as many
// batches as are waiting.
class Lookahead {
 public:
  Lookahead(const table::View& table, const Overlay& overlay) : table_(table), overlay_(overlay) {}

  // For the batches that are decided next, in order.
  void fetch(std::span<const Bytes> batches);

  // Called once for each clause. Returns the slot where its key probably is, and always one of the table's.
  std::uint64_t next() { return probed_[next_++ % kMostClauses]; }

 private:
  // Two full batches of the shortest clauses, or a write of the most. Any further clauses take their misses.
  static constexpr std::size_t kMostClauses = 1024;

  struct Touch {
    std::uint64_t hash;
    std::uint32_t read;     // From the entry's start, the int64 that it reads. 0 if it reads none.
    std::uint16_t key_end;  // The same.
    std::uint16_t clause;
  };

  std::span<const Touch> list(std::span<const Bytes> batches);

  const table::View& table_;
  const Overlay& overlay_;
  std::array<Touch, kMostClauses> touches_{};
  std::array<std::uint64_t, kMostClauses> probed_{};
  std::size_t next_ = 0;
};

}  // namespace tidecast::writes
