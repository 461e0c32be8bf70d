#include "bulk/archiver.hpp"

#include "base/cluster_id.hpp"
#include "base/say.hpp"
#include "base/start_thread.hpp"
#include "base/wall_time.hpp"
#include "bulk/appender.hpp"
#include "bulk/archive_source.hpp"
#include "bulk/layout_notes.hpp"
#include "bulk/log_tail.hpp"
#include "bulk/save.hpp"
#include "metrics/endpoint.hpp"

namespace tidecast::bulk {
namespace {

constexpr Duration kElectionWait = 2s;
constexpr Duration kLongestRest = 1min;  // Between tries at a backup, each of which costs a node a scan.

// An archive that can be opened again while other threads ask how far it reaches.
class Store {
 public:
  Store(const std::filesystem::path& folder, ClusterId cluster) : folder_(folder) {
    appender_.emplace(writer_.emplace(folder, cluster));
  }

  const std::filesystem::path& folder() const { return folder_; }

  // For the thread that reopens.
  const disk::ArchiveWriter& writer() const { return *writer_; }
  void add(Bytes records) { appender_->add(records); }
  void check() { writer_->check(1); }

  void reopen() {
    const std::lock_guard lock(mutex_);
    appender_.reset();
    const disk::ArchiveLabel label = writer_->label();
    appender_.emplace(writer_.emplace(folder_, label.cluster, label));
  }

  void note_voters(client::Connection& primary) {
    std::array<Address, kVoters> voters{};
    for (const client::Fields& node : primary.nodes()) {
      if (node.number("node") < kVoters && !node.text("address").empty())
        voters[node.number("node")] = Address::parse(node.text("address"));
    }
    const std::lock_guard lock(mutex_);
    if (writer_) writer_->note_voters(voters);
  }

  std::optional<log::RecordHeader> archived() {
    const std::lock_guard lock(mutex_);
    return appender_ ? appender_->archived() : std::nullopt;
  }

