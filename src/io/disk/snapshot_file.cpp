#include "disk/snapshot_file.hpp"

#include <fcntl.h>

#include "disk/log_reader.hpp"
#include "disk/spilling_table.hpp"
#include "legacy/snapshots.hpp"
#include "snapshot/snapshot.hpp"

namespace tidecast::disk {
namespace {

namespace fs = std::filesystem;
using ReadChunk = std::function<Bytes(MutableBytes)>;

ReadChunk plain_chunks(const fs::path& path) {
  // Without O_NONBLOCK, opening a named pipe would hang.
  const auto fd = std::make_shared<Fd>(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!*fd) fail_errno("cannot open {}", path.string());
  if (!fs::is_regular_file(path)) fail("{} is not a plain file", path.string());
  return [fd, path](MutableBytes to) {
    const ssize_t size = ::read(fd->get(), to.data(), to.size());
    if (size < 0) fail_errno("cannot read {}", path.string());
    return to.first(size);
  };
}

ReadChunk checkpoint_chunks(const fs::path& path) {
  const auto file = std::make_shared<wal::File>(path, wal::File::Mode::read);
  const std::uint64_t total = read_checkpoint_label(*file).stream_bytes;
  return [file, total, start = checkpoint_stream_offset(*file), done = 0UL](MutableBytes to) mutable {
    const std::size_t size = std::min(to.size(), total - done);
    if (size > 0) file->read(start + done, to.first(wal::whole_blocks(size)));
    done += size;
    return to.first(size);
  };
}

ReadChunk snapshot_chunks(const fs::path& path) {
  const std::string magic = read_magic(path);
  if (magic == kCheckpointMagic) return checkpoint_chunks(path);
  if (magic != kBackupMagic) fail("{} is not a Tidecast backup or checkpoint", path.string());
  return plain_chunks(path);
}

}  // namespace

std::string read_magic(const fs::path& file) {
  std::array<std::byte, 8> magic{};
  return std::string(to_text(plain_chunks(file)(magic)));
}

template <class Read>
auto SnapshotFile::blaming_file(Read read) {
  try {
    return read();
  } catch (const wal::Damage&) {
    throw;  // Of the log.
  } catch (const LaterFormat&) {
    throw;
  } catch (const snapshot::TableError& error) {
    throw snapshot::TableError(fmt::format("cannot load {}: {}", path_.string(), error.what()));
  } catch (const Error& error) {
    throw wal::Damage(path_, error.what());
  }
}

SnapshotFile::SnapshotFile(const fs::path& path) : path_(path), ahead_(snapshot_chunks(path)) {
  if (read_magic(path) == kCheckpointMagic)
    label_ = read_checkpoint_label(wal::File(path, wal::File::Mode::read));
  source_ = [this](MutableBytes to) {
    while (!to.empty()) {
      if (chunk_.empty()) chunk_ = ahead_.next();
      if (chunk_.empty()) fail("it is cut short");
      const std::size_t size = std::min(to.size(), chunk_.size());
      std::memcpy(to.data(), chunk_.data(), size);
      to = to.subspan(size);
      chunk_ = chunk_.subspan(size);
    }
  };
  const snapshot::Preamble preamble = blaming_file([&] { return snapshot::read_preamble(source_); });
  do_checksums_prove_it_ = legacy::checksums_prove_the_state(preamble.version);
  has_trailer_ = read_magic(path) == kBackupMagic && legacy::backup_has_trailer(preamble.version);
  capacity_ = std::max(preamble.capacity, label_.end.capacity);  // The table may have grown meanwhile.
}

log::Point SnapshotFile::load_with(wal::Catalog* log, const auto& load) {
  std::optional<LogReader> reader;
  snapshot::OmittedRecords omitted;
  if (needs_log()) {
    if (!log || log->summary().start > log_start().position || log->summary().end < label_.end.position)
      fail("{} needs the log of the folder that it was taken in: name that folder with --log",
           path_.string());
    reader.emplace(*log, log_start().position, label_.end.position);
    omitted = [&](std::uint64_t most) { return reader->next(most); };
  }
  return blaming_file([&] {
    const log::Point end = load(omitted);
    expect_end();
    return end;
  });
}

log::Point SnapshotFile::load(table::Table& table, wal::Catalog* log) {
  return load_with(log, [&](const auto& omitted) { return snapshot::load(source_, table, omitted); });
}

log::Point SnapshotFile::load(SpillingTable& table, wal::Catalog* log) {
  return load_with(log, [&](const auto& omitted) { return table.load(source_, omitted); });
}

snapshot::End SnapshotFile::check() {
  return blaming_file([&] {
    const snapshot::End end = snapshot::check(source_);
    expect_end();
    return end;
  });
}

void SnapshotFile::expect_end() {
  const auto has_more = [&] { return !chunk_.empty() || !(chunk_ = ahead_.next()).empty(); };
  if (!has_more()) {
    if (has_trailer_) fail("it is cut short, or `backup` never finished it");
    return;
  }
  std::array<std::byte, sizeof(LastKnownTrailer)> bytes{};
  source_(std::span(bytes).first(sizeof(BackupTrailer)));
  bool is_sound = false;
  if (tidecast::load<LastKnownTrailer>(bytes.data()).magic == LastKnownTrailer::kMagic) {
    source_(std::span(bytes).subspan(sizeof(BackupTrailer)));
    const auto trailer = tidecast::load<LastKnownTrailer>(bytes.data());
    is_sound = trailer.checksum == LastKnownTrailer{.body = trailer.body}.checksum;
    cluster_ = trailer.body.cluster;
    last_proven_ = trailer.body.proven;
  } else {
    const auto trailer = tidecast::load<BackupTrailer>(bytes.data());
    is_sound = trailer.checksum == BackupTrailer{trailer.cluster}.checksum;
    cluster_ = trailer.cluster;
  }
  if (!is_sound || has_more()) fail("other bytes follow its end");
}

}  // namespace tidecast::disk
