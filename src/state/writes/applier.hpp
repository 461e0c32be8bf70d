#pragma once

#include <list>
#include <optional>

#include "log/record.hpp"
#include "table/table.hpp"
#include "writes/plan.hpp"

namespace tidecast::writes {

// Applies log records to a table: the same code on every node, in recovery and in snapshots.
class Applier {
 public:
  // A patch that does not fit an undamaged table comes from a primary whose table was wrong, or else the log
  // is not that table's. A node knows its own log, and every node must get past all that is committed. So
  // there the patch is left out, which gives every sound table the same state.
  enum class Source { any_log, own_log };

  explicit Applier(table::Table& table, Source source = Source::any_log);

  // Optional: warms the cache for a record that will be applied soon. Changes nothing.
  // Several may be prepared, in order, and any of them may be abandoned. A record's slots are fetched at once
  // and its entries during the next call, so that neither call waits for memory.
  void prepare(const log::Record& record);
  bool can_prepare() const { return prepared_.size() < kMostPrepared; }

  // Applies a record of any kind, and publishes its last number. False if a change is malformed or does not
  // fit, which means that the table is damaged.
  [[nodiscard]] bool apply(const log::Record& record);

  // The same, over a snapshot that is still loading, whose entries may be missing or newer than the record:
  // patches that do not fit are skipped. False if a change is malformed or memory runs out.
  [[nodiscard]] bool replay(const log::Record& record);

  // Either of those, with a plan made of the record already, of which some patches may have been made too.
  [[nodiscard]] bool run(const log::Record& record, Plan& plan, bool skip_misfits);

  // For a patch of write `by` that did not fit. True if it may be left out, and then the table is withdrawn.
  [[nodiscard]] bool pass_over(const table::Key& key, Sequence by);
  // The last write that lost a patch so, since the last call.
  std::optional<Sequence> take_passed_over() { return std::exchange(passed_over_, std::nullopt); }

 private:
  static constexpr std::size_t kMostPrepared = 64;

  struct Prepared {
    Plan plan;
    std::optional<std::uint64_t> guessed;  // The table's compactions() when its entries were prefetched.
  };

  void guess(Prepared& prepared);
  bool run(const log::Record& record, bool skip_misfits);
  Prepared* take_prepared(const log::Record& record);
  bool follow_unprepared(Plan& plan, bool skip_misfits);
  bool follow(const Plan& plan, std::span<Plan::Step> steps, std::uint64_t guessed, bool skip_misfits);
  bool perform(const Plan& plan, const Plan::Step& step, bool skip_misfits);

  table::Table& table_;
  const Source source_;
  std::optional<Sequence> passed_over_;
  Plan unprepared_;
  std::list<Prepared> prepared_;  // In the records' order.
  std::list<Prepared> spare_;     // The one last used, which is still in the cache, comes first.
};

}  // namespace tidecast::writes
