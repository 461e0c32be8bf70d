#include "disk/checkpoint_file.hpp"

namespace tidecast::disk {
namespace {

// Small, because a sync of the log can queue behind one such write.
constexpr std::size_t kWriteBytes = 512 * 1024;

}  // namespace

CheckpointWriter::CheckpointWriter(const std::filesystem::path& unfinished)
    : file_(unfinished, wal::File::Mode::create), memory_(wal::aligned_memory(kWriteBytes)) {}

CheckpointWriter::~CheckpointWriter() {
  if (!published_) ::unlink(file_.path().c_str());
}

void CheckpointWriter::append(Bytes bytes) {
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kWriteBytes - buffered_);
    std::memcpy(memory_.data() + buffered_, bytes.data(), size);
    bytes = bytes.subspan(size);
    buffered_ += size;
    stream_bytes_ += size;
    if (buffered_ == kWriteBytes) flush();
  }
}

void CheckpointWriter::flush() {
  const std::size_t padded = wal::whole_blocks(buffered_);
  std::memset(memory_.data() + buffered_, 0, padded - buffered_);
  file_.write(wal::kBlock + stream_bytes_ - buffered_, {memory_.data(), padded});
  buffered_ = 0;
}

void CheckpointWriter::finish() {
  flush();
  file_.sync();
}

void CheckpointWriter::publish(const std::filesystem::path& path, CheckpointLabel label) {
  label.stream_bytes = stream_bytes_;
  wal::write_label(file_, 0, kCheckpointMagic, bytes_of(label));
  file_.sync();
  published_ = true;  // Before the rename, which can fail after taking effect.
  file_.rename(path);
}

CheckpointLabel read_checkpoint_label(const wal::File& file) {
  auto label = wal::read_first_label<CheckpointLabel>(file, kCheckpointMagic);
  if (wal::version_of(file) == 1)
    label = load<CheckpointLabel>(log::migrate_point(bytes_of(label), offsetof(CheckpointLabel, end)).data());
  const std::uint64_t size = wal::kBlock + wal::whole_blocks(label.stream_bytes);
  if (file.size() != size)
    throw wal::Damage(file.path(), fmt::format("it has {} bytes, not {}", file.size(), size));
  return label;
}

}  // namespace tidecast::disk
