#include "disk/recovery.hpp"

#include "disk/log_reader.hpp"
#include "disk/replay.hpp"
#include "disk/snapshot_file.hpp"
#include "disk/stored_log.hpp"
#include "writes/bulk_applier.hpp"

namespace tidecast::disk {
namespace {

using Misfits = writes::Applier::Misfits;

LogExtent extent_of(Contents& contents) {
  const log::Point& checkpoint = contents.checkpoint.end;
  const Position end = contents.catalog.summary().end;
  if (end == checkpoint.position) return {end, end, checkpoint.epoch, checkpoint.sequence};
  const log::RecordHeader last = last_record(contents.catalog).value();
  return {checkpoint.position, end, last.epoch, last.last()};
}

void load_checkpoint(const Folder& folder, Contents& contents, table::Table& table) {
  SnapshotFile checkpoint(folder.checkpoint());
  const std::uint64_t capacity = contents.checkpoint.end.capacity;
  if (capacity > table.capacity()) {
    fail("{} is of a cluster whose capacity is {} bytes, and `memory` is only {}: raise it",
         folder.checkpoint().string(), capacity, table.capacity());
  }
  checkpoint.load(table, &contents.catalog);
  // Before the log sets a capacity, a snapshot tells only the `memory` of the node that gave it. One that
  // came from a peer has been loaded here already, and a start must be no stricter than the running node was.
  const bool is_from_peer = contents.checkpoint.has_log == 0;
  if (capacity == 0 && !is_from_peer && std::min(checkpoint.capacity(), table.used()) > table.capacity()) {
    fail("{} holds {} bytes, and `memory` is only {}: raise it", folder.checkpoint().string(), table.used(),
         table.capacity());
  }
}

bool apply_each(writes::Applier& applier, Bytes records, log::Point& applied) {
  while (const auto record = log::take_record(records)) {
    applied.advance(*record);
    if (!applier.apply(*record)) return false;
  }
  return true;
}

void apply_log(wal::Catalog& catalog, table::Table& table, log::Point& applied, Position to,
               Misfits misfits) {
  if (to <= applied.position) return;
  writes::BulkApplier quick(table, false);
  writes::Applier careful(table, misfits);
  LogReader reader(catalog, applied.position, to);
  for (Bytes records = reader.next(); !records.empty(); records = reader.next()) {
    if (misfits == Misfits::stop ? quick.run(records, applied) : apply_each(careful, records, applied))
      continue;
    throw DoesNotFit(fmt::format(
        "a write up to {} in the log of {} does not fit the table: is `memory` lower than it was?",
        applied.sequence.value, catalog.folder().string()));
  }
}

// A voter must get past all that its cluster has committed. A misfit shows only once the table holds part of
// it, so then the load begins again.
template <class Load>
auto load_whole_writes(const Load& load) try {
  return load(Misfits::stop);
} catch (const DoesNotFit&) {
  return load(Misfits::leave_out);
}

log::Recovered replay(const Folder& folder, Contents& contents, table::Table& table, log::Ring& ring,
                      const std::optional<log::Kept>& kept, Misfits misfits) {
  const bool resumes = kept && may_resume(*kept, contents.promise, extent_of(contents));
  if (kept && !resumes) table.clear();
  if (contents.promise.secret != SlotSecret{}) table.set_secret(contents.promise.secret);
  if (!resumes && contents.has_checkpoint()) load_checkpoint(folder, contents, table);

  log::Point start = resumes ? kept->applied : contents.checkpoint.end;
  // The bulk of the log, up to what its last record calls committed. Replay finds out about the rest.
  if (contents.catalog.summary().end > start.position) {
    const Position committed = last_record(contents.catalog).value().committed;
    apply_log(contents.catalog, table, start, committed, misfits);
  }
  Replay replay(table, ring, start, folder.path().string(), misfits);
  contents.for_each_record(start.position, [&](const log::Record& record) { replay.add(record); });
  replay.end().gate.expect_known();  // Before the start has changed any file.
  log::Recovered recovered = replay.finish(contents.promise);
  if (resumes) recovered.kept_proof = kept->proven;
  return recovered;
}

}  // namespace

log::Recovered replay(const Folder& folder, Contents& contents, table::Table& table, log::Ring& ring,
                      const std::optional<log::Kept>& kept) {
  return load_whole_writes([&](Misfits misfits) {
    if (misfits == Misfits::stop) return replay(folder, contents, table, ring, kept, misfits);
    table.clear();
    return replay(folder, contents, table, ring, std::nullopt, misfits);
  });
}

log::Point replay_to(const Folder& folder, wal::Catalog& catalog, table::Table& table, Position to) {
  return load_whole_writes([&](Misfits misfits) {
    table.clear();
    log::Point applied;
    if (std::filesystem::exists(folder.checkpoint()))
      applied = SnapshotFile(folder.checkpoint()).load(table, &catalog);
    apply_log(catalog, table, applied, to, misfits);
    if (applied.position != to) fail("{} does not hold the log up to {}", folder.path().string(), to.value);
    return applied;
  });
}

}  // namespace tidecast::disk
