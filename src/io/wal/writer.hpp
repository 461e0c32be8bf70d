#pragma once

#include <functional>

#include "wal/catalog.hpp"

namespace tidecast::wal {

// A segment that is durable under its name, and holds no batch yet.
struct Spare {
  SegmentLabel label;
  File file;
  std::uint64_t written = 0;  // Blocks from this offset on are only reserved.
};

// Either may later grow to `grown_size`.
Spare create_spare(const Directory& folder, std::uint64_t number, std::uint64_t size,
                   std::uint64_t grown_size = 0);
// Reuses the blocks of a trimmed segment, so that writing to them changes no file system metadata.
Spare recycle_spare(const Directory& folder, std::uint64_t number, const Segment& trimmed,
                    std::uint64_t grown_size);

// The newest segment of a log, to be filled further.
struct Resumed {
  Spare segment;  // Its batches end at `written`.
  std::uint64_t first_size = 0;
};
// Empty if that segment has no stamps, has lost its room, or holds any part of a torn batch, which
// a later one could be mistaken for.
std::optional<Resumed> resume(const Directory& folder, const Survey& log);

// Appends to the log. One thread. After it has thrown, nothing more may be written.
class SegmentWriter {
 public:
  // `take_spare` returns the segment with the next number.
  SegmentWriter(Catalog& catalog, std::function<Spare()> take_spare, std::optional<Resumed> resumed = {});

  // Of what it has written.
  Position end() const { return end_; }
  // The last that it has synced.
  const std::optional<BatchHeader>& last_batch() const { return last_batch_; }
  // Bytes of segments that it has used up.
  std::uint64_t footprint() const { return left_behind_ + offset_ - resumed_at_; }

  // Writes and syncs one batch: as many of these whole records as fit, and at least one.
  void append(Bytes records);
  // The same in steps, of which only stage() reads the records, and only the others wait for the disk.
  // Several batches may share a sync. If the segment is full, nothing is staged, and write_staged() begins
  // the next.
  void stage(Bytes records);
  bool is_staged() const { return staged_.has_value(); }
  Position staged_end() const { return staged_ ? staged_->end() : end_; }
  void write_staged();
  void sync();
  // Whether that many bytes of records overfill a segment which is not yet of its largest size.
  bool should_grow_for(std::uint64_t bytes) const;
  // Returns the bytes that the segment has gained, which are none on a full disk.
  std::uint64_t grow();
  // True once, when its batches have passed the size that the segment had before it grew.
  bool take_outgrown();
  // Durable on return.
  void truncate(Position end);
  // Starts a segment at `end`, with an empty batch. Durable on return.
  void mark(Position end);
  // The segment that it has begun, if that holds no batch yet. The next batch goes there, whatever it is.
  std::optional<std::uint64_t> blank_segment() const;
  // Follows Catalog::restart().
  void restart(Position end);

 private:
  // How many bytes of whole records the current segment takes as its next batch.
  std::size_t fitting(Bytes records) const;
  void roll();
  void encode(Bytes records);
  // How many zeros to write behind a batch.
  std::size_t zeros_after(const BatchHeader& batch) const;

  Catalog& catalog_;
  std::function<Spare()> take_spare_;
  Mapping memory_;
  std::optional<Spare> segment_;
  std::optional<BatchHeader> staged_;  // In `memory_`.
  std::vector<BatchHeader> unsynced_;  // All in `segment_`.
  std::optional<BatchHeader> last_batch_;
  std::optional<std::uint64_t> first_size_;
  std::uint64_t offset_ = 0;
  std::uint64_t resumed_at_ = 0;
  std::uint64_t left_behind_ = 0;
  Position end_;
};

}  // namespace tidecast::wal
