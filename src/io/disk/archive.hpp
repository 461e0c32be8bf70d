// A copy of the acknowledged log, kept away from the voters: a label, and segments like a voter's own.
#pragma once

#include <map>

#include "base/address.hpp"
#include "disk/folder.hpp"
#include "log/calendar.hpp"
#include "wal/last_batch.hpp"
#include "wal/writer.hpp"

namespace tidecast::disk {

constexpr std::string_view kArchiveMagic = "TIDE-ARC";

struct ArchiveLabel {
  ClusterId cluster;
  // The first write that it held, or zero. Without this, an archive that lost all its segments would look
  // new.
  Sequence first;
  // Their client addresses, as far as they are known, so that an archiver can resume while any one is down.
  std::array<Address, kVoters> voters{};
  std::array<std::byte, 6> unused{};
  bool operator==(const ArchiveLabel&) const = default;
};

bool is_archive(const std::filesystem::path& folder);
ArchiveLabel read_archive_label(const std::filesystem::path& folder);

// A gap is a run of writes that no voter had any more. The records on its two sides show it. A backup that is
// named after its first write lets a restore begin beyond it, and shows it until a record follows.
std::filesystem::path gap_backup_path(const std::filesystem::path& folder, Sequence first_missing);
// Those that are still there.
std::vector<std::filesystem::path> gap_backups(const std::filesystem::path& folder);
// When each of them was stored, in order.
std::vector<log::WallTime> gap_times(const std::filesystem::path& folder);

// Appends to an archive, and holds its lock.
class ArchiveWriter {
 public:
  // Makes the folder if it is missing. Throws if it holds anything but an archive of this cluster. Given the
  // label() of an earlier writer, it puts that back if it has gone.
  ArchiveWriter(const std::filesystem::path& path, ClusterId cluster,
                const std::optional<ArchiveLabel>& earlier = {});

  ArchiveLabel label() const;
  // The newest record that it held when it was opened.
  const std::optional<log::RecordHeader>& resumes_after() const { return resumes_after_; }
  // The time of the newest then that used a number, or zero.
  std::int64_t numbered_unix_ns() const { return numbered_unix_ns_; }
  // Keeps those that are not empty in the label. Any thread.
  void note_voters(const std::array<Address, kVoters>& voters);
  // Whole records. Durable on return. One thread.
  void append(Bytes records);
  // Throws wal::Missing unless a reader would find the label and the segments, or only the newest few of
  // them. Writes and syncs cannot tell: they succeed on a file that has no name. The oldest may go. Any
  // thread.
  void check(std::size_t newest = SIZE_MAX);

 private:
  void start_at(Sequence first);
  wal::Spare add_segment();

  Folder folder_;
  wal::Survey survey_;
  wal::Catalog catalog_;
  std::optional<log::RecordHeader> resumes_after_;
  std::int64_t numbered_unix_ns_;
  wal::SegmentWriter writer_;
  wal::LastBatch last_batch_{folder_.directory()};
  mutable std::mutex mutex_;  // For what follows.
  ArchiveLabel label_;
  std::map<std::uint64_t, std::optional<wal::Identity>> segments_;  // By number, as each was first seen.
};

}  // namespace tidecast::disk
