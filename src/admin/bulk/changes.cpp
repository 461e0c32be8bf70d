#include "bulk/changes.hpp"

#include "bulk/log_tail.hpp"
#include "disk/snapshot_file.hpp"
#include "disk/stored_log.hpp"
#include "writes/applier.hpp"

namespace tidecast::bulk {
namespace {

// A backup's state, kept in step with the log.
struct Book {
  explicit Book(disk::SnapshotFile& file, wal::Catalog* log)
      : table(file.capacity()), point(file.load(table, log)), cluster(file.cluster()), applier(table) {}

  table::Table table;
  log::Point point;
  ClusterId cluster;
  writes::Applier applier;
};

// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): its table is aligned.
class Printer {
 public:
  Printer(const ChangesOptions& options, OutputFile& output) : options_(options), output_(output) {
    if (!options.log.empty()) stored_.emplace(options.log);
    if (!options.backup.empty()) load_book();
    style_ = {.from = std::max(options.from.value_or(reached_.next()), Sequence{1}),
              .until = options.until.value_or(Sequence{UINT64_MAX}),
              .prefix = options.prefix,
              .as_json = options.as_json,
              .before = book_ ? &book_->table : nullptr};
    if (book_ && style_.from <= reached_)
      fail("the backup ends at write {}, so whole values can be shown only after that", reached_.value);
    if (style_.until < style_.from) fail("--until is before the first write to print, {}", style_.from.value);
    if (!book_) reached_ = {style_.from.value - 1};
  }

  void run() {
    if (stored_) {
      read_folder();
    } else {
      read_cluster();
    }
    if (options_.until && reached_ < style_.until)
      fail("{} ends before write {}", stored_ ? stored_->describe_end() + ", so it" : "the log",
           std::max(reached_.next(), style_.from).value);
  }

 private:
  void load_book() {
    disk::SnapshotFile file(options_.backup);
    disk::Contents* voter = stored_ ? stored_->voter() : nullptr;
    reached_ = book_.emplace(file, voter ? &voter->catalog : nullptr).point.sequence;
    if (stored_ && book_->cluster && stored_->cluster() != book_->cluster)
      fail("{} and the backup are of different clusters", stored_->name());
  }

  void read_folder() {
    const Sequence end = stored_->last() ? stored_->last()->last() : Sequence{};
    if (end.next() < style_.from) fail("{}", stored_->describe_end());
    stored_->for_each_record(reached_, [&](const log::Record& record) {
      print(record);
      output_.write(std::exchange(text_, {}));
      return reached_ < style_.until;
    });
  }

  void read_cluster() {
    // An opening that uses no number may stand right after the backup's last write.
    const TailOptions tail{.from = book_ ? reached_ : style_.from,
                           .until = style_.until,
                           .follow = options_.follow,
                           .cluster = book_ ? book_->cluster : ClusterId{}};
    Contacts contacts(options_.server, [&] { return options_.access; });
    const bool is_whole = tail_log(contacts, tail, [&](Bytes records) {
      while (const auto record = log::take_record(records)) print(*record);
      output_.write(std::exchange(text_, {}));
    });
    if (!is_whole) fail("no primary answers, so newer writes may exist");
  }

  void print(const log::Record& record) {
    if (book_ && disk::is_within(record.header, book_->point.epoch, book_->point.sequence)) return;
    if (book_) book_->point.advance(record);
    append_change_lines(text_, record, style_);
    if (book_ && !book_->applier.apply(record))
      fail("write {} does not fit the backup's table", record.header.first().value);
    reached_ = std::max(reached_, record.header.last());
  }

  const ChangesOptions& options_;
  OutputFile& output_;
  std::optional<disk::StoredLog> stored_;
  std::optional<Book> book_;
  LineStyle style_;
  Sequence reached_;
  std::string text_;
};

}  // namespace

void print_changes(const ChangesOptions& options, OutputFile& output) { Printer(options, output).run(); }

}  // namespace tidecast::bulk
