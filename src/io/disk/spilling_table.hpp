#pragma once

#include <set>

#include "disk/owed_patches.hpp"
#include "disk/spill_file.hpp"
#include "snapshot/loader.hpp"
#include "writes/applier.hpp"

namespace tidecast::disk {

// A whole state in little memory, for the tools. A small table holds clients' records and the keys that were
// touched last, and the other keys lie in a SpillFile. Each key is brought into the table before it is used,
// so a node's own code makes every change, and sums every entry into the state hash.
// A large value is not brought in for each patch: its patches are owed until it is needed for more.
// See journal/spilling-tools.md.
//
// Invariant: each key is in the table or in the file, and never in both. Only one in the file is owed any.
class SpillingTable {
 public:
  static constexpr std::uint64_t kUsualBudget = 64 << 20;

  // Users' entries go to a file in `folder` whenever those in memory cost more than `budget`. The patches
  // that are owed may take as much again.
  explicit SpillingTable(std::filesystem::path folder, std::uint64_t budget = kUsualBudget);

  // As snapshot::load(), with all its checks. The table is empty.
  log::Point load(const Source& source, const snapshot::OmittedRecords& omitted = {});
  // As snapshot::write_still(), for a table of that capacity.
  void save(std::uint64_t capacity, const log::Point& applied, const Sink& sink);

  // Makes table() hold those of the record's keys that are `needed`. Returns its misfits. Throws if it is
  // malformed.
  using KeyTest = std::function<bool(std::string_view key)>;
  const std::set<Sequence>& prepare(const log::Record& record, const KeyTest& needed = {});
  // Applies the record that was prepared last, without those, as a node does. If it `is_strict`, it returns
  // false at a receipt that has no record to go to.
  [[nodiscard]] bool apply(const log::Record& record, bool is_strict = false);

  // For a user's key. A patch that does not fit is skipped.
  void change(const writes::Change& change, Sequence by);

  // Both are valid until the next call. The second makes the table hold that user's key, if it exists.
  table::Table& table() { return *table_; }
  const table::Table& table_with(std::string_view key);

  std::uint64_t used() const { return table_->used() + spilled_used_; }
  // This makes every patch that is owed.
  std::uint64_t hash();
  void for_each(const table::Visitor& visit);

 private:
  void load_entries(Bytes block);
  void replay(Bytes records, log::Point& replayed);
  log::Point finish(const log::Point& replayed, const snapshot::End& end);
  void plan(const log::Record& record, const KeyTest& needed = {});
  bool run_plan(const log::Record& record, bool skips_misfits);
  std::uint64_t stored_hash() const { return table_->hash() + spilled_hash_; }
  void prefetch(const table::Key& key) const;
  void bring_in(std::string_view key);
  bool reach_for_patch(std::string_view key, std::size_t end);
  void admit(std::string_view key, const table::Entry& entry);
  void pay_all();
  void put(const table::BareKey& key, const table::Entry& entry);
  void spill_if_full();
  void make_room(std::uint64_t bytes);
  void renew(std::uint64_t capacity, bool spills);

  const std::uint64_t budget_;
  SpillFile file_;
  std::uint64_t spilled_used_ = 0, spilled_hash_ = 0;
  std::unique_ptr<table::Table> table_;
  std::uint64_t renewals_ = 0;
  writes::Plan plan_;
  OwedPatches owed_;
  std::vector<writes::Plan::Step> to_owe_;  // The steps that were taken out of the plan.
  std::set<Sequence> misfits_;              // Of the plan's record.
};

}  // namespace tidecast::disk
