#include "disk/recovery.hpp"

#include "disk/replay.hpp"
#include "disk/snapshot_file.hpp"

namespace tidecast::disk {

log::Recovered replay(const Folder& folder, Contents& contents, table::Table& table, log::Ring& ring) {
  if (contents.has_checkpoint()) {
    SnapshotFile checkpoint(folder.checkpoint());
    if (checkpoint.capacity() > table.capacity()) {
      fail("{} was taken with `memory` at {} bytes, and it is now {}: raise it", folder.checkpoint().string(),
           checkpoint.capacity(), table.capacity());
    }
    checkpoint.load(table, &contents.catalog);
  }

  Replay replay(table, ring, contents.checkpoint.end, folder.path().string());
  contents.for_each_record(contents.checkpoint.end.position,
                           [&](const log::Record& record) { replay.add(record); });
  return replay.finish(contents.promise);
}

}  // namespace tidecast::disk
