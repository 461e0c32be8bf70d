#include "disk/checkpoint_file.hpp"

#include "legacy/folders.hpp"
#include "wal/cut_check.hpp"

namespace tidecast::disk {
namespace {

constexpr std::uint64_t kMostReservedAhead = 64 << 20;

// The label takes two blocks.
constexpr std::uint64_t kCheckpointLabelBytes = 2 * wal::kBlock;
constexpr std::string_view kSequelMagic = "TIDECKP2";

}  // namespace

CheckpointWriter::CheckpointWriter(const wal::Entry& unfinished, std::uint64_t expected_bytes)
    : file_(unfinished, wal::File::Mode::create),
      expected_bytes_(expected_bytes),
      behind_(std::in_place, [this](std::uint64_t offset, Bytes bytes) {
        file_.expect_whole(file_bytes_);
        file_.write(kCheckpointLabelBytes + offset, bytes);
      }) {}

CheckpointWriter::~CheckpointWriter() {
  behind_.reset();
  try {
    if (!published_ && !file_.is_removed()) file_.remove();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next start removes it.
  }
}

void CheckpointWriter::reserve(std::uint64_t stream_bytes) {
  if (stream_bytes <= reserved_bytes_ && file_bytes_ > 0) return;
  const std::uint64_t ahead =
      std::min(stream_bytes + std::min(stream_bytes / 8, kMostReservedAhead), expected_bytes_);
  if (ahead > stream_bytes) try {
      return grow_for(ahead);
    } catch (const wal::Blocked&) {
      expected_bytes_ = 0;  // The stream may yet end within the room that is left.
    }
  grow_for(stream_bytes);
}

// A reservation that fails harms nothing, unlike a write. It ends a block beyond the writes, which would
// otherwise restore the size of a file that was cut short.
void CheckpointWriter::grow_for(std::uint64_t stream_bytes) {
  const std::uint64_t reserved = round_up(stream_bytes, WriteBehind::kPieceBytes);
  const std::uint64_t size = kCheckpointLabelBytes + reserved + wal::kBlock;
  const std::uint64_t written = kCheckpointLabelBytes + behind_->drain();
  const wal::CutCheck uncut(file_, file_bytes_, std::min(written, file_bytes_));
  try {
    file_.allocate(file_bytes_, size - file_bytes_);
  } catch (const wal::Blocked&) {
    file_.resize(file_bytes_);
    uncut.confirm();
    throw;
  }
  uncut.confirm();
  file_bytes_ = size;
  reserved_bytes_ = reserved;
}

void CheckpointWriter::append(Bytes bytes) {
  reserve(stream_bytes_ + bytes.size());
  behind_->append(bytes);
  stream_bytes_ += bytes.size();
}

void CheckpointWriter::finish() {
  reserve(stream_bytes_);
  behind_->finish();
  const std::uint64_t written = kCheckpointLabelBytes + wal::whole_blocks(stream_bytes_);
  const wal::CutCheck uncut(file_, file_bytes_, written);
  file_.resize(written);
  uncut.confirm();
  file_bytes_ = written;
  file_.sync();
}

std::filesystem::path CheckpointWriter::seal(CheckpointLabel label) {
  label.stream_bytes = stream_bytes_;
  write_checkpoint_label(file_, label);
  file_.sync();
  file_.expect_whole(file_bytes_);
  return file_.path();
}

void CheckpointWriter::publish(const wal::Entry& entry, const CheckpointLabel& label) {
  seal(label);
  published_ = true;  // Before the rename, which can fail after taking effect.
  file_.rename(entry.name(), file_bytes_);
}

void write_checkpoint_label(wal::File& file, const CheckpointLabel& label) {
  wal::write_label(file, 0, kCheckpointMagic, bytes_of(label).first(wal::kLabelFieldBytes));
  wal::write_label(file, wal::kBlock, kSequelMagic, bytes_of(label).subspan(wal::kLabelFieldBytes));
}

std::uint64_t checkpoint_stream_offset(const wal::File& file) {
  return legacy::has_short_label(file) ? wal::kBlock : kCheckpointLabelBytes;
}

CheckpointLabel read_checkpoint_label(const wal::File& file) {
  std::optional<Buffer> stored = wal::read_label(file, 0, kCheckpointMagic);
  if (!stored) throw wal::Damage(file.path(), "its first block is not valid");
  const std::uint64_t offset = checkpoint_stream_offset(file);
  if (offset > wal::kBlock) {
    const std::optional<Buffer> sequel = wal::read_label(file, wal::kBlock, kSequelMagic);
    if (!sequel) throw wal::Damage(file.path(), "its second block is not valid");
    append(*stored, *sequel);
  }
  const auto label =
      offset > wal::kBlock ? load<CheckpointLabel>(stored->data()) : legacy::widen_label(file, *stored);
  label.end.gate.expect_known();
  const std::uint64_t size = offset + wal::whole_blocks(label.stream_bytes);
  if (file.size() != size)
    throw wal::Damage(file.path(), fmt::format("it has {} bytes, not {}", file.size(), size));
  return label;
}

CheckpointLabel read_checkpoint_label(const Folder& folder) {
  if (!folder.holds(folder.checkpoint())) return {};
  return read_checkpoint_label(wal::File(folder.checkpoint(), wal::File::Mode::read));
}

}  // namespace tidecast::disk
