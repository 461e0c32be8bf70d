#include "disk/rebuild.hpp"

#include "base/random.hpp"
#include "disk/contents.hpp"
#include "disk/snapshot_file.hpp"
#include "log/lineage.hpp"
#include "snapshot/snapshot.hpp"
#include "wal/writer.hpp"
#include "writes/applier.hpp"
#include "writes/changes.hpp"

namespace tidecast::disk {
namespace {

// What became of the old cluster is unknown, so the wall clock bounds it: for each second since this date it
// can have used 2^20 epochs and 2^22 numbers. The fixed steps cover a clock that is somewhat behind.
constexpr auto kOrigin = std::chrono::sys_days(std::chrono::year(2025) / 1 / 1);
constexpr int kEpochBits = log::kRestoreEpochBits;
constexpr int kSequenceBits = 22;
constexpr std::uint64_t kLeastSkip = 1ULL << 32;

// The highest that the old cluster is known to have used.
struct Seen {
  Epoch epoch;
  Sequence sequence;
};

struct OpeningRecord {
  log::RecordHeader header;
  log::Opening body;
};

OpeningRecord make_opening(const log::Point& end, const Seen& seen) {
  const auto now = std::chrono::system_clock::now();
  const std::int64_t signed_seconds = (now - kOrigin) / 1s;
  if (signed_seconds < 0) fail("this machine's clock shows a date before 2025: set it first");
  const auto seconds = static_cast<std::uint64_t>(signed_seconds);

  const std::uint64_t era = std::max(seconds, (seen.epoch.value >> kEpochBits) + 2);
  const Epoch epoch{era << kEpochBits | unpredictable<std::uint64_t>() >> (64 - kEpochBits)};
  const Sequence last = std::max(seen.sequence + kLeastSkip, Sequence{seconds << kSequenceBits});
  if (last > Sequence{kMaxSequence}) fail("sequence numbers would pass 2^53: is this machine's clock right?");
  return {.header = {.size = sizeof(OpeningRecord),
                     .kind = log::RecordKind::opening,
                     .epoch = epoch,
                     .previous_epoch = end.epoch,
                     .previous = end.sequence,
                     .count = last - end.sequence,
                     .committed = end.position,
                     .unix_ns = now.time_since_epoch() / 1ns},
          .body = {.tag = unpredictable<std::uint64_t>()}};
}

Rebuilt append(const OpeningRecord& opening, wal::Catalog& catalog, std::uint64_t segment) {
  wal::SegmentWriter writer(
      catalog, [&] { return wal::create_spare(catalog.folder(), segment, wal::kLeastSegmentBytes); });
  writer.append(bytes_of(opening));
  return {opening.header.previous, opening.header.last(), opening.header.epoch};
}

// Applies the old folder's log to the state at `point`.
Seen roll_forward(const RestoreOptions& options, Contents& old, table::Table& table, log::Point& point) {
  const log::Point old_end = old.find_end();
  const auto log = old.catalog.summary();
  const std::string name = options.log.string();
  if (log::shared_prefix(point, old_end.history) != point.position)
    fail("the log of {} is not of the backup's history: name a voter of the cluster that was backed up",
         name);
  if (point.position < log.start) {
    fail(
        "the log of {} starts at write {}, and the backup ends at {}: use a newer backup, or that folder's "
        "checkpoint",
        name, log.first.value, point.sequence.value);
  }
  if (point.position > log.end) {
    fail("the log of {} ends at write {}, before the backup's {}: name another voter, or leave out --log",
         name, old_end.sequence.value, point.sequence.value);
  }

  const Sequence until = options.until.value_or(old_end.sequence);
  writes::Applier applier(table);
  old.for_each_record(point.position, [&](const log::Record& whole) {
    if (point.sequence >= until) return;
    const log::Record record = writes::cut_after(whole, until);
    point.advance(record);
    if (!applier.apply(record))
      fail("write {} in the log of {} does not fit the backup's table", record.header.first().value, name);
  });
  return {std::max(old_end.epoch, old.promise.epoch), old_end.sequence};
}

}  // namespace

Rebuilt restore(const RestoreOptions& options) {
  SnapshotFile backup(options.backup);
  const Folder folder(options.folder, Folder::Access::create);
  folder.expect_unused();
  std::optional<Folder> old_folder;
  std::optional<Contents> old;
  if (!options.log.empty()) old.emplace(old_folder.emplace(options.log, Folder::Access::read));

  table::Table table(backup.capacity());
  log::Point point = backup.load(table, old ? &old->catalog : nullptr);
  if (options.until && *options.until < point.sequence) {
    fail("the backup ends at write {}, after {}: use an older backup", point.sequence.value,
         options.until->value);
  }
  const Seen seen = old ? roll_forward(options, *old, table, point) : Seen{point.epoch, point.sequence};
  if (options.until && *options.until > point.sequence) {
    fail("the {} ends at write {}, before {}{}", old ? "log" : "backup", point.sequence.value,
         options.until->value, old ? "" : ": name a voter's old folder with --log");
  }
  const OpeningRecord opening = make_opening(point, seen);

  CheckpointWriter checkpoint(folder.unfinished("checkpoint"));
  snapshot::write_still(table, point, [&](Bytes bytes) { checkpoint.append(bytes); });
  checkpoint.finish();
  const CheckpointLabel label{.has_log = 1, .end = point};
  checkpoint.publish(folder.checkpoint(), label);
  wal::Catalog catalog(folder.path(), {}, point);
  const Rebuilt rebuilt = append(opening, catalog, label.first_segment);
  // Last, so that no node starts from a restore that was interrupted.
  PromiseFile::create(folder, {.epoch = rebuilt.epoch, .founded = true});
  return rebuilt;
}

Rebuilt recover_accepting_loss(const std::filesystem::path& path) {
  const Folder folder(path, Folder::Access::write);
  Contents contents(folder);
  if (contents.has_checkpoint()) SnapshotFile(folder.checkpoint()).check();
  const log::Point end = contents.find_end();
  if (end.position == Position{}) fail("{} holds no writes: recover another survivor", path.string());
  const OpeningRecord opening =
      make_opening(end, {std::max(end.epoch, contents.promise.epoch), end.sequence});

  settle(folder, contents);
  // First, so that the old cluster never takes a folder with this opening for one of its own.
  PromiseFile(folder.promise(), wal::File::Mode::update)
      .save({.epoch = opening.header.epoch, .founded = true});
  return append(opening, contents.catalog, contents.log.next_number);
}

std::string describe(const Rebuilt& rebuilt) {
  return fmt::format(
      "Kept every write up to {}. Numbers resume after {}, in epoch {}.\n"
      "Next, run `tidecast init` on a new folder for each of the other four voters, and start all five.\n"
      "They form a new cluster, with a new id: remove any `cluster` setting, and restart the replicas.\n",
      rebuilt.kept.value, rebuilt.resumes.value, rebuilt.epoch.value);
}

}  // namespace tidecast::disk
