#pragma once

#include <array>

#include "log/record.hpp"
#include "table/table.hpp"
#include "writes/plan.hpp"

namespace tidecast::writes {

// Applies log records to a table: the same code on every node, in recovery and in snapshots.
class Applier {
 public:
  explicit Applier(table::Table& table);

  // Optional: warms the cache for a record that will be applied soon. Changes nothing.
  // Several may be prepared, in order. Any of them may be abandoned.
  void prepare(const log::Record& record);

  // Applies a record of any kind, and publishes its last number. False if a change is malformed or does not
  // fit, which means that the table is damaged.
  [[nodiscard]] bool apply(const log::Record& record);

  // The same, over a snapshot that is still loading, whose entries may be missing or newer than the record:
  // patches that do not fit are skipped. False if a change is malformed or memory runs out.
  [[nodiscard]] bool replay(const log::Record& record);

  // Either of those, with a plan made of the record already, of which some patches may have been made too.
  [[nodiscard]] bool run(const log::Record& record, Plan& plan, bool skip_misfits);

 private:
  static constexpr std::size_t kMostPrepared = 16;

  bool run(const log::Record& record, bool skip_misfits);
  Plan* take_prepared(const log::Record& record);
  bool follow(Plan& plan, bool is_warm, bool skip_misfits);
  bool perform(const Plan& plan, const Plan::Step& step, bool skip_misfits);

  table::Table& table_;
  Plan unprepared_;
  std::array<Plan, kMostPrepared> prepared_;  // A queue of [oldest_, next_), in the records' order.
  std::size_t oldest_ = 0;
  std::size_t next_ = 0;
};

}  // namespace tidecast::writes
