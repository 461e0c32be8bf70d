// A copy of the header of a log's last synced batch, in a file of its own. With it, not even damage that
// leaves that batch's sectors as if unwritten passes for a torn write.
//
// It is written after the batch's sync. A voter syncs it only after batches that shared a sync, so it usually
// costs no wait for the disk. It may be old, torn or missing, and then shows less. But it never names a batch
// that was not synced.
#pragma once

#include <functional>

#include "wal/survey.hpp"

namespace tidecast::wal {

constexpr const char* kLastBatchFile = "last-batch";

class LastBatch {
 public:
  explicit LastBatch(Directory folder) : folder_(std::move(folder)) {}

  // False if that fails, as on a full disk.
  bool note(const BatchHeader& synced);
  // Durable on return, and throws if it fails. Calls `on_synced` after each wait for the disk.
  void save(const BatchHeader& synced, const std::function<void()>& on_synced = [] {});
  // Notes the last batch again if the file has been removed, moved or changed since.
  void mend();

 private:
  void close();
  // Whether the name still leads to `file_`.
  bool is_in_place() const;

  Directory folder_;
  Fd file_;
  std::optional<BatchHeader> noted_;  // In `file_`.
  bool is_name_synced_ = false;
};

// Gives the file its name, if it has none. Once the folder is synced, no power cut takes that away.
void create_last_batch(const Directory& folder);
std::optional<BatchHeader> read_last_batch(const Directory& folder);

// For a log that nobody writes. Throws Damage if it ends before a batch of its newest segment that was
// synced.
void expect_last_batch(const Directory& folder, const Survey& log);

}  // namespace tidecast::wal
