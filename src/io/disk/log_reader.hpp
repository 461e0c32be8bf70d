#pragma once

#include <deque>

#include "disk/read_ahead.hpp"
#include "wal/cursor.hpp"

namespace tidecast::disk {

// Reads and checks part of a log that nothing is writing, ahead of its caller. Throws wal::Damage.
// A few threads take its segments in turn.
class LogReader {
 public:
  LogReader(wal::Catalog& catalog, Position from, Position to);

  // Some whole records, of at most `most` bytes, which end at a record boundary. Empty at the end. Valid
  // until the next call.
  Bytes next(std::uint64_t most = UINT64_MAX);

 private:
  const std::vector<Position> bounds_;  // Of its parts, each of which lies in one segment.
  std::deque<ReadAhead> lanes_;
  std::size_t part_ = 0;
  Position position_;  // After `chunk_`.
  Bytes chunk_;
};

}  // namespace tidecast::disk
