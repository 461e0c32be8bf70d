#pragma once

#include "disk/read_ahead.hpp"
#include "wal/cursor.hpp"

namespace tidecast::disk {

// Reads and checks part of a log that nothing is writing, ahead of its caller. Throws wal::Damage.
class LogReader {
 public:
  LogReader(wal::Catalog& catalog, Position from, Position to)
      : cursor_(catalog, from), ahead_([this, to](MutableBytes into) { return cursor_.read(to, into); }) {}

  // Some whole records, of at most `most` bytes, which end at a record boundary. Empty at the end. Valid
  // until the next call.
  Bytes next(std::uint64_t most = UINT64_MAX) {
    if (chunk_.empty()) chunk_ = ahead_.next();
    const Bytes records = chunk_.first(std::min(most, chunk_.size()));
    chunk_ = chunk_.subspan(records.size());
    return records;
  }

 private:
  wal::Cursor cursor_;
  ReadAhead ahead_;
  Bytes chunk_;
};

}  // namespace tidecast::disk
