#pragma once

#include "disk/checkpoint_file.hpp"
#include "log/durable.hpp"
#include "log/ring.hpp"
#include "sim/world.hpp"
#include "table/table.hpp"

namespace tidecast::sim {

// What a voter's disk holds for certain. It outlasts incarnations, and a copy is a backup.
struct Folder {
  log::Promise promise;
  Buffer checkpoint;  // A snapshot's stream, or nothing.
  disk::CheckpointLabel label;
  Position log_start;
  Buffer log;             // Whole records.
  bool has_mark = false;  // The log has a segment, even if it has no record.
  bool lacks_promise = false;
  bool lacks_log = false;  // Its promise names a segment that has gone.
  // While it is made again. A start ignores the new log only if the promise says where the old one ended.
  bool has_new_log = false;
  std::optional<Position> old_end;

  bool has_log() const { return has_mark || !log.empty(); }

  Position log_end() const { return log_start + log.size(); }
  Bytes log_from(Position from) const { return Bytes(log).subspan(from - log_start); }
  // Drops records from the start while they end at or before `limit`.
  void trim(Position limit);

  // At least one of the promise, the checkpoint, and all or the start of the log.
  void delete_some(Dice& dice);
  // What a start takes from its promise.
  log::Promise standing_promise() const;
  // Whether a start finds that its files do not belong together.
  bool is_refused() const;

  // Does what disk::Disk does at a start. Throws an Error if it is refused or damaged.
  log::Recovered recover(table::Table& table, log::Ring& ring, const std::optional<log::Kept>& kept) const;
  // The same for Disk::reload().
  log::Point reload(table::Table& table, Position to) const;
};

// The records at the start of `records` that fit whole in `size` bytes.
Bytes whole_records(Bytes records, std::size_t size);

}  // namespace tidecast::sim
