#pragma once

#include "snapshot/blocks.hpp"

namespace tidecast::snapshot {

// Small enough for a block to stay in a core's cache from the scan to the socket.
constexpr std::size_t kChunkBytes = 128 * 1024;

// In place of Table::scan(), for a snapshot that need not have every key, and so cannot be loaded.
using Scan = std::function<std::optional<std::uint64_t>(std::uint64_t, std::size_t, const table::Visitor&)>;

// Turns a table into blocks of entries, a chunk at a time.
class Scanner {
 public:
  Scanner(const table::Table& table, std::size_t chunk_bytes, Scan scan = nullptr)
      : table_(table), chunk_bytes_(chunk_bytes), scan_(std::move(scan)) {}

  bool is_done() const { return !cursor_; }
  // Holds nothing back: an entry must not come after a record that was applied after it was read.
  void write_chunk(BlockWriter& blocks, const Sink& sink);
  // The latest write that any of its entries shows.
  Sequence newest() const { return newest_; }

 private:
  const table::Table& table_;
  std::size_t chunk_bytes_;
  Scan scan_;
  std::optional<std::uint64_t> cursor_ = 0;
  Sequence newest_;
  Buffer entries_;  // Only grows: clearing it would mean zeroing it again.
};

}  // namespace tidecast::snapshot
