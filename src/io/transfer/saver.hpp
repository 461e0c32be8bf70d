#pragma once

#include "disk/disk.hpp"
#include "transfer/intake.hpp"
#include "transfer/worker.hpp"

namespace tidecast::transfer {

// Writes the snapshot that a voter is loading to its disk, ready for Disk::install(), on a thread of its own.
// These methods are for the node's thread, and never block. A failure shows in Disk::progress().
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its queue is aligned.
class Saver {
 public:
  // Rings `progressed` when has_room() or finish() may have changed.
  Saver(disk::Disk& disk, std::span<const int> cores, Doorbell& progressed);
  ~Saver() { cancel(); }

  // Replaces the snapshot under way.
  void begin();
  // Drops the snapshot, unless it is finished.
  void cancel();

  // For a block of any size. False too while the disk has no room for those that it was given.
  bool has_room() const;
  void append(Bytes bytes);
  // Ends the snapshot. True once it is synced: call it until then.
  bool finish();

 private:
  struct Job;

  void carry_out(Job& job);

  disk::Disk& disk_;
  Doorbell& progressed_;
  log::Ring buffer_;  // Lent to one snapshot at a time.
  Doorbell filled_;
  std::shared_ptr<Job> current_;
  Worker worker_;
};

}  // namespace tidecast::transfer
