#include "bulk/changes.hpp"

#include <thread>

#include "base/cluster_id.hpp"
#include "base/say.hpp"
#include "base/wall_time.hpp"
#include "bulk/layout_notes.hpp"
#include "bulk/log_tail.hpp"
#include "bulk/primary.hpp"
#include "client/choice.hpp"
#include "disk/misfit_note.hpp"
#include "disk/snapshot_file.hpp"
#include "disk/spilling_table.hpp"
#include "disk/stored_log.hpp"
#include "log/time_search.hpp"
#include "writes/misfits.hpp"

namespace tidecast::bulk {
namespace {

// A backup's state, kept in step with the log.
struct Book {
  Book(disk::SnapshotFile& file, wal::Catalog* log) : point(file.load(table, log)), cluster(file.cluster()) {}

  // Before apply(). Returns the record's misfits, which that leaves out, as a node does.
  std::set<Sequence> prepare(const log::Record& record, const disk::SpillingTable::KeyTest& needed) {
    const std::set<Sequence>& misfits = table.prepare(record, needed);
    if (!misfits.empty() && !cluster) fail_to_fit(record);  // The log may be another cluster's.
    return misfits;
  }

  void apply(const log::Record& record) {
    if (!table.apply(record)) fail_to_fit(record);
  }

  [[noreturn]] static void fail_to_fit(const log::Record& record) {
    fail("write {} does not fit the backup's table", record.header.first().value);
  }

  disk::SpillingTable table{disk::spill_folder()};
  log::Point point;
  ClusterId cluster;
};

struct Replayed {
  std::set<Sequence> misfits;
  LayoutsAt layouts;
};

// A voter notes a misfit only once it has a sound table again, and it may have stopped before that.
Replayed replay(const std::filesystem::path& path, disk::Contents& voter) try {
  const disk::Folder folder(path, disk::Folder::Access::read);
  disk::SpillingTable table(disk::spill_folder());
  log::Point point;
  if (voter.has_checkpoint()) point = disk::SnapshotFile(folder.checkpoint()).load(table, &voter.catalog);
  voter.for_each_record(point.position, [&](const log::Record& record) {
    point.advance(record);
    table.prepare(record);
    if (!table.apply(record)) Book::fail_to_fit(record);
  });
  return {writes::left_out_of(table.table()), {layouts_in(table), point.sequence}};
} catch (const snapshot::TableError&) {
  throw;  // The folder is not at fault, so another try can mark every misfit.
} catch (const std::runtime_error& error) {
  say("the folder does not load, so only the misfits that its voter noted are marked: {}\n", error.what());
  return {.misfits = disk::noted_misfits(path)};
}

// Only a live site gives them. Without them, the log itself may still show some.
LayoutsAt present_layouts(client::Cluster cluster) try {
  return ask_primary(cluster, Clock::now() + 3s, [](client::Connection& primary) {
    return primary.site().is_live ? read_layouts(primary) : LayoutsAt{};
  });
} catch (const Error&) {
  return {};
}

// Without a cluster to stay with, the first of several servers to name one would win, even a drill.
std::string choose_cluster(const ChangesOptions& options) {
  for (const Instant deadline = Clock::now() + 10s;; std::this_thread::sleep_for(20ms)) {
    std::string cluster = client::choose_server(options.servers, options.access).identity.cluster;
    if (!cluster.empty() || options.servers.size() == 1) return cluster;
    if (Clock::now() > deadline) fail("no voter of a cluster answers");
  }
}

class Printer {
 public:
  Printer(const ChangesOptions& options, OutputFile& output) : options_(options), output_(output) {
    if (!options.log.empty()) stored_.emplace(options.log);
    if (!options.backup.empty()) load_book();
    if (!stored_) {
      const std::string named = choose_cluster(options);
      contacts_.emplace(options.servers, [&] { return options.access; });
      (*contacts_)->roster().stay_with(book_ && book_->cluster ? to_string(book_->cluster) : named);
    }
    const Sequence from = options.from ? *options.from
                          : book_      ? reached_.next()
                          : stored_    ? stored_->oldest()
                                       : oldest_logged(*contacts_);
    style_ = {.from = std::max(from, Sequence{1}),
              .until = options.until.value_or(Sequence{UINT64_MAX}),
              .filter = options.filter,
              .as_json = options.as_json,
              .marker = options.marker};
    if (book_ && style_.from <= reached_)
      fail("the backup ends at write {}, so whole values can be shown only after that", reached_.value);
    if (style_.until < style_.from) fail("--until is before the first write to print, {}", style_.from.value);
    if (!book_) reached_ = {style_.from.value - 1};
    if (book_) check_backups_time();
    is_start_sure_ = (book_ && !book_->point.lacks_older_times) || options.from || !options.from_unix_us ||
                     reached_ == Sequence{};
    if (options.from || !options.from_unix_us) return;
    if (!book_) {
      skip_to_time(*options.from_unix_us);
    } else if (!is_start_sure_) {
      is_start_sure_ = last_before(*options.from_unix_us).has_value();
    }
  }

