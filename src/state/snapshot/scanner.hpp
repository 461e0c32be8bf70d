#pragma once

#include "snapshot/blocks.hpp"

namespace tidecast::snapshot {

// Small enough for a block to stay in a core's cache from the scan to the socket.
constexpr std::size_t kChunkBytes = 128 * 1024;

// Turns a table into blocks of entries, a chunk at a time.
class Scanner {
 public:
  Scanner(const table::Table& table, std::size_t chunk_bytes) : table_(table), chunk_bytes_(chunk_bytes) {}

  bool is_done() const { return !cursor_; }
  // Holds nothing back: an entry must not come after a record that was applied after it was read.
  void write_chunk(BlockWriter& blocks, const Sink& sink);
  // The latest write that any of its entries shows.
  Sequence newest() const { return newest_; }

 private:
  const table::Table& table_;
  std::size_t chunk_bytes_;
  std::optional<std::uint64_t> cursor_ = 0;
  Sequence newest_;
  Buffer entries_;  // Only grows: clearing it would mean zeroing it again.
};

}  // namespace tidecast::snapshot
