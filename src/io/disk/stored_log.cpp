#include "disk/stored_log.hpp"

#include <deque>
#include <map>

#include "base/cluster_id.hpp"
#include "base/say.hpp"
#include "base/wall_time.hpp"
#include "disk/archive.hpp"
#include "disk/log_reader.hpp"
#include "disk/spilling_table.hpp"
#include "wal/last_batch.hpp"
#include "writes/changes.hpp"

namespace tidecast::disk {
namespace {

// False if `visit` has returned that.
bool visit_range(wal::Catalog& catalog, Position from, Position to,
                 const std::function<bool(const log::Record&)>& visit) {
  LogReader reader(catalog, from, to);
  for (Bytes records = reader.next(); !records.empty(); records = reader.next()) {
    while (const auto record = log::take_record(records)) {
      if (!visit(*record)) return false;
    }
  }
  return true;
}

bool is_readable(wal::Catalog& catalog, Position from, Position to) try {
  for (LogReader reader(catalog, from, to); !reader.next().empty();) {
  }
  return true;
} catch (const wal::Damage&) {
  return false;
}

bool shows(const std::optional<table::Entry>& entry, const writes::Change& change) {
  if (change.kind == writes::ChangeKind::remove) return !entry;
  const std::size_t offset = change.kind == writes::ChangeKind::patch ? change.offset : 0;
  return entry && offset <= entry->value.size() &&
         to_text(entry->value).substr(offset).starts_with(to_text(change.bytes));
}

}  // namespace

void pass_idle_epochs(log::Point& point, const log::RecordHeader& next) {
  if (next.previous != point.sequence || next.previous_epoch <= point.epoch) return;
  const log::Opening body;
  point.advance({{.size = sizeof(log::RecordHeader) + sizeof body,
                  .kind = log::RecordKind::opening,
                  .epoch = next.previous_epoch,
                  .previous_epoch = point.epoch,
                  .previous = point.sequence},
                 bytes_of(body)});
}

std::optional<log::RecordHeader> last_record(wal::Catalog& catalog) {
  std::optional<log::RecordHeader> last;
  visit_range(catalog, wal::find_position(catalog, Sequence{kMaxSequence}).value(), catalog.summary().end,
              [&](const log::Record& record) {
                last = record.header;
                return true;
              });
  return last;
}

std::int64_t last_numbered_time(wal::Catalog& catalog) {
  const std::optional<log::RecordHeader> last = last_record(catalog);
  const std::optional<Position> from = last ? wal::find_position(catalog, last->last()) : std::nullopt;
  std::int64_t unix_ns = 0;
  if (!from) return unix_ns;
  visit_range(catalog, *from, catalog.summary().end, [&](const log::Record& record) {
    if (record.header.count > 0) unix_ns = record.header.unix_ns;
    return true;
  });
  return unix_ns;
}

Sequence last_committed(Contents& old) {
  // An earlier record may show more than the last, whose primary may have been new.
  const std::optional<log::RecordHeader> last = last_record(old.catalog);
  Position at = std::max(old.checkpoint.end.position, last ? last->committed : Position{});
  std::optional<Sequence> committed;
  std::deque<std::pair<Position, Sequence>> waiting;
  old.for_each_record(at, [&](const log::Record& record) {
    const log::RecordHeader& header = record.header;
    if (!committed) committed = header.previous;
    for (; !waiting.empty() && waiting.front().first <= header.committed; waiting.pop_front())
      committed = waiting.front().second;
    at = at + header.size;
    waiting.emplace_back(at, header.last());
  });
  return committed.value_or(old.checkpoint.end.sequence);
}

StoredLog::StoredLog(const std::filesystem::path& path) : path_(path) {
  ArchiveLabel label;
  if (is_archive(path)) {
    label = read_archive_label(path);
    cluster_ = label.cluster;
    const std::optional<wal::BatchHeader> synced = wal::read_last_batch(path);  // First, since it may grow.
    const wal::Survey log = survey_archive();
    has_lost_end_ = log.damaged || (synced && synced->end() > log.end);
    is_torn_ = log.torn;
    catalog_ = &archive_.emplace(path, log, log::Point{});
  } else {
    catalog_ = &voter_.emplace(folder_.emplace(path, Folder::Access::read), Contents::Salvage{}).catalog;
    voter_->tell_of_old_damage();
    is_torn_ = voter_->log.torn;
    if (voter_->promise.is_member) cluster_ = voter_->promise.cluster;
  }
  last_ = last_record(*catalog_);
  if (!last_ && label.first != Sequence{})
    fail("{} began at write {}, and holds none: its segments are missing", name(), label.first.value);
}

// Damage to its newest segment costs only that one.
wal::Survey StoredLog::survey_archive() try {
  return wal::survey(path_, 0);
} catch (const wal::Damage& damage) {
  wal::Survey older = wal::survey(path_, 0, {}, wal::segment_numbers(path_).back());
  if (older.segments.empty()) throw;
  newest_damage_ = damage.what();
  return older;
}

void StoredLog::expect_no_lost_end() const {
  const std::uint64_t end = last_ ? last_->last().value : 0;
  if (newest_damage_)
    fail("{}. To use the segments before it, give `restore` or `changes` --until {}", *newest_damage_, end);
  if (const auto backup = gap_backup_path(path_, Sequence{end + 1}); std::filesystem::exists(backup)) {
    fail(
        "{}, where it has a gap. To stop before that, give `restore` or `changes` --until {}. For a later "
        "state, restore {} without --log",
        describe_end(), end, backup.string());
  }
  if (!has_lost_end_) return;
  throw wal::Damage(path_,
                    fmt::format("it held acknowledged writes after {0}, which cannot be read. `tidecast "
                                "archive` fetches them again if the voters still have them. To do "
                                "without them, give `restore` or `changes` --until {0}",
                                end));
}

std::string StoredLog::describe_end() const {
  return fmt::format("the log in {} ends at write {}{}", name(), end().value,
                     last_ ? ", stamped " + format_time(last_->unix_ns) : "");
}

void StoredLog::fail_at_gap(Sequence first, Sequence last) const {
  const std::filesystem::path backup = gap_backup_path(path_, first);
  fail(
      "{0} has a gap: it lacks writes {1} to {2}. To stop before it, give --until {3}. To begin after it, "
      "give "
      "`changes` --from {4}, or use a backup of write {2} or later{5}",
      name(), first.value, last.value, first.value - 1, last.next().value,
      std::filesystem::exists(backup) ? ", such as " + backup.string() : "");
}

void StoredLog::for_each_record(Sequence from, const std::function<bool(const log::Record&)>& visit,
                                const GapRule& may_cross) {
  std::optional<Position> start = wal::find_position(*catalog_, from.next());
  if (!start) fail("the log in {} starts at write {}, after {}", name(), oldest().value, from.next().value);
  if (voter_) {
    const log::Point needed = voter_->checkpoint.log_start();
    if (needed.sequence == from && *start < needed.position &&
        !is_readable(*catalog_, *start, needed.position))
      start = needed.position;
  }
  std::optional<Sequence> reached;
  const auto visit_in_order = [&](const log::Record& record) {
    const log::RecordHeader& header = record.header;
    const Sequence before = std::exchange(reached, header.last()).value_or(from);
    if (header.previous > std::max(before, from) && !(may_cross && may_cross(before.next(), header)))
      fail_at_gap(before.next(), header.previous);
    return header.last() < from || visit(record);
  };
  const std::vector<wal::Catalog::Part> parts = catalog_->parts();
  for (const wal::Catalog::Part& part : parts) {
    if (*start < part.end && !visit_range(*catalog_, std::max(*start, part.start), part.end, visit_in_order))
      return;
  }
  // No record follows the last snapshot.
  if (const Sequence last = std::max(reached.value_or(from), from); last < end())
    fail_at_gap(last.next(), end());
}

std::optional<Sequence> StoredLog::search(decltype(log::find_time)& find, std::int64_t unix_ns) {
  const Position end = catalog_->summary().end;
  std::optional<wal::Cursor> cursor;
  Buffer records(wal::kMaxBatchBytes);
  const auto go_to = [&](const log::IsEarly& is_early) {
    cursor.emplace(*catalog_, wal::find_position(*catalog_, is_early, end));
  };
  return find(unix_ns, go_to, [&] { return cursor.value().read(end, records); });
}

std::optional<Sequence> StoredLog::find_time(std::int64_t unix_ns) { return search(log::find_time, unix_ns); }

bool StoredLog::vouches_for(std::int64_t unix_ns) try {
  return find_time(unix_ns).has_value();
} catch (const wal::Damage&) {
  return false;
}

bool StoredLog::reaches_time_by(std::int64_t unix_ns, Sequence last) try {
  bool is_in_retained = false;
  const auto look = [&](const log::Record& record) {
    if (record.header.previous >= last) return false;
    is_in_retained = log::reaches_time(record.header, unix_ns);
    return !is_in_retained && record.header.last() < last;
  };
  if (last.next() < first() && oldest() <= last)
    for_each_record(oldest() - 1, look, [](Sequence, const log::RecordHeader&) { return true; });
  return is_in_retained || search(log::find_time_in_part, unix_ns).value_or(last) < last;
} catch (const wal::Damage&) {
  return false;  // Whoever needs that part fails there.
}

void StoredLog::expect_to_prove_time(const std::optional<log::RecordHeader>& header) {
  if (!header) {
    expect_no_lost_end();
    fail(
        "{}, and its writes end before that time, so it may lack later writes: to take all that it has, "
        "leave out --until-time",
        describe_end());
  }
  if (voter_ && header->first() > last_committed(*voter_)) {
    fail(
        "{}, and does not show that what it has from after that time was committed, so it may lack earlier "
        "writes: to keep all that it has, leave out --until-time",
        describe_end());
  }
}

Doubts StoredLog::doubts(Sequence from) {
  Doubts doubts(last_ ? last_->epoch : Epoch{});
  for_each_record(
      from, [&](const log::Record& record) { return doubts.look_at(record); },
      [&](Sequence, const log::RecordHeader& after_gap) { return voter_ && doubts.may_skip_to(after_gap); });
  return doubts;
}

void StoredLog::expect_to_match(SpillingTable& table, const log::Point& point, ClusterId backed_up,
                                ClusterId stated) {
  bool matches = !stated || stated == backed_up;
  bool shows_any = false;
  bool shows_the_last = true;
  const auto compare = [&](const writes::Write& write) {
    if (write.sequence > point.sequence) return;
    std::map<std::string_view, const writes::Change*> last_of_key;
    for (const writes::Change& change : write.changes) {
      if (!change.names_client()) last_of_key[change.key] = &change;
    }
    for (const auto& [key, change] : last_of_key) {
      const std::optional<table::Entry> entry = table.table_with(key).find({table::Space::user, key});
      shows_the_last = shows(entry, *change);
      shows_any |= shows_the_last && entry && entry->written == write.sequence;
      matches &= shows_the_last || !entry || entry->written > write.sequence;
    }
  };
  for_each_record(first(), [&](const log::Record& record) {
    writes::for_each_write(record, compare);
    return matches && record.header.last() < point.sequence;
  });
  if (!matches || !shows_the_last) fail("{} and the backup are of different clusters", name());
  if (!shows_any && !stated) {
    fail(
        "{} does not name its cluster, and has no write that the backup shows. If you know that both are of "
        "one cluster, give --log-cluster {}",
        name(), to_string(backed_up));
  }
  say("{} does not name its cluster, so it is taken to be the backup's.\n", name());
}

}  // namespace tidecast::disk
