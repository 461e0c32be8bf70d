#include "disk/recovery.hpp"

#include "disk/replay.hpp"
#include "disk/snapshot_file.hpp"

namespace tidecast::disk {

log::Recovered replay(const Folder& folder, Contents& contents, table::Table& table, log::Ring& ring) {
  if (contents.has_checkpoint()) {
    SnapshotFile checkpoint(folder.checkpoint());
    const std::uint64_t logged = contents.checkpoint.end.capacity;
    const std::uint64_t capacity = logged > 0 ? logged : checkpoint.capacity();
    if (capacity > table.capacity()) {
      fail("{} is of a cluster whose capacity is {} bytes, and `memory` is only {}: raise it",
           folder.checkpoint().string(), capacity, table.capacity());
    }
    checkpoint.load(table, &contents.catalog);
  }

  Replay replay(table, ring, contents.checkpoint.end, folder.path().string());
  contents.for_each_record(contents.checkpoint.end.position,
                           [&](const log::Record& record) { replay.add(record); });
  return replay.finish(contents.promise);
}

}  // namespace tidecast::disk
