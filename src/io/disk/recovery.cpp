#include "disk/recovery.hpp"

#include <algorithm>

#include "disk/snapshot_file.hpp"
#include "writes/applier.hpp"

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

  log::Point applied = contents.checkpoint.end;
  log::Point end = applied;
  writes::Applier applier(table);
  contents.for_each_record(end.position, [&](const log::Record& record) {
    Bytes staged = ring.range(applied.position, end.position);
    while (applied.position < std::min(record.header.committed, end.position)) {
      const log::Record committed = *log::take_record(staged);
      if (!applier.apply(committed)) {
        fail("write {} in the log of {} does not fit the table: is `memory` lower than it was?",
             committed.header.first().value, folder.path().string());
      }
      applied.advance(committed);
    }

    if (staged.size() + record.header.size > ring.size()) {
      fail("the log of {} has more than {} bytes that may be uncommitted: raise `retransmit_buffer`",
           folder.path().string(), ring.size());
    }
    std::byte* to = ring.range(end.position, end.position + record.header.size).data();
    store_at(to, record.header);
    std::memcpy(to + sizeof record.header, record.body.data(), record.body.size());
    end.advance(record);
  });

  log::Promise promise = contents.promise;
  if (end.epoch > promise.epoch) promise = {.epoch = end.epoch, .founded = promise.founded};
  return {promise, applied, end.position};
}

}  // namespace tidecast::disk
