#pragma once

#include "wal/catalog.hpp"

namespace tidecast::disk {

// Finds out whether an earlier copy has been written over the segment in use. Its size would be the same, and
// its time changes with every batch. But it would lack the block that was the log's last at the look before.
class TailWatch {
 public:
  explicit TailWatch(const wal::Catalog& catalog) : catalog_(catalog) {}

  // Throws wal::Missing. It reads nothing while the file does not change.
  void check();

 private:
  std::size_t hash_last_block(const wal::Segment& segment) const;

  const wal::Catalog& catalog_;
  std::optional<wal::Segment> seen_;
  std::optional<wal::Identity> identity_;
  std::size_t hash_ = 0;
};

}  // namespace tidecast::disk
