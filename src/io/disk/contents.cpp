#include "disk/contents.hpp"

#include "disk/log_reader.hpp"

namespace tidecast::disk {
namespace {

log::Promise read_promise(const Folder& folder) {
  if (!folder.is_used()) fail("{} holds no voter's data", folder.path().string());
  if (!std::filesystem::exists(folder.promise())) throw wal::Damage(folder.promise(), "it is missing");
  return PromiseFile(folder.promise(), wal::File::Mode::read).promise();
}

CheckpointLabel read_checkpoint(const Folder& folder) {
  if (!std::filesystem::exists(folder.checkpoint())) return {};
  return read_checkpoint_label(wal::File(folder.checkpoint(), wal::File::Mode::read));
}

}  // namespace

Flaw find_flaw(const log::Promise& promise, const CheckpointLabel& checkpoint,
               std::optional<std::pair<Position, Position>> log) {
  // A voter that has helped to open an epoch, or has joined one, has synced a record of it.
  const bool had_log =
      checkpoint.stream_bytes > 0 ? checkpoint.has_log != 0 : promise.founded && promise.is_member;
  if (!log) return had_log ? Flaw::no_log : Flaw::none;
  if (log->first > checkpoint.log_start().position) return Flaw::log_starts_late;
  return log->second < checkpoint.end.position ? Flaw::log_ends_early : Flaw::none;
}

Contents::Contents(const Folder& folder, std::optional<Position> known_end)
    : promise(read_promise(folder)),
      checkpoint(read_checkpoint(folder)),
      log(wal::survey(folder.path(), checkpoint.first_segment, known_end)),
      catalog(folder.path(), log, checkpoint.log_start()) {
  const auto held = catalog.summary();
  const auto span = log.segments.empty() ? std::nullopt : std::optional(std::pair{held.start, held.end});
  switch (find_flaw(promise, checkpoint, span)) {
    case Flaw::none: break;
    case Flaw::no_log: throw wal::Damage(folder.path(), "its log is missing");
    case Flaw::log_starts_late:
      throw wal::Damage(folder.path(),
                        fmt::format("{} is the oldest segment, and no checkpoint reaches its start",
                                    wal::segment_path({}, log.segments.front().number).string()));
    case Flaw::log_ends_early:
      throw wal::Damage(wal::segment_path(folder.path(), log.segments.back().number),
                        "the log ends there, before the checkpoint does");
  }
}

void Contents::for_each_record(Position from, const Visit& visit) {
  LogReader reader(catalog, from, catalog.summary().end);
  for (Bytes records = reader.next(); !records.empty(); records = reader.next()) {
    while (const auto record = log::take_record(records)) visit(*record);
    if (!records.empty()) throw wal::Damage(catalog.folder(), "a batch of its log ends inside a record");
  }
}

log::Point Contents::find_end() {
  return find_end(checkpoint.log_start().position, [](const log::Record&) {});
}

log::Point Contents::find_end(Position from, const Visit& visit) {
  log::Point end = checkpoint.end;
  Position at = from;
  for_each_record(from, [&](const log::Record& record) {
    if (at >= checkpoint.end.position) end.advance(record);
    at = at + record.header.size;
    visit(record);
  });
  return end;
}

void settle(const Folder& folder, const Contents& contents) {
  // First, so that no removal can outlive the rename that allowed it.
  wal::sync_folder(folder.path());
  if (!contents.log.segments.empty())
    wal::File(wal::segment_path(folder.path(), contents.log.segments.back().number), wal::File::Mode::update)
        .sync();
  folder.remove_unfinished();
  for (const auto& file : contents.log.unused) wal::remove_file(file);
}

}  // namespace tidecast::disk
