#pragma once

#include <condition_variable>
#include <thread>

#include "disk/archive.hpp"

namespace tidecast::bulk {

// Syncs an archive on a thread of its own, so that each sync takes all that arrived during the last.
class Appender {
 public:
  explicit Appender(disk::ArchiveWriter& archive);

  // Throws once the folder has failed: wal::Missing if it has lost files.
  void add(Bytes records);
  // The last record that a restore would find now. Empty too while files are lost.
  std::optional<log::RecordHeader> archived();

 private:
  void run(const std::stop_token& stop);
  void note_failure();

  disk::ArchiveWriter& archive_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Buffer waiting_;
  std::optional<log::RecordHeader> synced_;
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace tidecast::bulk
