#include "bulk/archiver.hpp"

#include <condition_variable>
#include <thread>

#include "base/cluster_id.hpp"
#include "base/start_thread.hpp"
#include "bulk/change_lines.hpp"
#include "bulk/log_tail.hpp"
#include "client/cluster.hpp"
#include "disk/archive.hpp"

namespace tidecast::bulk {
namespace {

// Over 100 ms of the peak rate, so that a slow sync does not stop the stream.
constexpr std::size_t kMostWaitingBytes = 64 << 20;
constexpr Duration kElectionWait = 2s;
constexpr Duration kForEver = 24h * 365 * 100;

// Syncs on a thread of its own, so that each sync takes all that arrived during the last.
class Appender {
 public:
  explicit Appender(disk::ArchiveWriter& archive)
      : archive_(archive),
        synced_(archive.resumes_after()),
        thread_([this](const std::stop_token& stop) { run(stop); }) {}

  // Throws once the folder has failed.
  void add(Bytes records) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return waiting_.size() < kMostWaitingBytes || failure_; });
    if (failure_) std::rethrow_exception(failure_);
    append(waiting_, records);
    changed_.notify_all();
  }

  std::optional<log::RecordHeader> synced() {
    const std::lock_guard lock(mutex_);
    return synced_;
  }

 private:
  // A stop first writes out what is waiting.
  void run(const std::stop_token& stop) {
    Buffer taken;
    std::unique_lock lock(mutex_);
    while (!failure_ && changed_.wait(lock, stop, [&] { return !waiting_.empty(); })) {
      taken.clear();
      taken.swap(waiting_);
      changed_.notify_all();
      lock.unlock();
      try {
        archive_.append(taken);
        const log::RecordHeader last = last_of(taken);
        lock.lock();
        synced_ = last;
      } catch (const std::exception&) {
        lock.lock();
        failure_ = std::current_exception();
        changed_.notify_all();
      }
    }
  }

  static log::RecordHeader last_of(Bytes records) {
    log::RecordHeader last;
    while (const auto record = log::take_record(records)) last = record->header;
    return last;
  }

  disk::ArchiveWriter& archive_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Buffer waiting_;
  std::optional<log::RecordHeader> synced_;
  std::exception_ptr failure_;
  std::jthread thread_;
};

// By the primary's count. Empty if none of this cluster answers.
std::optional<Sequence> newest_write(client::Cluster& cluster, ClusterId id) {
  try {
    const client::Fields info = cluster.connect_to_primary(Clock::now() + kElectionWait).info();
    if (parse_cluster_id(info.text("cluster_id")) == id) return Sequence{info.number("applied_seq")};
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the report says so.
  }
  return std::nullopt;
}

void report(const std::optional<log::RecordHeader>& synced, std::optional<Sequence> newest) {
  const Sequence last = synced ? synced->last() : Sequence{};
  fmt::print(R"({{"archived_seq":{},"archived_time":{},"behind_writes":{}}})"
             "\n",
             last.value, synced ? fmt::format("\"{}\"", format_time(synced->unix_ns)) : "null",
             newest ? std::to_string(std::max(*newest, last) - last) : "null");
  std::fflush(stdout);
}

}  // namespace

void run_archive(const ArchiveOptions& options) {
  client::Cluster cluster({options.server}, options.access);
  cluster.connect(options.server);
  const client::Fields info = cluster.connect_to_primary(Clock::now() + kForEver).info();
  const ClusterId id = parse_cluster_id(info.text("cluster_id")).value_or(ClusterId{});
  disk::ArchiveWriter archive(options.folder, id);
  if (options.from && archive.resumes_after())
    fail("{} resumes after write {}: leave out --from", options.folder.string(),
         archive.resumes_after()->last().value);

  Appender appender(archive);
  const std::jthread reporter([&](const std::stop_token& stop) {
    while (sleep_unless_stopped(options.report_every, stop)) {
      const std::optional<Sequence> newest = newest_write(cluster, id);
      report(appender.synced(), newest);
    }
  });
  const TailOptions tail{.from = options.from.value_or(Sequence{info.number("oldest_logged_seq")}),
                         .follow = true,
                         .after = archive.resumes_after(),
                         .cluster = id,
                         .patience = kForEver};
  tail_log(options.server, options.access, tail, [&](Bytes records) { appender.add(records); });
  fail("the log has ended");
}

}  // namespace tidecast::bulk