  void run() try {
    if (stored_) {
      read_folder();
    } else {
      read_cluster();
    }
    expect_sure_start(reached_.next());
    if (options_.until && reached_ < style_.until)
      fail("{} ends before write {}", stored_ ? stored_->describe_end() + ", so it" : "the log",
           std::max(reached_.next(), style_.from).value);
  } catch (const PastTheEnd&) {
    output_.write(text_);
  }

 private:
  enum class Timing { early, within, late };
  struct PastTheEnd {};
  struct IdleAtTheEnd {};
  struct FarEnough {};
  struct MustLookAhead {
    Sequence from;
  };

  void load_book() {
    disk::SnapshotFile file(options_.backup);
    disk::Contents* voter = stored_ ? stored_->voter() : nullptr;
    reached_ = book_.emplace(file, voter ? &voter->catalog : nullptr).point.sequence;
    history_ = LayoutHistory({layouts_in(book_->table), reached_});
    if (!stored_ || !book_->cluster || stored_->cluster() == book_->cluster) return;
    if (voter || stored_->cluster()) fail("{} and the backup are of different clusters", stored_->name());
    stored_->expect_to_match(book_->table, book_->point, book_->cluster, options_.log_cluster);
  }

  // The backup must hold no write that is stamped then or later.
  std::optional<std::int64_t> too_late_unix_us() const {
    constexpr std::int64_t kNever = INT64_MAX / 1000;
    std::int64_t unix_us = std::min(options_.until_unix_us.value_or(kNever), kNever - 1) + 1;
    if (!options_.from) unix_us = std::min(unix_us, options_.from_unix_us.value_or(kNever));
    return unix_us == kNever ? std::nullopt : std::optional(std::max<std::int64_t>(unix_us, 0));
  }

  void check_backups_time() {
    const std::int64_t latest_ns = book_.value().point.latest_unix_ns;
    if (latest_ns == 0) return;
    if (options_.from_unix_us && !options_.from && latest_ns / 1000 >= *options_.from_unix_us) {
      fail("the backup holds a write of {}, which is after --from-time: use an older backup, or give --from",
           format_time(latest_ns));
    }
    if (latest_ns / 1000 > options_.until_unix_us.value_or(INT64_MAX)) fail_at_late_backup();
    const std::optional<std::int64_t> too_late = too_late_unix_us();
    if (too_late && stored_ && stored_->reaches_time_by(1000 * *too_late, reached_))
      fail("the log shows that the backup may hold writes from after that time: use an older backup");
  }

  [[noreturn]] static void fail_at_late_backup() {
    fail("the backup may hold writes from after --until-time: use an older backup");
  }

  void expect_sure_start(Sequence first) const {
    if (is_start_sure_ || !has_seen_record_) return;
    fail(
        "a clock was set back, or may have been under 0.7.0 or earlier, so writes that this log lacks may be "
        "stamped after --from-time: read a log that has them, or give --from {} to do without them",
        first.value);
  }

