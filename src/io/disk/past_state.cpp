#include "disk/past_state.hpp"

#include <map>

#include "base/cluster_id.hpp"
#include "base/say.hpp"
#include "disk/log_reader.hpp"
#include "log/lineage.hpp"
#include "writes/changes.hpp"

namespace tidecast::disk {
namespace {

// The epochs that a folder knows of, up to the first that starts at or after `position`.
log::History history_around(Contents& old, Position position) {
  std::map<Position, log::EpochStart> starts;
  for (const log::EpochStart& start : old.checkpoint.end.history.entries()) starts[start.position] = start;
  Position at = old.catalog.summary().start;
  old.for_each_record(at, [&](const log::Record& record) {
    if (record.header.kind == log::RecordKind::opening)
      starts[at] = {record.header.epoch, at, load<log::Opening>(record.body.data()).tag};
    at = at + record.header.size;
  });
  log::History history;
  for (const auto& [begins, start] : starts) {
    history.push(start);
    if (begins >= position) break;
  }
  return history;
}

// A power cut can take back a backup's last records if they use no number, as a mark does. If it has only
// such after `parting`, this moves its point back there, which is the same state.
bool return_to(Position parting, Contents& old, log::Point& point) {
  const auto summary = old.catalog.summary();
  if (parting < summary.start) return false;
  LogReader reader(old.catalog, parting, summary.end);
  Bytes records = reader.next();
  const std::optional<log::Record> opening = log::take_record(records);
  if (!opening || opening->header.previous != point.sequence) return false;
  point.position = parting;
  point.epoch = opening->header.previous_epoch;
  while (point.history.size > 0 && point.history.entries().back().position >= parting) --point.history.size;
  return true;
}

// A voter's log shows by its epochs whose it is. If the start of the backup's epoch is no longer among them,
// the cluster's id does, and each record must still follow the last. Returns its newest epoch.
Epoch check_voter(StoredLog& log, log::Point& point, ClusterId backed_up) {
  Contents& old = *log.voter();
  const log::Point old_end = old.find_end();
  std::optional<Position> shared = log::shared_prefix(point, old_end.history);
  if (!shared) shared = log::shared_prefix(point, history_around(old, point.position));
  const bool is_same = shared ? *shared == point.position || return_to(*shared, old, point)
                              : backed_up && backed_up == log.cluster();
  if (!is_same)
    fail("the log of {} is not of the backup's history: name a voter of the cluster that was backed up",
         log.name());
  return std::max(old_end.epoch, old.promise.epoch);
}

Epoch check_archive(const StoredLog& archive, ClusterId backed_up) {
  if (!backed_up)
    fail(
        "this backup does not say which cluster it is of: an archive needs one made by `tidecast backup` "
        "0.4.0 or later");
  if (archive.cluster() && backed_up != archive.cluster()) {
    fail("{} is the archive of cluster {}, and the backup is of {}", archive.name(),
         to_string(archive.cluster()), to_string(backed_up));
  }
  return archive.last() ? archive.last()->epoch : Epoch{};
}

// The last write before the first that is stamped after `unix_ns`. A log that ends earlier cannot show
// whether the cluster was idle or went on without it.
Sequence last_write_by(std::int64_t unix_ns, StoredLog& log, const log::Point& backup) {
  std::optional<Sequence> last;
  std::optional<log::RecordHeader> reached;
  log.for_each_record(backup.sequence, [&](const log::Record& record) {
    // Times are shown in microseconds.
    if (!reached && log::reaches_time(record.header, unix_ns / 1000 * 1000)) reached = record.header;
    if (record.header.unix_ns <= unix_ns) last = record.header.last();
    return !log::reaches_time(record.header, unix_ns + 1);
  });
  log.expect_to_prove_time(reached);
  if (!last || backup.latest_unix_ns > unix_ns || log.reaches_time_by(unix_ns + 1, backup.sequence))
    fail("the backup may hold writes from after that time: use an older backup");
  if (backup.lacks_older_times && !log.vouches_for(unix_ns + 1)) {
    fail(
        "nothing shows that the backup's writes of 0.7.0 or earlier are all stamped before that time: unless "
        "a clock was set back over it, give --until {} in place of --until-time",
        last->value);
  }
  return *last;
}

}  // namespace

PastState::PastState(const PastOptions& options, const std::filesystem::path& spill)
    : backup(options.backup), table(spill), options_(options) {
  if (!options.log.empty()) log.emplace(options.log);
  if (log && options.takes_whole_log()) log->expect_no_lost_end();
  Contents* const voter = log ? log->voter() : nullptr;
  point = backup.load(table, voter ? &voter->catalog : nullptr);
}

void PastState::roll_forward(std::uint64_t memory) {
  const std::optional<Sequence> until = options_.until;
  if (until && *until < point.sequence)
    fail("the backup ends at write {}, after {}: use an older backup", point.sequence.value, until->value);
  if (log) {
    StoredLog& old = *log;
    newest_epoch =
        old.voter() ? check_voter(old, point, backup.cluster()) : check_archive(old, backup.cluster());
    const Sequence first = options_.takes_whole_log() ? old.first() : old.oldest();
    if (point.sequence.next() < first) {
      fail("the log of {} starts at write {}, and the backup ends at {}: use a newer backup{}", old.name(),
           first.value, point.sequence.value, old.voter() ? ", or that folder's checkpoint" : "");
    }
    if (point.sequence > old.end()) {
      fail("{}, before the backup's write {}: name another, or leave out --log", old.describe_end(),
           point.sequence.value);
    }
    if (until && *until > old.end()) fail("{}, before write {}", old.describe_end(), until->value);
    const std::optional<std::int64_t> unix_ns = options_.until_unix_ns;
    apply_log(old, unix_ns ? last_write_by(*unix_ns, old, point) : until.value_or(old.end()), memory);
  }
  newest_epoch = std::max(newest_epoch, point.epoch);
  if (until && *until > point.sequence) {
    fail("the backup ends at write {}, before {}: name an archive or a voter's old folder with --log",
         point.sequence.value, until->value);
  }
}

void PastState::apply_log(StoredLog& old, Sequence until, std::uint64_t memory) {
  const bool is_unnamed = !old.voter() && !old.cluster();
  if (is_unnamed) old.expect_to_match(table, point, backup.cluster(), options_.log_cluster);
  old.for_each_record(point.sequence, [&](const log::Record& whole) {
    if (point.sequence >= until) return false;
    if (is_within(whole.header, point.epoch, point.sequence)) return true;
    const log::Record record = writes::cut_after(whole, until);
    pass_idle_epochs(point, record.header);
    point.advance(record);
    const std::set<Sequence>& misfits = table.prepare(record);
    if ((is_unnamed && !misfits.empty()) || !table.apply(record, is_unnamed)) {
      fail("write {} of {} does not fit the backup: is it of that cluster?",
           (misfits.empty() ? record.header.first() : *misfits.begin()).value, old.name());
    }
    if (table.used() > table::Table::limit(memory)) {
      fail(
          "write {} in the log of {} does not fit the table: if `memory` was raised since the backup, give "
          "--memory",
          record.header.first().value, old.name());
    }
    for (const Sequence write : misfits)
      say("Write {} patches bytes that the book does not have, so all of it is left out, as on a node.\n",
          write.value);
    return point.sequence < until;  // A gap may follow.
  });
}

}  // namespace tidecast::disk
