#pragma once

#include <optional>

#include "writes/batch_log.hpp"

namespace tidecast::writes {

struct Decided {
  Bytes changes;              // All or part of the body of a `writes` record.
  std::uint64_t numbers = 0;  // Sequence numbers used.
  table::Totals totals;       // The table's, after them.
  std::uint64_t freed = 0;    // No less than the room that they gave up, whatever else they took.
};

// What the sequencer keeps of a batch, from evaluating it until its part of the log is complete.
struct alignas(2 * kCacheLine) Run {
  // For any thread, once the run is sealed. Empty if the table or the batch is damaged.
  //
  // The batch is checked after its last use, so that no damage comes too late to be seen.
  std::optional<Decided> close() {
    const Draft::View& draft = requests->draft;
    if (!totals || !draft.is_intact(requests->bytes) ||
        (has_read_past_head && !draft.has_intact_requests(requests->bytes)))
      return std::nullopt;
    return Decided{log.close(), last - before, *totals, freed};
  }
  void drop_outcomes() const { outcomes->resize(earlier_outcomes); }

  const Requests* requests = nullptr;
  std::vector<Outcome>* outcomes = nullptr;
  std::size_t earlier_outcomes = 0;
  Sequence before, last;
  std::uint64_t freed = 0;
  // The digest of the shards' findings, if they have decided it, until the sequencer looks for itself.
  std::optional<std::uint64_t> believed;
  bool has_read_past_head = false;      // Of its requests.
  std::optional<table::Totals> totals;  // Once it is sealed, unless it has met damage.
  BatchLog log;
  table::Arena lengthened;
};

}  // namespace tidecast::writes
