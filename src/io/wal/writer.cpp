#include "wal/writer.hpp"

#include "base/random.hpp"
#include "wal/cut_check.hpp"

namespace tidecast::wal {
namespace {

constexpr std::string_view kUnfinished = "spare.tmp";

constexpr std::uint64_t kZeroedAhead = 1 << 20;
constexpr std::uint64_t kMostZeroingBatch = 128 * 1024;
static_assert(kMostZeroingBatch + kZeroedAhead <= kMaxBatchBytes);

// A reservation that fails would keep all that was free.
void reserve(File& file, std::uint64_t size) try { file.allocate(0, size); } catch (const Blocked&) {
  file.resize(0);
  throw;
}

// The noise of the next power cut would add up with it, and pass for damage.
void clear_noise(File& file) {
  const Mapping memory = aligned_memory(kMaxBatchBytes);
  for (std::uint64_t offset = kBlock, end = file.size(); offset + kBlock <= end; offset += kMaxBatchBytes) {
    const MutableBytes blocks(memory.data(), std::min(kMaxBatchBytes, (end - offset) / kBlock * kBlock));
    file.read(offset, blocks);
    for (std::size_t at = 0; at < blocks.size(); at += kBlock) {
      const MutableBytes block = blocks.subspan(at, kBlock);
      if (!StampedBlocks{offset + at, block}.has_noise()) continue;
      std::ranges::fill(block, std::byte{});
      file.write(offset + at, block);
    }
  }
}

Spare publish(File file, SegmentLabel label, std::uint64_t written) {
  label.salt = unpredictable<std::uint64_t>();
  label.is_stamped = 1;
  write_label(file, 0, kSegmentMagic, bytes_of(label));
  file.sync();
  file.rename(segment_name(label.number), label.size);
  return {label, std::move(file), written};
}

}  // namespace

Spare create_spare(const Directory& folder, std::uint64_t number, std::uint64_t size,
                   std::uint64_t grown_size) {
  File file(folder / kUnfinished, File::Mode::create);
  reserve(file, size);
  return publish(std::move(file), {.number = number, .size = size, .grown_size = grown_size}, kBlock);
}

Spare recycle_spare(const Directory& folder, std::uint64_t number, const Segment& trimmed,
                    std::uint64_t grown_size) {
  require(trimmed.is_stamped, "only a stamped segment is reused");
  File file(segment_path(folder, trimmed.number), File::Mode::update);
  file.rename(kUnfinished, file.size());  // Or a crash could leave the new label under the old name.
  file.evict();
  if (!trimmed.is_reserved()) reserve(file, trimmed.size);
  if (trimmed.may_have_noise) clear_noise(file);
  return publish(std::move(file), {.number = number, .size = trimmed.size, .grown_size = grown_size},
                 trimmed.used);
}

std::optional<Resumed> resume(const Directory& folder, const Survey& log) {
  if (!log.is_rest_unwritten) return std::nullopt;
  const Segment& newest = log.segments.back();
  File file(segment_path(folder, newest.number), File::Mode::update);
  if (!file.is_reserved()) return std::nullopt;
  auto label = read_first_label<SegmentLabel>(file, kSegmentMagic);
  const std::uint64_t first_size = std::exchange(label.size, newest.size);
  return Resumed{{label, std::move(file), newest.used}, first_size};
}

SegmentWriter::SegmentWriter(Catalog& catalog, std::function<Spare()> take_spare,
                             std::optional<Resumed> resumed)
    : catalog_(catalog),
      take_spare_(std::move(take_spare)),
      memory_(aligned_memory(kMaxBatchBytes)),
      end_(catalog.summary().end) {
  *memory_.data() = {};  // Finding a huge page can take milliseconds, so it is not left to the first batch.
  if (!resumed) return;
  offset_ = resumed_at_ = resumed->segment.written;
  if (offset_ <= resumed->first_size) first_size_ = resumed->first_size;
  segment_ = std::move(resumed->segment);
}

void SegmentWriter::append(Bytes records) {
  if (fitting(records) == 0) roll();
  stage(records);
  write_staged();
  sync();
}

void SegmentWriter::stage(Bytes records) {
  const std::size_t size = fitting(records);
  require(size > 0 || !blank_segment(), "the log takes whole records");
  if (size > 0) encode(records.first(size));
}

void SegmentWriter::truncate(Position end) {
  if (end >= end_) return;
  require(end >= catalog_.summary().checkpoint, "a truncation leaves the checkpoint alone");
  mark(end);
}

void SegmentWriter::mark(Position end) {
  if (!blank_segment()) roll();
  end_ = end;
  encode({});
  write_staged();
  sync();
}

std::optional<std::uint64_t> SegmentWriter::blank_segment() const {
  return segment_ && offset_ == kBlock ? std::optional(segment_->label.number) : std::nullopt;
}

void SegmentWriter::restart(Position end) {
  if (!blank_segment()) segment_.reset();
  end_ = end;
}

std::size_t SegmentWriter::fitting(Bytes records) const {
  if (!segment_ || offset_ + kBlock >= segment_->label.size) return 0;
  const std::size_t room =
      content_bytes(std::min(kMaxBatchBytes, segment_->label.size - offset_)) - sizeof(BatchHeader);
  if (records.size() <= room) return records.size();
  Bytes rest = records.first(room);
  while (log::take_record(rest)) {
  }
  return room - rest.size();
}

bool SegmentWriter::should_grow_for(std::uint64_t bytes) const {
  return segment_ && segment_->label.size < std::min(offset_ + bytes, segment_->label.grown_size);
}

std::uint64_t SegmentWriter::grow() {
  SegmentLabel& label = segment_->label;
  const CutCheck uncut(segment_->file, label.size, offset_);
  const bool has_grown = segment_->file.grow(label.grown_size);
  uncut.confirm();
  if (!has_grown) return 0;
  const std::uint64_t old_size = std::exchange(label.size, label.grown_size);
  catalog_.note_growth(label);
  first_size_ = old_size;
  return label.size - old_size;
}

bool SegmentWriter::take_outgrown() {
  return first_size_ && offset_ > *first_size_ && std::exchange(first_size_, std::nullopt);
}

void SegmentWriter::roll() {
  require(unsynced_.empty(), "a segment is synced before the next is begun");
  left_behind_ += segment_ ? segment_->label.size : offset_;
  if (segment_) segment_->file.put_to_rest();
  segment_ = take_spare_();
  offset_ = kBlock;
  first_size_.reset();
}

// The first write to a reserved block changes the file's metadata, which doubles the requests that its sync
// makes of the disk. So a small batch pays that once for the next few. Large ones would only lose bandwidth.
std::size_t SegmentWriter::zeros_after(const BatchHeader& batch) const {
  const std::uint64_t end = batch.next_offset();
  if (end <= segment_->written || end - batch.offset > kMostZeroingBatch) return 0;
  return std::min(kZeroedAhead, segment_->label.size - end);
}

void SegmentWriter::encode(Bytes records) {
  BatchHeader header{.salt = segment_->label.salt, .offset = offset_, .position = end_};
  if (!unsynced_.empty()) header.unsynced = offset_ - unsynced_.front().offset;
  header = encode_batch(header, records, memory_.data());
  log::expect_intact(
      records);  // Only now, so that the stamps vouch for nothing that the records' sums do not.
  staged_ = header;
}

void SegmentWriter::write_staged() {
  if (!staged_) return roll();
  const BatchHeader batch = *staged_;
  staged_.reset();
  const std::size_t size = batch.next_offset() - offset_;
  const std::size_t zeros = zeros_after(batch);
  std::memset(memory_.data() + size, 0, zeros);
  // A write up to its end would hide that it was cut short.
  std::optional<CutCheck> uncut;
  if (offset_ + size + zeros == segment_->label.size)
    uncut.emplace(segment_->file, segment_->label.size, offset_);
  segment_->file.write(offset_, {memory_.data(), size + zeros});
  if (uncut) uncut->confirm();
  segment_->written = std::max(segment_->written, batch.next_offset() + zeros);
  unsynced_.push_back(batch);
  offset_ = batch.next_offset();
  end_ = batch.end();
}

void SegmentWriter::sync() {
  if (unsynced_.empty()) return;
  segment_->file.sync();
  segment_->file.expect_whole(segment_->label.size);
  for (const BatchHeader& batch : unsynced_) catalog_.note_batch(segment_->label, batch);
  last_batch_ = unsynced_.back();
  unsynced_.clear();
}

}  // namespace tidecast::wal
