#include "wal/last_batch.hpp"

#include <fcntl.h>

namespace tidecast::wal {

void LastBatch::note(const BatchHeader& synced) {
  if (!file_) file_ = folder_.open(kLastBatchFile, O_WRONLY | O_CREAT | O_NONBLOCK);
  std::ignore = ::pwrite(file_.get(), &synced, sizeof synced, 0);
}

void expect_last_batch(const Directory& folder, const Survey& log) {
  BatchHeader synced;
  const Fd file = folder.open(kLastBatchFile, O_RDONLY | O_NONBLOCK);
  if (log.segments.empty() || ::pread(file.get(), &synced, sizeof synced, 0) != sizeof synced) return;
  const Segment& newest = log.segments.back();
  const Entry segment = segment_path(folder, newest.number);
  if (synced.is_intact() && synced.offset >= newest.used &&
      synced.salt == SegmentReader(segment).label().salt)
    throw Damage(segment,
                 fmt::format("the batch at byte {} is not valid, though it was synced", newest.used));
}

}  // namespace tidecast::wal
