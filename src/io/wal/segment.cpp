#include "wal/segment.hpp"

#include <algorithm>
#include <charconv>

#include "legacy/batches.hpp"
#include "wal/parity.hpp"

namespace tidecast::wal {
namespace {

constexpr std::string_view kPrefix = "log-";
constexpr std::size_t kReadAhead = 1 << 20;

std::uint32_t checksum_of(const BatchHeader& header) {
  return checksum(bytes_of(header).first(offsetof(BatchHeader, header_checksum)));
}

}  // namespace

bool BatchHeader::is_intact() const { return header_checksum == checksum_of(*this); }

std::string segment_name(std::uint64_t number) { return fmt::format("{}{:012}", kPrefix, number); }

std::filesystem::path segment_path(const std::filesystem::path& folder, std::uint64_t number) {
  return folder / segment_name(number);
}

Entry segment_path(const Directory& folder, std::uint64_t number) { return folder / segment_name(number); }

std::optional<std::uint64_t> segment_number(const std::filesystem::path& file) {
  const std::string name = file.filename();
  if (!name.starts_with(kPrefix)) return std::nullopt;
  std::uint64_t number = 0;
  std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), number);
  return segment_name(number) == name ? std::optional(number) : std::nullopt;
}

BatchHeader encode_batch(BatchHeader header, Bytes records, std::byte* to) {
  header.size = records.size();
  header.form = BatchForm::stamped;
  if (!records.empty()) header.previous = load<log::RecordHeader>(records.data()).previous;
  header.header_checksum = checksum_of(header);
  stamp(tag_of(header.salt), header.offset, bytes_of(header), records, to);
  return header;
}

SegmentReader::SegmentReader(const Entry& entry, File::Mode mode)
    : file_(entry, mode),
      label_(read_first_label<SegmentLabel>(file_, kSegmentMagic)),
      memory_(aligned_memory(kMaxBatchBytes + kReadAhead)) {
  if (segment_number(entry).value_or(label_.number) != label_.number)
    throw Damage(entry, fmt::format("it was written as segment {}", label_.number));
  if (file_.size() == label_.size) return;
  notice_growth();
  if (file_.size() != label_.size)
    throw Damage(entry, fmt::format("it has {} bytes, not {}", file_.size(), label_.size));
}

void SegmentReader::notice_growth() {
  if (file_.size() == label_.grown_size) label_.size = std::max(label_.size, label_.grown_size);
}

void SegmentReader::set_settled(std::uint64_t offset) {
  settled_ = offset;
  if (offset > label_.size) notice_growth();
}

std::optional<BatchHeader> SegmentReader::decode_header(Bytes block, std::uint64_t offset) const {
  const auto header = load<BatchHeader>(block.data());
  const bool valid =
      header.salt == label_.salt && header.offset == offset && header.is_intact() &&
      (label_.is_stamped ? header.form == BatchForm::stamped : header.form < BatchForm::stamped) &&
      header.file_bytes() <= kMaxBatchBytes && header.next_offset() <= label_.size;
  return valid ? std::optional(header) : std::nullopt;
}

std::optional<BatchHeader> SegmentReader::header_at(std::uint64_t offset) {
  if (offset >= label_.size) return std::nullopt;
  const auto header = decode_header(view(offset, offset + kBlock), offset);
  return header ? header : rebuild_header(offset);
}

// Only the header says where the parity is, so each later block is tried for it.
std::optional<BatchHeader> SegmentReader::rebuild_header(std::uint64_t offset) {
  const std::uint64_t end =
      std::min({offset + kMaxBatchBytes, label_.size, settled_ > 0 ? settled_ : UINT64_MAX});
  if (end <= offset || end % kBlock != 0) return std::nullopt;
  const Bytes blocks = view(offset, end);
  Parity first(label_.is_stamped ? static_cast<std::uint32_t>(tag()) : label_.salt);
  for (std::size_t size = 2 * kBlock; size <= blocks.size(); size += kBlock) {
    first.add(blocks.subspan(size - kBlock, kBlock));
    const auto header = decode_header(first.bytes(), offset);
    if (header && header->file_bytes() == size) return records_of(*header) ? header : std::nullopt;
  }
  return std::nullopt;
}

