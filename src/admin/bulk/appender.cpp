#include "bulk/appender.hpp"

namespace tidecast::bulk {
namespace {

// Over 100 ms of the peak rate, so that a slow sync does not stop the stream.
constexpr std::size_t kMostWaitingBytes = 64 << 20;

log::RecordHeader last_of(Bytes records) {
  log::RecordHeader last;
  while (const auto record = log::take_record(records)) last = record->header;
  return last;
}

}  // namespace

Appender::Appender(disk::ArchiveWriter& archive)
    : archive_(archive),
      synced_(archive.resumes_after()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Appender::add(Bytes records) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return waiting_.size() < kMostWaitingBytes || failure_; });
  if (failure_) std::rethrow_exception(failure_);
  append(waiting_, records);
  changed_.notify_all();
}

std::optional<log::RecordHeader> Appender::archived() try {
  std::unique_lock lock(mutex_);
  const std::optional<log::RecordHeader> synced = synced_;
  lock.unlock();
  archive_.check();
  return synced;
} catch (const Error&) {
  note_failure();
  return std::nullopt;
}

// A stop first writes out what is waiting.
void Appender::run(const std::stop_token& stop) try {
  Buffer taken;
  std::unique_lock lock(mutex_);
  while (!failure_ && !(stop.stop_requested() && waiting_.empty())) {
    changed_.wait_for(lock, stop, 1s, [&] { return !waiting_.empty(); });
    taken.clear();
    taken.swap(waiting_);
    changed_.notify_all();
    lock.unlock();
    if (!taken.empty()) archive_.append(taken);
    archive_.check(1);  // Now, while the voters still have what was lost.
    const log::RecordHeader last = last_of(taken);
    lock.lock();
    if (!taken.empty()) synced_ = last;
  }
} catch (const std::exception&) {
  note_failure();
}

void Appender::note_failure() {
  const std::lock_guard lock(mutex_);
  if (!failure_) failure_ = std::current_exception();
  changed_.notify_all();
}

}  // namespace tidecast::bulk
