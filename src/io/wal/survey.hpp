// Finds out what log a folder holds. Only settle_end() changes it.
#pragma once

#include <deque>
#include <vector>

#include "wal/segment.hpp"

namespace tidecast::wal {

// A segment that has been written to. It holds the log from `start` up to the lowest start of any later
// segment: a truncation only begins a new segment, and so overwrites nothing.
struct Segment {
  std::uint64_t number = 0;
  std::uint64_t size = 0;
  std::uint64_t salt = 0;
  std::uint64_t used = 0;  // No batch lies beyond this offset.
  Position start;
  std::optional<Sequence> previous;  // Of its first record, if it has one.
  bool is_used_exact = true;         // Otherwise `used` is only its size.
  bool is_tail_freed = false;        // The blocks beyond `used` take no room.
  bool is_stamped = true;            // Otherwise its bytes would look like damage if the file were reused.
  bool may_have_noise = false;       // It is from before a start, so a power cut may have torn it.

  // All its blocks are known to be there.
  bool is_reserved() const { return is_used_exact && !is_tail_freed; }
  // Freeing its unused end is worth a change of the file system's metadata.
  bool has_long_tail() const { return !is_tail_freed && size - used > size / 16; }
};

// Empty if it is blank.
std::optional<Segment> read_start(SegmentReader& reader);

struct Place {
  Segment segment;
  Position end;  // Of the log that it holds.
};

// The newest segment that has been written to, or zero, and how far the log reached in it.
struct LogEnd {
  std::uint64_t segment = 0;
  Position position;
  bool operator==(const LogEnd&) const = default;
};

struct Survey {
  std::vector<Segment> segments;        // Numbered without a gap.
  Position end;                         // Meaningless without segments.
  bool torn = false;                    // A batch was being written after `end`.
  bool damaged = false;                 // As in Extent, for the last segment.
  bool is_rest_unwritten = false;       // Likewise.
  std::vector<std::uint64_t> mendable;  // Likewise.
  std::uint64_t next_number = 0;
  std::vector<std::filesystem::path> unused;  // Spares, and segments of other logs. In order.
  std::deque<Place> retained;                 // Empty until find_retained().
};

// Ignores segments outside [first_number, end_number). Reads the last segment whole and only the start of the
// others, whose batches a Cursor checks. Throws Damage.
//
// It also searches the rest of that segment, and the spares, for batches that damage has cut off. The spares
// are passed over if the log ends at `known_end`.
Survey survey(const std::filesystem::path& folder, std::uint64_t first_number,
              std::optional<Position> known_end = {}, std::uint64_t end_number = UINT64_MAX);

// Makes the last segment durable, with its parity whole: a power cut may have torn one block of a batch.
void settle_end(const Directory& folder, const Survey& log);

// Goes back from the newest segment before `end_number`, as far as none is missing, blank or fails to open.
std::optional<Segment> oldest_in_unbroken_run(const std::filesystem::path& folder, std::uint64_t end_number);

// The first segment after `newest` that fails to open, unless a later one has been written to.
std::optional<std::uint64_t> first_damaged_spare(const std::filesystem::path& folder, std::uint64_t newest);

// In order.
std::vector<std::uint64_t> segment_numbers(const std::filesystem::path& folder);

struct Extent {
  std::uint64_t batches = 0;
  std::uint64_t used = kBlock;
  Position start;
  Position end;
  bool torn = false;
  bool damaged = false;                 // That last batch was written whole, and so may have been synced.
  bool is_rest_unwritten = false;       // No write has reached anything beyond `used`.
  std::vector<std::uint64_t> mendable;  // The offsets of the batches that have one bad block.
};
Damage damaged_last_batch(const std::filesystem::path& segment, std::uint64_t offset);
// Checks every batch. Only those of the last sync can be torn: a bad batch that a later header calls synced
// throws Damage. A segment that is being written may have grown by the return.
Extent check_segment(SegmentReader& reader);

}  // namespace tidecast::wal
