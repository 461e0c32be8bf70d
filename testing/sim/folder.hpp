#pragma once

#include "log/durable.hpp"
#include "log/ring.hpp"
#include "sim/world.hpp"
#include "table/table.hpp"

namespace tidecast::sim {

// What a voter's disk holds for certain. It outlasts incarnations, and a copy is a backup.
struct Folder {
  log::Promise promise;
  Buffer checkpoint;  // A snapshot's stream, or nothing.
  Position checkpoint_end;
  Position log_start;
  Buffer log;  // Whole records.

  Position log_end() const { return log_start + log.size(); }
  Bytes log_from(Position from) const { return Bytes(log).subspan(from - log_start); }
  // Drops records from the start while they end at or before `limit`.
  void trim(Position limit);

  // Does what disk::Disk does at a start. Throws an Error if the checkpoint is damaged.
  log::Recovered recover(table::Table& table, log::Ring& ring, const std::optional<log::Kept>& kept) const;
  // The same for Disk::reload().
  log::Point reload(table::Table& table, Position to) const;
};

// The records at the start of `records` that fit whole in `size` bytes.
Bytes whole_records(Bytes records, std::size_t size);

}  // namespace tidecast::sim
