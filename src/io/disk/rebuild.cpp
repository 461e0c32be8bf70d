#include "disk/rebuild.hpp"

#include "base/cluster_id.hpp"
#include "base/discard_gap.hpp"
#include "base/random.hpp"
#include "disk/fresh_start.hpp"
#include "disk/past_state.hpp"
#include "disk/survivor.hpp"
#include "log/lineage.hpp"
#include "log/stamper.hpp"
#include "wal/writer.hpp"
#include "writes/room.hpp"

namespace tidecast::disk {
namespace {

using LogEnd = Rebuilt::LogEnd;

struct OpeningRecord {
  log::RecordHeader header;
  log::Opening body;
  Sequence first_discarded;
  ClusterId restored_book;
};
static_assert(sizeof(OpeningRecord) == log::kRestoreBytes);

WallTime modified(const std::filesystem::path& file) {
  return std::chrono::file_clock::to_sys(std::filesystem::last_write_time(file));
}

WallTime time_of(const log::RecordHeader& header) { return WallTime(Duration(header.unix_ns)); }

// The last number up to `end` that names no other write than the log's.
Sequence last_sure(StoredLog& old, Sequence backed_up, Sequence end) {
  const Sequence committed = old.voter() ? std::max(backed_up, last_committed(*old.voter())) : end;
  return std::min(committed, old.doubts(end).last_sure(end));
}

OpeningRecord make_opening(const log::Point& end, ClusterId book, Sequence committed, Seen seen,
                           bool ignores_dates) {
  seen.calendar = end.calendar;
  const FreshStart start = plan_fresh_start(seen, std::chrono::system_clock::now(), ignores_dates);
  return {.header = {.size = sizeof(OpeningRecord),
                     .kind = log::RecordKind::opening,
                     .epoch = start.epoch,
                     .previous_epoch = end.epoch,
                     .previous = end.sequence,
                     .count = start.sequence - end.sequence,
                     .committed = end.position,
                     .unix_ns = start.time.time_since_epoch() / 1ns},
          .body = {.tag = unpredictable<std::uint64_t>()},
          .first_discarded = committed.next(),
          .restored_book = book};
}

// It begins another cluster, as a restore's does, but uses no number.
OpeningRecord make_seed_opening(const log::Point& end, const Seen& seen) {
  OpeningRecord opening = make_opening(end, {}, end.sequence, seen, false);
  opening.header.count = 0;
  const std::int64_t stamp = end.numbered_unix_ns;
  const std::int64_t latest_ns = end.lacks_older_times ? INT64_MAX : end.latest_unix_ns;
  opening.header.unix_ns = log::is_lagging(stamp) ? stamp : log::stamp_after(latest_ns, stamp);
  return opening;
}

// A copy must end where a record of the live site does, and hold only what that site has acknowledged.
void check_seed(const RestoreOptions& options, SnapshotFile& backup, std::optional<StoredLog>& old) {
  if (options.past.until || options.past.until_unix_ns)
    fail("a warm copy goes on to the live site's newest write: leave out --until and --until-time");
  if (old && old->voter())
    fail(
        "a voter's log may end with writes that were never acknowledged: name an archive, or leave out "
        "--log");
  if (read_magic(options.past.backup) != kBackupMagic || !backup.cluster() || backup.last_proven())
    fail("a warm copy needs a new backup from `tidecast backup`, without --last-known");
}

Rebuilt append(OpeningRecord opening, wal::Catalog& catalog, std::uint64_t segment) {
  wal::SegmentWriter writer(
      catalog, [&] { return wal::create_spare(catalog.folder(), segment, wal::kLeastSegmentBytes); });
  log::seal(std::as_writable_bytes(std::span(&opening, 1)));
  writer.append(bytes_of(opening));
  return {opening.header.previous, opening.header.last(), opening.header.epoch, opening.header.previous_epoch,
          opening.first_discarded - 1};
}

// The new cluster also passes the numbers of the part of the log that is left out.
void note_later_promotions(StoredLog& old, log::Point& point) try {
  const auto note = [&](const log::Record& record) {
    log::note_promotion(point.calendar, record);
    return true;
  };
  old.for_each_record(point.sequence, note, [](Sequence, const log::RecordHeader&) { return true; });
} catch (const wal::Damage&) {  // NOLINT(bugprone-empty-catch): the voters then wait for their date.
}

// The cluster in whose epochs `point` lies, or zero if nothing shows it. A checkpoint names none, and a
// voter's log may go on through a seed or a recovery into another than the backup's.
ClusterId cluster_at(const log::Point& point, const StoredLog& old, Epoch newest, ClusterId backed_up,
                     Epoch backed_up_in) {
  if (old.cluster() && !log::spans_restore(point.epoch, newest)) return old.cluster();
  return log::spans_restore(backed_up_in, point.epoch) ? ClusterId{} : backed_up;
}

// The book of a `point` that has no site. A seed's site is in no record, and a recovery begins another book.
ClusterId book_at(const log::Point& point, StoredLog& old, Epoch newest, ClusterId backed_up) {
  ClusterId found;
  if (!log::spans_restore(point.epoch, newest)) {
    found = old.voter() ? old.voter()->find_end().site.book_or(old.cluster()) : old.cluster();
  } else {
    try {
      old.for_each_record(
          point.sequence,
          [&](const log::Record& record) {
            if (!log::spans_restore(point.epoch, record.header.epoch)) return true;
            if (!log::spans_restore(point.epoch, record.header.previous_epoch))
              found = log::restored_book(record);
            return false;
          },
          [](Sequence, const log::RecordHeader&) { return true; });
    } catch (const wal::Damage&) {  // NOLINT(bugprone-empty-catch): that part of the log is left out.
    }
  }
  return found ? found : backed_up;
}

// A table takes a little more than its capacity. One that is made smaller also keeps its room for clients'
// names.
void expect_room(const SpillingTable& table, std::uint64_t memory, std::uint64_t backups_memory) {
  const writes::Room room(memory);
  if (table.used() <= (memory < backups_memory ? room.values : room.known_names + room.for_admins)) return;
  const std::uint64_t kept = std::min(table.used() / 15 + 1, writes::Room::kMostKept);
  fail("the book takes {} bytes, which a `memory` of {} has no room for: give --memory {} or more",
       table.used(), memory, table.used() + kept);
}

LogEnd reached_end(bool is_torn) { return is_torn ? LogEnd::torn : LogEnd::reached; }

// No log proves that it is whole: its voter may have been behind, and damage may leave no trace of a batch.
std::string describe_log_end(const Rebuilt& rebuilt) {
  if (rebuilt.log_end == LogEnd::not_reached) return "";
  const std::string_view torn =
      "A batch after it cannot be read, and is left out. It may never have been finished, but if it was "
      "damaged later, its writes may have been acknowledged.\n";
  return fmt::format(
      "This log ended at write {} in epoch {}, and cannot show that no later write was acknowledged.\n{}"
      "A survivor, an archive or a backup that ends in a higher epoch holds more, even at a lower number. "
      "Before you start any voter, give them all to `tidecast inspect` together, and use the one that it "
      "names.\n",
      rebuilt.kept.value, rebuilt.kept_epoch.value, rebuilt.log_end == LogEnd::torn ? torn : "");
}

}  // namespace

Rebuilt restore(const RestoreOptions& options) {
  const Folder folder(options.folder, Folder::Access::create);
  folder.begin_restore();
  PastState past(options.past, spill_folder(options.folder));
  SnapshotFile& backup = past.backup;
  std::optional<StoredLog>& old = past.log;
  log::Point& point = past.point;
  const std::uint64_t memory = options.memory.value_or(backup.capacity());
  if (memory > table::Table::kMaxCapacity)
    fail("a table of {} bytes is too large: the limit is {} GiB", memory, table::Table::kMaxCapacity >> 30);
  if (past.table.used() > table::Table::limit(memory)) {
    fail("cannot load {}: the snapshot does not fit in a table of {} bytes: raise `memory`",
         options.past.backup.string(), memory);
  }
  if (options.warm) check_seed(options, backup, old);
  // A checkpoint may end among writes whose numbers only its log shows to be discarded.
  const Sequence backed_up = read_magic(options.past.backup) == kBackupMagic
                                 ? backup.last_proven().value_or(point.sequence)
                                 : Sequence{};
  const Epoch backed_up_in = point.epoch;
  past.roll_forward(memory);
  if (old && point.site && old->end() - point.sequence > kLeastDiscardGap) note_later_promotions(*old, point);
  Seen seen{past.newest_epoch, old ? old->end() : point.sequence};
  if (old && old->last()) seen.time = time_of(*old->last());
  const ClusterId cluster =
      old ? cluster_at(point, *old, seen.epoch, backup.cluster(), backed_up_in) : backup.cluster();
  const ClusterId book = old ? book_at(point, *old, seen.epoch, backup.cluster()) : backup.cluster();
  if (!options.warm) options.check_site(point.site, cluster);
  expect_room(past.table, memory, backup.capacity());
  const log::Site site = options.warm ? site_of_seed(point, backup.cluster()) : point.site;
  point.site = options.warm ? site : log::Site{};
  if (!options.warm) point.capacity = 0;  // The new cluster's voters set their own.
  seen.time = std::max(seen.time, modified(options.past.backup));
  const Sequence committed = old ? last_sure(*old, backed_up, point.sequence) : backed_up;
  const OpeningRecord opening =
      options.warm ? make_seed_opening(point, seen)
                   : make_opening(point, site.book_or(book), committed, seen, options.ignores_dates);

  CheckpointWriter checkpoint(folder.unfinished("checkpoint"));
  past.table.save(memory, point, [&](Bytes bytes) { checkpoint.append(bytes); });
  checkpoint.finish();
  const CheckpointLabel label{.has_log = 1, .end = point};
  checkpoint.publish(folder.checkpoint(), label);
  wal::Catalog catalog(folder.directory(), {}, point);
  Rebuilt rebuilt = append(opening, catalog, label.first_segment);
  rebuilt.site = site;
  rebuilt.is_warm = options.warm;
  rebuilt.is_from_last_known = backup.last_proven().has_value();
  if (old && options.past.takes_whole_log()) rebuilt.log_end = reached_end(old->is_torn());
  PromiseFile::create(folder, {.epoch = rebuilt.epoch, .founded = true, .origin = cluster}, catalog.end());
  folder.end_restore();
  return rebuilt;
}

Rebuilt recover_accepting_loss(const std::filesystem::path& path, bool ignores_dates) {
  const Folder folder(path, Folder::Access::write);
  Contents contents(folder, Contents::Salvage{});
  contents.tell_of_old_damage();
  if (contents.has_checkpoint()) SnapshotFile(folder.checkpoint()).check();
  const log::Point end = contents.find_end();
  if (end.position == Position{}) fail("{} holds no writes: recover another survivor", path.string());
  const std::optional<log::RecordHeader> last = last_record(contents.catalog);
  const Seen seen{std::max(end.epoch, contents.promise.epoch), end.sequence,
                  last ? time_of(*last) : WallTime{}};
  const Survivor survivor = read_survivor(contents);
  // A run that stopped before its opening has left the cluster's id only as the origin.
  const bool lacks_opening = !contents.promise.cluster && survivor.held.epoch == end.epoch;
  const ClusterId book = end.site.book_or(lacks_opening ? survivor.cluster : contents.promise.cluster);
  const OpeningRecord opening = make_opening(end, book, last_committed(contents), seen, ignores_dates);

  PromiseFile promise = settle(folder, contents);
  // First, so that the old cluster never takes a folder with this opening for one of its own.
  promise.save({.epoch = opening.header.epoch,
                .founded = true,
                .voter = contents.promise.voter,
                .origin = survivor.cluster});
  Rebuilt rebuilt = append(opening, contents.catalog, contents.log.next_number);
  rebuilt.log_end = reached_end(contents.log.torn);
  rebuilt.site = end.site;
  promise.note(contents.catalog.end());
  return rebuilt;
}

std::string describe(const Rebuilt& rebuilt) {
  if (rebuilt.is_warm) {
    return fmt::format(
        "Seeded a warm copy of cluster {}, up to write {}.\n"
        "Next, run `tidecast init` on a new folder for each of the other four voters, and start all five.\n"
        "They form a cluster with an id of its own, which copies the live site and serves nothing.\n"
        "Then run `tidecast site pair` at the live site.\n",
        to_string(rebuilt.site.live), rebuilt.kept.value);
  }
  const std::string_view other_site =
      "The old cluster was one of two sites, and the new one knows nothing of the other. If that site has "
      "survived, it may have later writes, so use it instead. Otherwise make sure that it stays stopped.\n";
  const std::string_view last_known =
      "The backup is one node's last known state, so it may lack acknowledged writes. Before you start any "
      "voter, give it to `tidecast inspect` together with every archive, other backup and old folder that "
      "you "
      "have, and see `tidecast status` for the nodes that still run. Each names what holds the most.\n";
  const std::string doubt = fmt::format(
      "The log or backup does not show that the writes after {} were committed. They are kept, but their "
      "numbers are discarded, since the other voters may have given them to other writes.\n",
      rebuilt.committed.value);
  return fmt::format(
      "Kept every write up to {}. Numbers resume from the voters' date, after epoch {}.\n{}{}{}{}"
      "Next, run `tidecast init` on a new folder for each of the other four voters, and start all five.\n"
      "They form a new cluster, with a new id: remove any `cluster` setting from the voters.\n"
      "Then set `cluster` on each replica to the id that `tidecast status` shows, and restart it.\n"
      "That empties its table, so first save any later writes with `tidecast backup --last-known`.\n",
      rebuilt.kept.value, rebuilt.epoch.value, rebuilt.is_from_last_known ? last_known : "",
      rebuilt.committed < rebuilt.kept ? doubt : "", describe_log_end(rebuilt),
      rebuilt.site ? other_site : "");
}

}  // namespace tidecast::disk