  std::optional<Sequence> last_before(std::int64_t unix_us) {
    unix_us = std::clamp<std::int64_t>(unix_us, 0, kMaxSequence);
    return stored_ ? stored_->find_time(1000 * unix_us) : find_time(*contacts_, unix_us);
  }

  // Reading begins with the last record before that time, which shows that none is missing.
  void skip_to_time(std::int64_t unix_us) {
    const std::optional<Sequence> before = last_before(unix_us);
    is_start_sure_ |= before.has_value();
    if (before > reached_) reached_ = std::min(*before, style_.until) - 1;
  }

  void read_folder() {
    if (stored_->end().next() < style_.from) fail("{}", stored_->describe_end());
    style_.doubts = stored_->doubts(reached_);
    if (stored_->voter()) {
      committed_ = disk::last_committed(*stored_->voter());
    }
    if (stored_->voter() && !book_) {
      Replayed replayed = replay(options_.log, *stored_->voter());
      style_.left_out = std::move(replayed.misfits);
      history_ = LayoutHistory(std::move(replayed.layouts));
    } else if (!book_) {
      history_ = history_after(*stored_, reached_);
    }
    const auto visit = [&](const log::Record& record) {
      take(record);
      output_.write(std::exchange(text_, {}));
      return reached_ < style_.until;
    };
    const auto is_before_the_range = [&](Sequence, const log::RecordHeader& after_gap) {
      is_start_sure_ = false;
      return !book_ && !has_begun_ && after_gap.unix_ns / 1000 < options_.from_unix_us;
    };
    stored_->for_each_record(reached_, visit, is_before_the_range);
    print_last_restores();
    if (reached_ >= style_.until) return;
    stored_->expect_no_lost_end();
    if (options_.until_unix_us) stored_->expect_to_prove_time(at_until_time_);
    if (options_.from_unix_us &&
        (!stored_->last() || stored_->last()->unix_ns / 1000 < *options_.from_unix_us))
      fail("{}, before that time, so it may lack later writes", stored_->describe_end());
    if (stored_->voter() && !options_.lists_lost_writes && !options_.until) {
      say("warning: {}, and other voters may hold later acknowledged writes. After a promotion, `tidecast "
          "site "
          "lost` lists all that were lost.\n",
          stored_->describe_end());
    }
  }

  // The times of the backup's own writes show whether a range of times lies after it.
  Sequence first_to_read() {
    if (!book_ || !(options_.from_unix_us || options_.until_unix_us)) return reached_.next();
    const Sequence oldest = oldest_logged(*contacts_);
    if (oldest > reached_) return reached_.next();
    const std::optional<std::int64_t> too_late = too_late_unix_us();
    if (!too_late) return reached_;
    const std::optional<Sequence> early =
        find_time(*contacts_, std::min<std::int64_t>(*too_late, kMaxSequence));
    return early ? std::clamp(early->next(), oldest, reached_) : oldest;
  }

  void read_cluster() {
    if (!book_) {
      history_ = LayoutHistory(present_layouts(
          options_.promoted.empty() ? **contacts_ : client::Cluster(options_.promoted, options_.access)));
    }
    TailOptions tail{.from = first_to_read(),
                     .until = style_.until,
                     .follow = options_.follow,
                     .cluster = book_ ? book_->cluster : ClusterId{},
                     .gives_lost_writes = options_.lists_lost_writes,
                     .on_voter = [&](Epoch epoch) { newest_ = std::max(newest_, epoch); }};
    std::optional<std::int64_t> whole_before = read_tail(tail);
    // An idle cluster logs no record past --until-time, so the primary is asked until its clock has passed
    // that.
    for (tail.follow = false;
         options_.follow && whole_before <= options_.until_unix_us.value_or(INT64_MIN);) {
      std::this_thread::sleep_for(100ms);
      tail.after = last_;
      whole_before = read_tail(tail);
    }
    print_last_restores();
    if (!whole_before) fail("no primary answers, or its site is closed, so newer writes may exist");
    if (!options_.follow && reached_.next() < style_.from)
      fail("the log ends at write {}, before write {}", reached_.value, style_.from.value);
    if (options_.from_unix_us && !options_.from && !has_seen_record_ && reached_ > Sequence{})
      fail("no voter has write {} any more, which may be after --from-time", reached_.value);
    if (options_.until_unix_us >= whole_before) {
      fail("--until-time has not passed on the primary, whose clock shows {}: give --follow to wait for it",
           format_time(*whole_before * 1000));
    }
  }