 private:
  const std::filesystem::path folder_;
  std::mutex mutex_;
  std::optional<disk::ArchiveWriter> writer_;
  std::optional<Appender> appender_;
};

void try_to_note_layouts(LayoutNotes& notes, client::Connection& primary) try {
  notes.keep_up(primary);
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the next report tries again.
}

// Tells the store of the voters and the layouts, and returns the newest write. Empty if no primary of this
// cluster answers.
std::optional<Sequence> poll_primary(Contacts& contacts, ClusterId id, Store& store, LayoutNotes& notes) {
  try {
    client::Connection primary = contacts->connect_to_primary(Clock::now() + kElectionWait);
    const client::Fields info = primary.info();
    if (parse_cluster_id(info.text("cluster_id")) != id) return std::nullopt;
    store.note_voters(primary);
    try_to_note_layouts(notes, primary);
    return Sequence{info.number("applied_seq")};
  } catch (const client::Rejected&) {
    contacts.renew_login();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the report says so.
  }
  return std::nullopt;
}

Sequence await_oldest_logged(Contacts& contacts) {
  for (;; std::this_thread::sleep_for(1s)) {
    try {
      return oldest_logged(contacts);
    } catch (const Error&) {
      contacts.renew_login();
    }
  }
}

// Returns its last write. Empty if no node gave one.
std::optional<Sequence> try_backup(Contacts& contacts, ClusterId id, const std::filesystem::path& path) {
  for (const bool from_primary : {false, true}) {
    for (const std::string& server : std::vector(contacts->servers())) {
      try {
        const client::Fields info = contacts->connect(server).info();
        if (parse_cluster_id(info.text("cluster_id")) != id ||
            (info.text("role") == "primary") != from_primary)
          continue;
        OutputFile file(path, true);
        const auto save = info.text("site_role") == "warm" ? back_up_warm : back_up;
        return save(server, contacts.access(), file).point.sequence;
      } catch (const Error& error) {
        say("tidecast: no backup from {}: {}\n", server, error.what());
      }
    }
  }
  return std::nullopt;
}

// Stores a backup, and has the tail go on with all that the voters still have, which must reach back to it.
void pass_gap(Contacts& contacts, Store& store, const Trimmed& trimmed, TailOptions& tail) {
  if (!tail.after) fail("{}", trimmed.what());  // It was told where to start, or has lost every segment.
  const Sequence missing = tail.after->last().next();
  const std::filesystem::path path = disk::gap_backup_path(store.folder(), missing);
  say("tidecast: {}\n", trimmed.what());
  for (Duration rest = 1s;; rest = std::min(2 * rest, kLongestRest)) {
    if (const std::optional<Sequence> end = try_backup(contacts, tail.cluster, path)) {
      if (*end < missing) fail("the cluster has gone back to write {}: name a new folder", end->value);
      say("tidecast: the archive has a gap from write {}, and goes on. {} restores write {} or any later "
          "one\n",
          missing.value, path.string(), end->value);
      tail.after.reset();
      tail.from = std::min(trimmed.oldest, end->next());
      tail.latest_start = end->next();
      return;
    }
    std::this_thread::sleep_for(rest);
    store.check();
    contacts.renew_login();
  }
}

void report(Store& store, std::optional<Sequence> newest) {
  const std::optional<log::RecordHeader> archived = store.archived();
  const Sequence last = archived ? archived->last() : Sequence{};
  fmt::print(R"({{"archived_seq":{},"archived_time":{},"behind_writes":{},"gaps":{}}})"
             "\n",
             last.value, archived ? fmt::format("\"{}\"", format_time(archived->unix_ns)) : "null",
             newest ? std::to_string(std::max(*newest, last) - last) : "null",
             disk::gap_times(store.folder()).size());
  std::fflush(stdout);
}

metrics::Page page_at(std::string_view path, Store& store) {
  if (path != "/metrics") return {"404 Not Found", "try /metrics\n"};
  const std::optional<log::RecordHeader> archived = store.archived();
  const std::vector<log::WallTime> gaps = disk::gap_times(store.folder());
  return {
      "200 OK",
      fmt::format(
          "# HELP tidecast_archived_seq The last write that a restore would find in the archive.\n"
          "# TYPE tidecast_archived_seq gauge\ntidecast_archived_seq {}\n"
          "# HELP tidecast_archive_gap_timestamp_seconds When the archive last went on after a gap, or 0.\n"
          "# TYPE tidecast_archive_gap_timestamp_seconds gauge\n"
          "tidecast_archive_gap_timestamp_seconds {}\n",
          archived ? archived->last().value : 0, gaps.empty() ? 0 : gaps.back().time_since_epoch() / 1s)};
}

}  // namespace

void run_archive(const ArchiveOptions& options) {
  Fd listener = options.metrics ? listen_on(options.metrics) : Fd();
  ArchiveSource source = find_source(options);
  Contacts& contacts = source.contacts;
  const ClusterId id = source.cluster;
  Store store(options.folder, id);
  if (options.from && store.writer().label().first != Sequence{})
    fail("{} resumes where it was: leave out --from", options.folder.string());
  LayoutNotes notes(options.folder);
  poll_primary(contacts, id, store, notes);

  const metrics::Endpoint endpoint(std::move(listener), {},
                                   [&](std::string_view path) { return page_at(path, store); });
  const std::jthread reporter([&, own = contacts](const std::stop_token& stop) mutable {
    while (sleep_unless_stopped(options.report_every, stop)) {
      report(store, poll_primary(own, id, store, notes));
    }
  });
  for (std::optional<Trimmed> trimmed;; store.reopen()) {
    const Sequence first = store.writer().label().first;
    TailOptions tail{.from = first != Sequence{} ? first
                             : options.from      ? *options.from
                                                 : await_oldest_logged(contacts),
                     .follow = true,
                     .after = store.writer().resumes_after(),
                     .numbered_unix_ns = store.writer().numbered_unix_ns(),
                     .cluster = id,
                     .gives_lost_writes = true,
                     .endures = true,
                     .waits_for_the_rest = options.gap_after};
    if (first == Sequence{} && !options.from) tail.latest_start = Sequence{UINT64_MAX};
    try {
      if (const auto cause = std::exchange(trimmed, std::nullopt)) pass_gap(contacts, store, *cause, tail);
      tail_log(contacts, tail, [&](Bytes records) { store.add(records); });
      fail("the log has ended");
    } catch (const Trimmed& cause) {
      trimmed = cause;
    } catch (const wal::Missing& loss) {
      say("tidecast: {}, so the archive goes on from what is left\n", loss.what());
      std::this_thread::sleep_for(100ms);  // Whatever removed one file may be removing more.
    }
  }
}

}  // namespace tidecast::bulk
