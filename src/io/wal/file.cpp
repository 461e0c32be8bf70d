#include "wal/file.hpp"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

namespace tidecast::wal {
namespace {

// It asks for no time, which would make the next write change the file's metadata.
struct statx status_of(const Fd& fd, const std::filesystem::path& path, unsigned more = 0) {
  struct statx status{};
  if (::statx(fd.get(), "", AT_EMPTY_PATH, STATX_NLINK | STATX_SIZE | more, &status) != 0)
    fail_errno("cannot examine {}", path.string());
  return status;
}

// Room that is reserved once must serve every later write. On btrfs that takes this flag, which other file
// systems refuse and do not need.
void write_in_place(const Fd& empty) {
  int flags = 0;
  if (::ioctl(empty.get(), FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_NOCOW_FL;
  ::ioctl(empty.get(), FS_IOC_SETFLAGS, &flags);
}

}  // namespace

Mapping aligned_memory(std::size_t bytes) {
  Mapping memory(round_up(bytes, kHugePageBytes), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  ::madvise(memory.data(), memory.size(), MADV_HUGEPAGE);
  return memory;
}

File::File(Entry entry, Mode mode) : entry_(std::move(entry)) {
  const int access = mode == Mode::read || mode == Mode::read_shared ? O_RDONLY : O_RDWR;
  const int direct = mode == Mode::read_shared ? 0 : O_DIRECT;
  const int creation = mode == Mode::create ? O_CREAT | O_TRUNC : 0;
  const int flags = access | creation | direct | O_CLOEXEC;
  fd_ = entry_.directory() ? directory().open(entry_.name(), flags) : Fd(::open(path().c_str(), flags, 0600));
  if (!fd_) fail_on_name(fmt::format("cannot open {}{}", path().string(), direct ? " for direct I/O" : ""));
  if (mode == Mode::create) write_in_place(fd_);
  if (mode == Mode::read_shared) ::posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_RANDOM);
}

std::uint64_t File::size() const { return status_of(fd_, path()).stx_size; }

bool File::is_removed() const { return status_of(fd_, path()).stx_nlink == 0; }

bool File::is_reserved() const {
  const struct statx status = status_of(fd_, path(), STATX_BLOCKS);
  return status.stx_blocks * S_BLKSIZE >= status.stx_size;
}

void File::expect_whole(std::uint64_t size) const {
  const struct statx status = status_of(fd_, path());
  if (status.stx_nlink == 0 || status.stx_size != size) report_missing(path());
}

void File::read(std::uint64_t offset, MutableBytes to) const {
  const ssize_t done = ::pread(fd_.get(), to.data(), to.size(), offset);
  if (done < 0) fail_errno("cannot read {}", path().string());
  if (static_cast<std::size_t>(done) < to.size()) fail("{} is cut short", path().string());
}

void File::begin_writing() {
  if (std::exchange(is_at_rest_, false) && entry_.directory()) directory().begin_writing(fd_, entry_.name());
}

void File::write(std::uint64_t offset, Bytes bytes) {
  begin_writing();
  while (!bytes.empty()) {
    const ssize_t done = ::pwrite(fd_.get(), bytes.data(), bytes.size(), offset);
    if (done < 0) fail_on_write("write", path());
    offset += done;
    bytes = bytes.subspan(done);
  }
}

void File::allocate(std::uint64_t offset, std::uint64_t size) {
  int error = 0;
  do {
    error = ::posix_fallocate(fd_.get(), offset, size);
  } while ((error == ENOSPC || error == EDQUOT) && entry_.directory() &&
           directory().held_room().release(size));
  errno = error;
  if (errno == EDQUOT && entry_.directory()) directory().note_quota();
  if (errno != 0) fail_on_name(fmt::format("cannot reserve {} bytes for {}", size, path().string()));
}

void File::free_from(std::uint64_t offset) {
  begin_writing();
  ::fallocate(fd_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size() - offset);
}

void File::resize(std::uint64_t size) {
  if (::ftruncate(fd_.get(), static_cast<off_t>(size)) != 0) fail_on_write("shorten", path());
}

void File::sync() {
  if (::fdatasync(fd_.get()) != 0) fail_on_write("sync", path());
}

void File::put_to_rest() {
  if (!std::exchange(is_at_rest_, true)) directory().end_writing(fd_, entry_.name());
}

void File::evict() { ::posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_DONTNEED); }

bool File::shrink_if_removed() {
  const struct statx status = status_of(fd_, path());
  const std::uint64_t size = status.stx_size;
  if (status.stx_nlink > 0 || size == 0) return false;
  resize(size - std::min(size, kShrinkBytes));
  return true;
}

void File::rename(const std::filesystem::path& to, std::uint64_t size) {
  directory().rename(fd_, entry_.name(), to.filename(), size);
  entry_ = directory() / to.filename().string();
  is_at_rest_ = true;
}

bool File::grow(std::uint64_t size) {
  begin_writing();
  const bool is_reserved = ::fallocate(fd_.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(size)) == 0;
  // Its old size frees what a reservation that failed has kept.
  directory().resize(entry_.name(), [&] { resize(is_reserved ? size : this->size()); });
  return is_reserved;
}

void File::remove() { directory().remove(entry_.name()); }

void sync_folder(const std::filesystem::path& folder) {
  const Fd fd(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!fd || ::fsync(fd.get()) != 0) fail_on_name("cannot sync " + folder.string());
}

void remove_file(const std::filesystem::path& file) {
  if (::unlink(file.c_str()) != 0) fail_on_name("cannot remove " + file.string());
  sync_folder(file.parent_path());
}

}  // namespace tidecast::wal