  std::optional<std::int64_t> read_tail(TailOptions tail) {
    for (;; tail.after = last_) {
      try {
        return print_tail(tail);
      } catch (const MustLookAhead& ahead) {
        look_ahead(ahead.from, tail.cluster);
      }
    }
  }

  std::optional<std::int64_t> print_tail(const TailOptions& tail) try {
    return tail_log(*contacts_, tail, [&](Bytes records) {
      const std::int64_t now_us = std::chrono::system_clock::now().time_since_epoch() / 1us;
      if (records.empty() && tail.follow && now_us > options_.until_unix_us.value_or(INT64_MAX))
        throw IdleAtTheEnd{};
      while (const auto record = log::take_record(records)) {
        if (log::spans_restore(std::max(record->header.epoch, looked_to_), newest_))
          throw MustLookAhead{record->header.first()};
        take(*record);
        last_ = record->header;
      }
      output_.write(std::exchange(text_, {}));
    });
  } catch (const IdleAtTheEnd&) {
    return std::nullopt;
  }

  void look_ahead(Sequence from, ClusterId cluster) try {
    style_.doubts = disk::Doubts(looked_to_ = newest_);
    std::optional<Trimmed> gap;
    const auto look = [&](Bytes records) {
      while (const auto record = log::take_record(records)) {
        if (gap && !style_.doubts.may_skip_to(record->header)) fail("{}", gap->what());
        gap.reset();
        if (!style_.doubts.look_at(*record)) throw FarEnough{};
      }
    };
    for (Sequence next = from;; next = gap->oldest) try {
        tail_log(*contacts_, {.from = next, .cluster = cluster, .gives_lost_writes = true}, look);
        break;
      } catch (const Trimmed& trimmed) {
        if (trimmed.oldest <= next) throw;
        gap = trimmed;  // A part that a voter retains from before a snapshot has ended.
      }
    fail("no voter gives the log after write {}, which shows whether its number was discarded", from.value);
  } catch (const FarEnough&) {  // NOLINT(bugprone-empty-catch)
  }

  // Only a write begins or ends the range, and none before --from does. See log::reaches_time().
  Timing check_time(const log::RecordHeader& header) {
    const bool is_write = header.kind == log::RecordKind::writes;
    if (!is_write && book_ && header.last() < book_->point.sequence) return Timing::early;
    const std::int64_t unix_us = header.unix_ns / 1000;
    const bool is_first = !std::exchange(has_seen_record_, true);
    const bool is_backed_up = book_ && header.previous < book_->point.sequence;
    const bool is_oldest =
        (is_first || is_backed_up) && !options_.from && (is_write || book_ || !is_start_sure_);
    if (is_oldest && options_.from_unix_us && unix_us >= *options_.from_unix_us &&
        (header.first() > Sequence{1} || (is_backed_up && header.count > 0))) {
      fail("the oldest write to be had, {} at {}, is after --from-time: give --from to start there",
           header.first().value, format_time(header.unix_ns));
    }
    const bool is_early = !has_begun_ && unix_us < options_.from_unix_us;
    const bool may_bound = is_write && !(options_.from && header.last() < style_.from);
    has_begun_ |= may_bound && !is_early;
    if (!is_early) expect_sure_start(header.first());
    is_start_sure_ |= log::vouches_for_earlier(header);
    const std::int64_t until_us = options_.until_unix_us.value_or(INT64_MAX);
    if (may_bound && unix_us >= until_us && !at_until_time_) at_until_time_ = header;
    if (unix_us <= until_us) return is_early ? Timing::early : Timing::within;
    if (is_backed_up || (book_ && is_first && header.previous > Sequence{})) fail_at_late_backup();
    if (!may_bound) return Timing::late;
    if (stored_) stored_->expect_to_prove_time(at_until_time_);
    throw PastTheEnd{};
  }