std::optional<BatchHeader> SegmentReader::first_header_in(std::uint64_t from, std::uint64_t to) {
  for (std::uint64_t offset = from; offset < std::min(to, label_.size); offset += kBlock) {
    if (const auto header = decode_header(view(offset, offset + kBlock), offset)) return header;
  }
  return std::nullopt;
}

std::optional<Bytes> SegmentReader::records_of(const BatchHeader& batch) {
  const Bytes blocks = view(batch.offset, batch.next_offset());
  if (batch.form != BatchForm::stamped) {
    has_bad_block_ = legacy::has_bad_block(batch, blocks);
    return legacy::records_of(batch, blocks, content_);
  }
  if (content_.size() < blocks.size()) content_.resize(blocks.size());
  const std::size_t bad_blocks = StampedBlocks{batch.offset, blocks}.read(tag(), content_.data());
  has_bad_block_ = bad_blocks > 0;
  if (bad_blocks > 1) return std::nullopt;
  return Bytes(content_).subspan(sizeof batch, batch.size);
}

bool SegmentReader::has_trace_at(std::uint64_t offset, std::optional<Position> position) {
  if (offset >= label_.size) return false;
  const auto header = load<BatchHeader>(view(offset, offset + kBlock).data());
  return header.salt == label_.salt || (header.offset == offset && header.position == position);
}

// A whole batch that cannot be read has two bad blocks. Without its header, it ends where the unwritten
// begins.
bool SegmentReader::is_damaged_at(std::uint64_t offset) {
  if (!label_.is_stamped || offset >= label_.size) return false;
  const auto header = decode_header(view(offset, offset + kBlock), offset);
  const std::uint64_t end = header ? header->next_offset() : std::min(offset + kMaxBatchBytes, label_.size);
  for (int bad_blocks = 0; offset < end; offset += kBlock) {
    const StampedBlocks block{offset, view(offset, offset + kBlock)};
    if (block.has_unwritten_sector(tag())) break;
    if (!block.is_written(tag()) && ++bad_blocks == 2) return true;
  }
  return false;
}

bool SegmentReader::is_unwritten_from(std::uint64_t offset) {
  if (!label_.is_stamped) return false;
  for (; offset < label_.size; offset += kBlock) {
    if (!StampedBlocks{offset, view(offset, offset + kBlock)}.is_unwritten(tag())) return false;
  }
  return true;
}

Bytes SegmentReader::view(std::uint64_t from, std::uint64_t to) {
  if (from < from_ || to > to_) {
    const std::size_t kept = from >= from_ && from < to_ ? to_ - from : 0;
    if (kept > 0) std::memmove(memory_.data(), memory_.data() + (from - from_), kept);
    from_ = from;
    to_ = from + kept;
    const std::uint64_t end = std::max(to, std::min(to_ + kReadAhead, settled_));
    file_.read(to_, {memory_.data() + kept, end - to_});
    to_ = end;
  }
  return {memory_.data() + (from - from_), to - from};
}

void mend_batch(const Entry& segment, std::uint64_t offset) {
  SegmentReader reader(segment);
  const auto batch = reader.header_at(offset);
  const auto records = batch ? reader.records_of(*batch) : std::nullopt;
  if (!records) throw Damage(segment, fmt::format("the batch at byte {} is not valid", offset));
  const Mapping whole = aligned_memory(kMaxBatchBytes);
  if (batch->form == BatchForm::stamped) {
    encode_batch(*batch, *records, whole.data());
  } else {
    legacy::encode_again(*batch, *records, whole.data());
  }
  File file(segment, File::Mode::update);
  // A power cut may tear what is written here. So the parity goes first, and no sound block is touched.
  for (std::uint64_t at = batch->file_bytes(); at > 0;) {
    at -= kBlock;
    const Bytes block(whole.data() + at, kBlock);
    alignas(kBlock) std::array<std::byte, kBlock> found{};
    file.read(offset + at, found);
    if (std::ranges::equal(found, block)) continue;
    file.write(offset + at, block);
    file.sync();
  }
  file.put_to_rest();
}

}  // namespace tidecast::wal
