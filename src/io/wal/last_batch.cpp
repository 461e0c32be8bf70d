#include "wal/last_batch.hpp"

#include <fcntl.h>

namespace tidecast::wal {
namespace {

bool is_same_batch(const BatchHeader& a, const BatchHeader& b) {
  return a.salt == b.salt && a.offset == b.offset;
}

}  // namespace

bool LastBatch::note(const BatchHeader& synced) {
  if (!file_) file_ = folder_.open(kLastBatchFile, O_WRONLY | O_CREAT | O_NONBLOCK);
  if (!file_) return false;
  // A power cut could tear a second copy, and so lose one that was saved.
  if (noted_ && is_same_batch(*noted_, synced)) return true;
  const bool is_written = ::pwrite(file_.get(), &synced, sizeof synced, 0) == sizeof synced;
  noted_ = is_written ? std::optional(synced) : std::nullopt;
  return is_written;
}

bool LastBatch::is_in_place() const {
  const Fd named = folder_.open(kLastBatchFile, O_PATH);
  return named && identify(named.get(), "") == identify(file_.get(), "");
}

void LastBatch::close() {
  file_ = Fd();
  noted_.reset();
  is_name_synced_ = false;
}

void LastBatch::mend() {
  if (!noted_) return;
  const BatchHeader synced = *noted_;
  const std::optional<BatchHeader> found = read_last_batch(folder_);
  if (found && is_same_batch(*found, synced)) return;
  close();
  note(synced);
}

void LastBatch::save(const BatchHeader& synced, const std::function<void()>& on_synced) {
  if (file_ && !is_in_place()) close();
  if (!note(synced)) fail_on_name("cannot write " + (folder_ / kLastBatchFile).string());
  if (!is_name_synced_) {
    folder_.sync();
    is_name_synced_ = true;
    on_synced();
  }
  if (::fdatasync(file_.get()) != 0) fail_errno("cannot sync {}", (folder_ / kLastBatchFile).string());
  on_synced();
}

void create_last_batch(const Directory& folder) {
  const Fd file = folder.open(kLastBatchFile, O_RDONLY | O_CREAT | O_NONBLOCK);
}

std::optional<BatchHeader> read_last_batch(const Directory& folder) {
  BatchHeader synced;
  const Fd file = folder.open(kLastBatchFile, O_RDONLY | O_NONBLOCK);
  const bool is_whole = ::pread(file.get(), &synced, sizeof synced, 0) == sizeof synced && synced.is_intact();
  return is_whole ? std::optional(synced) : std::nullopt;
}

void expect_last_batch(const Directory& folder, const Survey& log) {
  const std::optional<BatchHeader> synced = read_last_batch(folder);
  if (log.segments.empty() || !synced) return;
  const Segment& newest = log.segments.back();
  const Entry segment = segment_path(folder, newest.number);
  if (synced->offset >= newest.used && synced->salt == SegmentReader(segment).label().salt)
    throw Damage(segment,
                 fmt::format("the batch at byte {} is not valid, though it was synced", newest.used));
}

}  // namespace tidecast::wal