  void check_commit(const log::RecordHeader& header) {
    style_.is_uncommitted = header.last() > committed_;
    if (!style_.is_uncommitted || options_.shows_uncommitted) return;
    fail(
        "{}, and does not show that the writes after {} took effect: read them from the cluster or an "
        "archive, or give --uncommitted to see them marked",
        stored_.value().describe_end(), committed_.value);
  }

  // A restore is stamped with the date of its input, which is before the writes that it lost. It takes effect
  // with the record after it, and so gets that one's time.
  void take(const log::Record& record) {
    if (log::is_restore(record)) {
      append(restores_, bytes_of(record.header));
      append(restores_, record.body);
    } else {
      print_restores(record.header.unix_ns);
      print(record);
    }
  }

  void print_restores(std::optional<std::int64_t> unix_ns) {
    for (Bytes rest = restores_; auto restore = log::take_record(rest);) {
      restore->header.unix_ns = unix_ns.value_or(restore->header.unix_ns);
      print(*restore);
    }
    restores_.clear();
  }

  // No record shows that these were before --from-time.
  void print_last_restores() {
    has_begun_ = true;
    print_restores(std::nullopt);
    output_.write(std::exchange(text_, {}));
  }

  void print(const log::Record& record) {
    const Timing timing = check_time(record.header);
    if (book_ && disk::is_within(record.header, book_->point.epoch, book_->point.sequence)) return;
    check_commit(record.header);
    if (book_ && book_->cluster) disk::pass_idle_epochs(book_->point, record.header);
    if (book_) book_->point.advance(record);
    const auto is_shown = [&](std::string_view key) {
      return timing != Timing::early && record.header.last() >= style_.from && style_.filter.admits(key);
    };
    if (book_) style_.left_out = book_->prepare(record, std::cref(is_shown));
    if (book_) style_.before = &book_->table.table();
    if (timing == Timing::early) late_lines_.clear();
    if (timing == Timing::within) text_ += std::exchange(late_lines_, {});
    if (timing == Timing::early) {
      pass_over(record, style_, history_);
    } else {
      append_change_lines(timing == Timing::late ? late_lines_ : text_, record, style_, history_);
    }
    if (!text_.empty() && !history_.is_known() && !std::exchange(has_said_no_layouts_, true)) {
      say("warning: this log does not show the layouts at write {}, so any records are shown as bytes. An "
          "earlier --backup gives their fields.\n",
          record.header.last().value);
    }
    if (book_) book_->apply(record);
    reached_ = std::max(reached_, record.header.last());
  }

  const ChangesOptions& options_;
  OutputFile& output_;
  std::optional<disk::StoredLog> stored_;
  std::optional<Contacts> contacts_;
  std::optional<Book> book_;
  LineStyle style_;
  LayoutHistory history_;
  Sequence reached_;
  Sequence committed_{UINT64_MAX};                  // Only a voter's folder holds later writes.
  std::optional<log::RecordHeader> last_;           // From the cluster.
  Epoch newest_, looked_to_;                        // Of the voters read, and of `style_.doubts`.
  std::optional<log::RecordHeader> at_until_time_;  // The first that is stamped then or later.
  Buffer restores_;                                 // Those that wait for the next record.
  std::string text_;
  std::string late_lines_;  // They are in the range only if an earlier time follows.
  bool has_seen_record_ = false;
  bool has_begun_ = false;
  bool has_said_no_layouts_ = false;
  bool is_start_sure_ = false;  // No write that was passed over is stamped at --from-time or later.
};

}  // namespace

void print_changes(const ChangesOptions& options, OutputFile& output) { Printer(options, output).run(); }

}  // namespace tidecast::bulk
