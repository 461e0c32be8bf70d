#include "disk/stored_log.hpp"

#include "base/wall_time.hpp"
#include "disk/archive.hpp"
#include "disk/log_reader.hpp"
#include "writes/changes.hpp"

namespace tidecast::disk {
namespace {

void visit_from(wal::Catalog& catalog, Position from, const std::function<bool(const log::Record&)>& visit) {
  LogReader reader(catalog, from, catalog.summary().end);
  for (Bytes records = reader.next(); !records.empty(); records = reader.next()) {
    while (const auto record = log::take_record(records)) {
      if (!visit(*record)) return;
    }
  }
}

bool shows(const table::Table& table, const writes::Change& change) {
  if (change.names_client()) return true;
  const std::optional<table::Entry> entry = table.find({table::Space::user, change.key});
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
  visit_from(catalog, wal::find_position(catalog, Sequence{kMaxSequence}).value(),
             [&](const log::Record& record) {
               last = record.header;
               return true;
             });
  return last;
}

StoredLog::StoredLog(const std::filesystem::path& path) : path_(path) {
  if (is_archive(path)) {
    cluster_ = read_archive_label(path).cluster;
    catalog_ = &archive_.emplace(path, wal::survey(path, 0), log::Point{});
  } else {
    catalog_ = &voter_.emplace(folder_.emplace(path, Folder::Access::read)).catalog;
    if (voter_->promise.is_member) cluster_ = voter_->promise.cluster;
  }
  last_ = last_record(*catalog_);
}

std::string StoredLog::describe_end() const {
  return fmt::format("the log in {} ends at write {}{}", name(),
                     last_ ? last_->last().value : first().value - 1,
                     last_ ? ", stamped " + format_time(last_->unix_ns) : "");
}

void StoredLog::for_each_record(Sequence from, const std::function<bool(const log::Record&)>& visit) {
  const std::optional<Position> start = wal::find_position(*catalog_, from.next());
  if (!start) fail("the log in {} starts at write {}, after {}", name(), first().value, from.next().value);
  visit_from(*catalog_, *start,
             [&](const log::Record& record) { return record.header.last() < from || visit(record); });
}

void StoredLog::expect_to_match(const table::Table& table, const log::Point& point) {
  bool matches = true;
  for_each_record(point.sequence, [&](const log::Record& record) {
    writes::for_each_write(record, [&](const writes::Write& write) {
      if (write.sequence != point.sequence) return;
      matches &=
          record.header.epoch <= point.epoch && (write.changes.empty() || shows(table, write.changes.back()));
    });
    return record.header.last() <= point.sequence;
  });
  if (!matches) fail("{} and the backup are of different clusters", name());
  fmt::print(stderr, "{} does not name its cluster, so it is taken to be the backup's.\n", name());
}

}  // namespace tidecast::disk
