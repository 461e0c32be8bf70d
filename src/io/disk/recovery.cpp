#include "disk/recovery.hpp"

#include "disk/replay.hpp"
#include "disk/snapshot_file.hpp"
#include "disk/stored_log.hpp"

namespace tidecast::disk {
namespace {

LogExtent extent_of(Contents& contents) {
  const log::Point& checkpoint = contents.checkpoint.end;
  const Position end = contents.catalog.summary().end;
  if (end == checkpoint.position) return {end, end, checkpoint.epoch, checkpoint.sequence};
  const log::RecordHeader last = last_record(contents.catalog).value();
  return {checkpoint.position, end, last.epoch, last.last()};
}

void load_checkpoint(const Folder& folder, Contents& contents, table::Table& table) {
  SnapshotFile checkpoint(folder.checkpoint());
  const std::uint64_t logged = contents.checkpoint.end.capacity;
  const std::uint64_t capacity = logged > 0 ? logged : checkpoint.capacity();
  if (capacity > table.capacity()) {
    fail("{} is of a cluster whose capacity is {} bytes, and `memory` is only {}: raise it",
         folder.checkpoint().string(), capacity, table.capacity());
  }
  checkpoint.load(table, &contents.catalog);
}

}  // namespace

log::Recovered replay(const Folder& folder, Contents& contents, table::Table& table, log::Ring& ring,
                      const std::optional<log::Kept>& kept) {
  const bool resumes = kept && may_resume(*kept, contents.promise, extent_of(contents));
  if (kept && !resumes) table.clear();
  if (!resumes && contents.has_checkpoint()) load_checkpoint(folder, contents, table);

  const log::Point& start = resumes ? kept->applied : contents.checkpoint.end;
  Replay replay(table, ring, start, folder.path().string());
  contents.for_each_record(start.position, [&](const log::Record& record) { replay.add(record); });
  log::Recovered recovered = replay.finish(contents.promise);
  recovered.was_kept = resumes;
  return recovered;
}

}  // namespace tidecast::disk
