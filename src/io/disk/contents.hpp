#pragma once

#include <functional>

#include "disk/checkpoint_file.hpp"
#include "disk/promise_file.hpp"
#include "wal/catalog.hpp"

namespace tidecast::disk {

// Why a start refuses a folder whose files are each sound. No I/O, so the simulator asks too.
enum class Flaw { none, no_log, log_starts_late, log_ends_early };
// `log` is the first and last position of the log, if it has any segment.
Flaw find_flaw(const log::Promise& promise, const CheckpointLabel& checkpoint,
               std::optional<std::pair<Position, Position>> log);

// What a start takes from the promise of a folder whose remake did not finish, if the old files ended at
// `old_end`. A voter may have joined with the new ones only, and a folder that holds nothing has not.
log::Promise promise_for_old_files(log::Promise promise, Position old_end);

// What a used folder holds. Reading it changes nothing, and throws wal::Damage if its parts do not agree.
struct Contents {
  // `known_end` is where a clean stop left its log, if one did.
  explicit Contents(const Folder& folder, std::optional<Position> known_end = {});
  // For a survivor, whose checkpoint and later log are enough. If an older segment cannot be opened, the log
  // starts after it, and a spare that cannot be opened is ignored.
  struct Salvage {};
  Contents(const Folder& folder, Salvage salvage);
  // Ignores whatever the folder holds, for a log that will start at `first_segment`.
  Contents(const Folder& folder, std::uint64_t first_segment)
      : checkpoint{.first_segment = first_segment},
        log{.next_number = first_segment},
        catalog(folder.directory(), log, {}) {}

  using Visit = std::function<void(const log::Record&)>;
  // Checks and visits the records from `from` to the end of the log.
  void for_each_record(Position from, const Visit& visit);
  // Checks the log that recovery needs, and returns its end.
  log::Point find_end();

  bool has_checkpoint() const { return checkpoint.stream_bytes > 0; }
  void tell_of_old_damage() const;
  // Throws wal::Damage if the log may have lost its end, and the file that would tell has gone: `last-batch`,
  // or the first spare of an old folder. A salvage passes that.
  void expect_sure_end(const Folder& folder) const;

  log::Promise promise;
  Manifest manifest;
  CheckpointLabel checkpoint;             // Without one, it ends at the empty state.
  std::optional<wal::Damage> old_damage;  // What a salvage has passed over.
  wal::Survey log;
  wal::Catalog catalog;

 private:
  Contents(const Folder& folder, const PromiseFile& file, std::optional<Position> known_end, bool salvages);
  wal::Survey survey(const Folder& folder, std::optional<Position> known_end, bool salvages);
  void expect_newest_segment(const Folder& folder) const;
  wal::Damage damaged_end(const Folder& folder) const;
};

// Removes what crashes left behind, and syncs the rest. Returns the promise, open for saving.
PromiseFile settle(const Folder& folder, const Contents& contents);

}  // namespace tidecast::disk
