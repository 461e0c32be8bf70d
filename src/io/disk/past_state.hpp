#pragma once

#include "disk/past_options.hpp"
#include "disk/snapshot_file.hpp"
#include "disk/spilling_table.hpp"
#include "disk/stored_log.hpp"

namespace tidecast::disk {

// The state at some write or time: a backup, and a log that is of its history.
class PastState {
 public:
  // Opens the files, and loads the backup. The table spills into that folder.
  PastState(const PastOptions& options, const std::filesystem::path& spill);

  // Goes on to the state that the options name, or throws. So it does if a write needs more than `memory`.
  void roll_forward(std::uint64_t memory = table::Table::kMaxCapacity);

  SnapshotFile backup;
  std::optional<StoredLog> log;
  SpillingTable table;
  log::Point point;
  Epoch newest_epoch;  // Of either input, after roll_forward().

 private:
  void apply_log(StoredLog& old, Sequence until, std::uint64_t memory);

  const PastOptions options_;
};

}  // namespace tidecast::disk
