// A copy of the acknowledged log, kept away from the voters: a label, and segments like a voter's own.
#pragma once

#include "disk/folder.hpp"
#include "wal/writer.hpp"

namespace tidecast::disk {

bool is_archive(const std::filesystem::path& folder);
// Whose log it holds.
ClusterId read_archive_label(const std::filesystem::path& folder);

// Appends to an archive, and holds its lock. One thread.
class ArchiveWriter {
 public:
  // Makes the folder if it is missing. Throws if it holds anything but an archive of this cluster.
  ArchiveWriter(const std::filesystem::path& path, ClusterId cluster);

  // The newest record that it held when it was opened.
  const std::optional<log::RecordHeader>& resumes_after() const { return resumes_after_; }
  // Whole records. Durable on return.
  void append(Bytes records);

 private:
  Folder folder_;
  wal::Survey survey_;
  wal::Catalog catalog_;
  std::optional<log::RecordHeader> resumes_after_;
  wal::SegmentWriter writer_;
};

}  // namespace tidecast::disk
