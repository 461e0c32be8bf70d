#include "wal/segment.hpp"

#include <algorithm>
#include <charconv>

#include "wal/parity.hpp"

namespace tidecast::wal {
namespace {

constexpr std::string_view kPrefix = "log-";
constexpr std::size_t kReadAhead = 1 << 20;

std::uint32_t checksum_of(const BatchHeader& header) {
  return checksum(bytes_of(header).first(offsetof(BatchHeader, header_checksum)));
}

std::optional<Bytes> checked_records(const BatchHeader& batch, Bytes blocks) {
  const Bytes records = blocks.subspan(sizeof batch, batch.size);
  return checksum(records) == batch.records_checksum ? std::optional(records) : std::nullopt;
}

bool are_intact(Bytes records) try {
  log::expect_intact(records);
  return true;
} catch (const Error&) {
  return false;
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
  header.parity_blocks = 1;
  std::byte* body = to + sizeof header;
  std::byte* parity = to + header.file_bytes() - kBlock;
  std::memset(parity - kBlock, 0, kBlock);  // The padding.
  if (!records.empty()) {
    std::memcpy(body, records.data(), records.size());
    header.previous = load<log::RecordHeader>(body).previous;
  }
  header.records_checksum = checksum({body, records.size()});
  header.header_checksum = checksum_of(header);
  store_at(to, header);
  std::memcpy(parity, Parity(header.salt, {to, parity}).bytes().data(), kBlock);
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
  const bool valid = header.salt == label_.salt && header.offset == offset && header.is_intact() &&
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
  Parity first(label_.salt);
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
  const auto records = checked_records(batch, blocks);
  return records || batch.parity_blocks == 0 ? records : rebuild_records(batch, blocks);
}

// The parity shows what is wrong, and only the checksums show in which block.
std::optional<Bytes> SegmentReader::rebuild_records(const BatchHeader& batch, Bytes blocks) {
  const Parity error(label_.salt, blocks);
  rebuilt_.assign(blocks.begin(), blocks.end() - kBlock);
  for (std::size_t at = 0; at < rebuilt_.size(); at += kBlock) {
    error.apply_to(&rebuilt_[at]);
    if (const auto records = checked_records(batch, rebuilt_); records && are_intact(*records))
      return records;
    error.apply_to(&rebuilt_[at]);
  }
  return std::nullopt;
}

bool SegmentReader::has_bad_block(const BatchHeader& batch) {
  return batch.parity_blocks > 0 && !Parity(label_.salt, view(batch.offset, batch.next_offset())).is_zero();
}

bool SegmentReader::has_trace_at(std::uint64_t offset, std::optional<Position> position) {
  if (offset >= label_.size) return false;
  const auto header = load<BatchHeader>(view(offset, offset + kBlock).data());
  return header.salt == label_.salt || (header.offset == offset && header.position == position);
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
  encode_batch(*batch, *records, whole.data());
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
