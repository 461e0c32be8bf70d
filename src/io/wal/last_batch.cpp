#include "wal/last_batch.hpp"

#include <fcntl.h>

namespace tidecast::wal {

void LastBatch::note(const BatchHeader& synced) {
  if (!file_) file_ = folder_.open(kLastBatchFile, O_WRONLY | O_CREAT | O_NONBLOCK);
  std::ignore = ::pwrite(file_.get(), &synced, sizeof synced, 0);
}

void LastBatch::sync() {
  ::fdatasync(file_.get());
  if (!std::exchange(is_name_synced_, true)) folder_.sync();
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
