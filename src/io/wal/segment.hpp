// One file of the log: a label, then batches of whole records, each in stamped blocks of its own.
#pragma once

#include "log/record.hpp"
#include "wal/label.hpp"
#include "wal/stamps.hpp"

namespace tidecast::wal {

constexpr std::string_view kSegmentMagic = "TIDE-LOG";
constexpr std::uint64_t kLeastSegmentBytes = 2 << 20;
constexpr std::size_t kMaxBatchBytes = kLeastSegmentBytes - kBlock;  // With its header and parity.

struct SegmentLabel {
  std::uint64_t number = 0;
  std::uint64_t size = 0;
  // Random, and repeated by each batch, so that neither an earlier use of the file nor a user's value can
  // pass for a batch.
  std::uint64_t salt = 0;
  std::uint64_t grown_size = 0;  // The one other size that the file may have.
  // One in a new segment. Then each later sector of the file is zeros or has a stamp, if only an old one.
  std::uint64_t is_stamped = 0;
};

// The first two are only read, by legacy/batches.hpp.
enum class BatchForm : std::uint32_t { plain, with_parity, stamped };

struct BatchHeader {
  std::uint64_t salt = 0;
  std::uint64_t offset = 0;  // In the file.
  Position position;
  Sequence previous;            // Of its first record.
  std::uint32_t size : 24 = 0;  // Of its records. Zero in the batch that marks a truncation.
  BatchForm form : 8 = BatchForm::plain;
  // The bytes of the file just before it that share its sync.
  std::uint32_t unsynced = 0;
  std::uint32_t legacy_checksum = 0;  // Of the records, if they have no stamps.
  std::uint32_t header_checksum = 0;

  bool is_intact() const;
  Position end() const { return position + size; }
  // All before this offset was synced before the batch was written.
  std::uint64_t synced_offset() const { return offset - unsynced; }
  std::uint64_t file_bytes() const {
    if (form == BatchForm::stamped) return stamped_bytes(sizeof(BatchHeader) + size);
    return whole_blocks(sizeof(BatchHeader) + size) + (form == BatchForm::with_parity ? kBlock : 0);
  }
  std::uint64_t next_offset() const { return offset + file_bytes(); }
};
static_assert(stamped_bytes(sizeof(BatchHeader) + log::kMaxRecordBytes) <= kMaxBatchBytes);

std::string segment_name(std::uint64_t number);
std::filesystem::path segment_path(const std::filesystem::path& folder, std::uint64_t number);
Entry segment_path(const Directory& folder, std::uint64_t number);
// Empty unless `file` is named as a segment.
std::optional<std::uint64_t> segment_number(const std::filesystem::path& file);

// Fills the first blocks of `to` with a batch. Returns `header`, with the fields that the records decide.
BatchHeader encode_batch(BatchHeader header, Bytes records, std::byte* to);

// Every reader of a log reads through this, and so gets a batch with one bad block as it was written.
class SegmentReader {
 public:
  explicit SegmentReader(const Entry& entry, File::Mode mode = File::Mode::read);

  // Its size is the file's.
  const SegmentLabel& label() const { return label_; }
  const std::filesystem::path& path() const { return file_.path(); }

  // Allows reading ahead as far as `offset`, below which the file no longer changes.
  void set_settled(std::uint64_t offset);

  // Each is empty if what it looks for is missing or fails its checksum.
  std::optional<BatchHeader> header_at(std::uint64_t offset);
  // This one passes over a header in a bad block.
  std::optional<BatchHeader> first_header_in(std::uint64_t from, std::uint64_t to);
  // Valid until the next call.
  std::optional<Bytes> records_of(const BatchHeader& batch);
  // Of the batch whose records it gave last: whether its parity is used up.
  bool has_bad_block() const { return has_bad_block_; }
  // Whether any part of a header shows that a batch was begun there. It would start at `position`.
  bool has_trace_at(std::uint64_t offset, std::optional<Position> position);
  // Of a place where no batch can be read: whether stamps show that no unfinished write explains that.
  bool is_damaged_at(std::uint64_t offset);
  // Whether stamps show that no write has reached any sector from there on.
  bool is_unwritten_from(std::uint64_t offset);

 private:
  void notice_growth();
  Tag tag() const { return tag_of(label_.salt); }
  std::optional<BatchHeader> decode_header(Bytes block, std::uint64_t offset) const;
  std::optional<BatchHeader> rebuild_header(std::uint64_t offset);
  Bytes view(std::uint64_t from, std::uint64_t to);

  File file_;
  SegmentLabel label_;
  Mapping memory_;  // Holds the file's bytes [from_, to_).
  std::uint64_t from_ = 0;
  std::uint64_t to_ = 0;
  std::uint64_t settled_ = 0;
  Buffer content_;  // Of the batch that was read last.
  bool has_bad_block_ = false;
};

// Writes the bad block of a batch that can be read again. Durable on return.
void mend_batch(const Entry& segment, std::uint64_t offset);

}  // namespace tidecast::wal
