#include "disk/contents.hpp"

#include <ranges>

#include "base/say.hpp"
#include "disk/log_reader.hpp"
#include "legacy/folders.hpp"
#include "wal/last_batch.hpp"

namespace tidecast::disk {
namespace {

PromiseFile read_promise(const Folder& folder) {
  folder.expect_no_restore();
  if (!folder.is_used()) fail("{} holds no voter's data", folder.path().string());
  if (folder.holds(folder.promise())) return {folder.promise(), wal::File::Mode::read};
  if (auto draft = legacy::find_draft(folder)) return std::move(*draft);
  throw wal::Damage(folder.promise(), "it is missing");
}

// The number before which the checkpoint's log ends.
std::uint64_t end_number(const Folder& folder, const Manifest& manifest, const CheckpointLabel& checkpoint) {
  if (manifest.folder_id == 0)
    return legacy::find_remake(folder, checkpoint.first_segment).value_or(UINT64_MAX);
  return manifest.is_remaking(checkpoint.first_segment) ? manifest.remade_from : UINT64_MAX;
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

log::Promise promise_for_old_files(log::Promise promise, Position old_end) {
  if (promise.is_member && old_end == Position{}) promise.founded = false;
  return promise;
}

Contents::Contents(const Folder& folder, std::optional<Position> known_end)
    : Contents(folder, read_promise(folder), known_end, false) {}

Contents::Contents(const Folder& folder, Salvage) : Contents(folder, read_promise(folder), {}, true) {}

Contents::Contents(const Folder& folder, const PromiseFile& file, std::optional<Position> known_end,
                   bool salvages)
    : promise(file.promise()),
      manifest(file.manifest()),
      checkpoint(read_checkpoint_label(folder)),
      log(survey(folder, known_end, salvages)),
      catalog(folder.directory(), log, checkpoint.log_start()) {
  if (manifest.is_remaking(checkpoint.first_segment))
    promise = promise_for_old_files(promise, manifest.old_log.position);
  const auto held = catalog.summary();
  const auto span = log.segments.empty() ? std::nullopt : std::optional(std::pair{held.start, held.end});
  switch (find_flaw(promise, checkpoint, span)) {
    case Flaw::none: break;
    case Flaw::no_log: throw wal::Damage(folder.path(), "its log is missing");
    case Flaw::log_starts_late:
      throw wal::Damage(folder.path(),
                        fmt::format("{} is the oldest segment, and no checkpoint reaches its start",
                                    wal::segment_name(log.segments.front().number)));
    case Flaw::log_ends_early:
      throw wal::Damage(wal::segment_path(folder.path(), log.segments.back().number),
                        "the log ends there, before the checkpoint does");
  }
  if (checkpoint.origin() < file.origin())
    throw wal::Damage(folder.checkpoint(), "it is missing, or older than a snapshot that this voter loaded");
  expect_newest_segment(folder);
  wal::expect_last_batch(folder.directory(), log);
  // Whoever must salvage the rest of this log can remove that file.
  if (log.damaged && folder.holds(folder.directory() / wal::kLastBatchFile)) throw damaged_end(folder);
  if (!salvages) expect_sure_end(folder);
}

wal::Damage Contents::damaged_end(const Folder& folder) const {
  const wal::Segment& newest = log.segments.back();
  return wal::damaged_last_batch(wal::segment_path(folder.path(), newest.number), newest.used);
}

void Contents::expect_sure_end(const Folder& folder) const {
  if (manifest.folder_id == 0) legacy::expect_spare(folder, log, promise);
  // A voter makes that file before it saves its number.
  const wal::Entry note = folder.directory() / wal::kLastBatchFile;
  if (log.torn && promise.voter && !folder.holds(note))
    throw wal::Damage(
        note, "it is missing, and the log ends in a batch that is not valid and may have been synced");
  if (log.damaged) throw damaged_end(folder);
}

wal::Survey Contents::survey(const Folder& folder, std::optional<Position> known_end, bool salvages) {
  std::uint64_t first = checkpoint.first_segment, end = end_number(folder, manifest, checkpoint);
  const auto survey_with_retained = [&] {
    wal::Survey found = wal::survey(folder.path(), first, known_end, end);
    wal::find_retained(folder.path(), checkpoint.retained, found);
    return found;
  };
  try {
    return survey_with_retained();
  } catch (const wal::Damage& damage) {
    if (!salvages) throw;
    old_damage = damage;
  }
  if (manifest.folder_id != 0 && !manifest.is_remaking(first))
    end = wal::first_damaged_spare(folder.path(), manifest.log.segment).value_or(end);
  const std::optional<wal::Segment> oldest = wal::oldest_in_unbroken_run(folder.path(), end);
  if (oldest && oldest->start <= checkpoint.log_start().position) first = std::max(first, oldest->number);
  return survey_with_retained();
}

void Contents::tell_of_old_damage() const {
  if (old_damage)
    say("{}. This folder's state does not need it, so it is passed over.\n", old_damage->what());
}

void Contents::expect_newest_segment(const Folder& folder) const {
  wal::LogEnd expected = manifest.is_remaking(checkpoint.first_segment) ? manifest.old_log : manifest.log;
  if (manifest.folder_id == 0) expected = legacy::guess_end(folder, log);
  if (expected.segment < checkpoint.first_segment) return;
  const wal::LogEnd found = catalog.end();
  const wal::Entry file = wal::segment_path(folder.directory(), expected.segment);
  if (found.segment < expected.segment)
    throw wal::Damage(file, "it is missing or blank, and held the log's end");
  if (found.segment == expected.segment && found.position < expected.position)
    throw wal::Damage(file, "it holds less of the log than it did");
}

void Contents::for_each_record(Position from, const Visit& visit) {
  LogReader reader(catalog, from, catalog.summary().end);
  for (Bytes records = reader.next(); !records.empty(); records = reader.next()) {
    while (const auto record = log::take_record(records)) visit(*record);
    if (!records.empty())
      throw wal::Damage(catalog.folder().path(), "a batch of its log ends inside a record");
  }
}

log::Point Contents::find_end() {
  log::Point end = checkpoint.end;
  Position at = checkpoint.log_start().position;
  for_each_record(at, [&](const log::Record& record) {
    if (at >= checkpoint.end.position) end.advance(record);
    at = at + record.header.size;
  });
  end.gate.expect_known();
  return end;
}

PromiseFile settle(const Folder& folder, const Contents& contents) {
  const wal::Directory& directory = folder.directory();
  wal::create_last_batch(directory);
  // First, so that no removal can outlive the rename that allowed it.
  directory.sync();
  wal::settle_end(directory, contents.log);
  if (!folder.holds(folder.promise()))
    PromiseFile(folder.unfinished("promise"), wal::File::Mode::update).publish(folder);
  folder.remove_unfinished();
  // From the last, and the first spare only once there is a manifest, since an old folder needs it.
  const std::filesystem::path first_spare = wal::segment_path(folder.path(), contents.log.next_number);
  const bool keeps_spare =
      contents.manifest.folder_id == 0 && folder.holds(directory / first_spare.filename().string());
  for (const auto& file : contents.log.unused | std::views::reverse) {
    if (!keeps_spare || file != first_spare) directory.remove(file.filename());
  }
  PromiseFile promise = PromiseFile::take_over(folder);
  if (promise.promise() != contents.promise) promise.save(contents.promise);
  promise.settle(contents.catalog.end());
  promise.note_origin(contents.checkpoint.origin());
  if (keeps_spare) directory.remove(first_spare.filename());
  return promise;
}

}  // namespace tidecast::disk
