// A checkpoint is a label, then one snapshot stream, padded to whole blocks.
#pragma once

#include "disk/folder.hpp"
#include "disk/write_behind.hpp"
#include "log/point.hpp"
#include "wal/retained.hpp"

namespace tidecast::disk {

constexpr std::string_view kCheckpointMagic = "TIDECKPT";

// Orders the logs that a folder has had. Two snapshots with no record between them name the same segment.
struct LogOrigin {
  std::uint64_t first_segment = 0;
  std::uint64_t installs = 0;
  auto operator<=>(const LogOrigin&) const = default;
};

struct CheckpointLabel {
  std::uint64_t stream_bytes = 0;
  // Lower segments belong to a log that was abandoned. So one rename changes checkpoint and log together.
  std::uint64_t first_segment = 1;
  std::uint64_t has_log = 0;  // 1 if it was taken from this folder's log, which must then reach its end.
  log::Point end;
  // Of the records before `end` that the snapshot leaves to the log.
  std::uint64_t omitted_bytes = 0;
  std::uint64_t omitted_numbers = 0;
  // What the lower segments hold of the history that leads to `end`. Some may have been trimmed since.
  wal::RetainedParts retained{};
  std::uint64_t installs = 0;  // Of snapshots, since the folder was last made.

  LogOrigin origin() const { return {first_segment, installs}; }

  // For a scan between these points that omits its records.
  static CheckpointLabel of_scan(const log::Point& start, const log::Point& end) {
    return {.has_log = 1,
            .end = end,
            .omitted_bytes = end.position - start.position,
            .omitted_numbers = end.sequence - start.sequence};
  }

  // This label, for a checkpoint that replaces `earlier` and leaves its segments as they are.
  CheckpointLabel with_log_of(const CheckpointLabel& earlier) const {
    CheckpointLabel label = *this;
    label.first_segment = earlier.first_segment;
    label.retained = earlier.retained;
    label.installs = earlier.installs;
    return label;
  }

  // Where recovery starts to read the log. Only its position and sequence are known.
  log::Point log_start() const {
    return {.position = end.position - omitted_bytes, .sequence = end.sequence - omitted_numbers};
  }
};

// Removes its file unless it was published.
class CheckpointWriter {
 public:
  // Each reservation waits for the disk, so within `expected_bytes` it reserves well ahead of the stream,
  // until the disk refuses that.
  explicit CheckpointWriter(const wal::Entry& unfinished, std::uint64_t expected_bytes = 0);
  CheckpointWriter(const CheckpointWriter&) = delete;
  CheckpointWriter& operator=(const CheckpointWriter&) = delete;
  ~CheckpointWriter();

  // These two throw wal::Missing if the file was removed or cut short. If the disk is full they throw
  // wal::Blocked, and may be called again.
  void append(Bytes bytes);
  std::uint64_t stream_bytes() const { return stream_bytes_; }
  // For the stream, and ahead of it.
  std::uint64_t reserved_bytes() const { return reserved_bytes_; }
  // Ends the stream, and syncs it.
  void finish();
  // Makes it a whole checkpoint under its present name, and returns its path.
  std::filesystem::path seal(CheckpointLabel label);
  // Atomically makes it that file. Durable on return.
  void publish(const wal::Entry& entry, const CheckpointLabel& label);

 private:
  void reserve(std::uint64_t stream_bytes);
  void grow_for(std::uint64_t stream_bytes);

  wal::File file_;
  std::uint64_t expected_bytes_;
  std::uint64_t stream_bytes_ = 0;
  std::uint64_t reserved_bytes_ = 0;
  std::uint64_t file_bytes_ = 0;  // It changes only while nothing is being written.
  bool published_ = false;
  std::optional<WriteBehind> behind_;  // It ends before the file is removed.
};

void write_checkpoint_label(wal::File& file, const CheckpointLabel& label);
// Where the snapshot starts, in a file whose label is valid.
std::uint64_t checkpoint_stream_offset(const wal::File& file);
// Throws wal::Damage.
CheckpointLabel read_checkpoint_label(const wal::File& file);
// Blank if it has no checkpoint.
CheckpointLabel read_checkpoint_label(const Folder& folder);

}  // namespace tidecast::disk
