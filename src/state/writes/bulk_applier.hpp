#pragma once

#include "base/gang.hpp"
#include "log/point.hpp"
#include "writes/applier_queue.hpp"

namespace tidecast::writes {

// Applies a long log to a table that nobody reads yet, on several threads: for recovery, and for loads.
class BulkApplier {  // NOLINT(clang-analyzer-optin.performance.Padding): its parts are aligned.
 public:
  // One for each core, up to the number at which the disk is the limit.
  static std::size_t usual_threads();

  // The caller's is one of the `threads`.
  BulkApplier(table::Table& table, bool skips_misfits, std::size_t threads = usual_threads());
  // With the caller's gang.
  BulkApplier(table::Table& table, bool skips_misfits, Gang& gang);

  // Does what Applier::apply() would for each of these whole records, or replay() if it skips misfits.
  // Moves `point` past them, and throws if they do not follow it.
  [[nodiscard]] bool run(Bytes records, log::Point& point);

 private:
  bool lead(Bytes records);
  void help(std::size_t applier);
  // Until the queue has room for another record, or else is at rest. False if a record has failed.
  bool work(bool until_at_rest);
  bool stand_in();

  std::optional<Gang> own_gang_;
  Gang& gang_;
  Applier whole_;
  ApplierQueue queue_;
  std::atomic<bool> is_running_{false};
  std::array<std::atomic<bool>, table::Shares::kMost> has_helper_{};
};

}  // namespace tidecast::writes
