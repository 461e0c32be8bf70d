#include "wal/file.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

namespace tidecast::wal {
namespace {

struct stat status_of(const Fd& fd, const std::filesystem::path& path) {
  struct stat status{};
  if (::fstat(fd.get(), &status) != 0) fail_errno("cannot examine {}", path.string());
  return status;
}

// For calls that find a file by its name.
[[noreturn]] void fail_on_name(const std::string& what) {
  if (errno == ENOENT) throw Missing(what + ": it does not exist");
  fail_errno("{}", what);
}

}  // namespace

Mapping aligned_memory(std::size_t bytes) {
  Mapping memory(round_up(bytes, kHugePageBytes), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
  ::madvise(memory.data(), memory.size(), MADV_HUGEPAGE);
  return memory;
}

File::File(std::filesystem::path path, Mode mode) : path_(std::move(path)) {
  const int access = mode == Mode::read || mode == Mode::read_shared ? O_RDONLY : O_RDWR;
  const int direct = mode == Mode::read_shared ? 0 : O_DIRECT;
  const int creation = mode == Mode::create ? O_CREAT | O_TRUNC : 0;
  fd_ = Fd(::open(path_.c_str(), access | creation | direct | O_CLOEXEC, 0600));
  if (!fd_) fail_on_name(fmt::format("cannot open {}{}", path_.string(), direct ? " for direct I/O" : ""));
  if (mode == Mode::read_shared) ::posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_RANDOM);
}

std::uint64_t File::size() const { return status_of(fd_, path_).st_size; }

void File::read(std::uint64_t offset, MutableBytes to) const {
  const ssize_t done = ::pread(fd_.get(), to.data(), to.size(), offset);
  if (done < 0) fail_errno("cannot read {}", path_.string());
  if (static_cast<std::size_t>(done) < to.size()) fail("{} is cut short", path_.string());
}

void File::write(std::uint64_t offset, Bytes bytes) {
  while (!bytes.empty()) {
    const ssize_t done = ::pwrite(fd_.get(), bytes.data(), bytes.size(), offset);
    if (done < 0) fail_errno("cannot write {}", path_.string());
    offset += done;
    bytes = bytes.subspan(done);
  }
}

void File::allocate(std::uint64_t size) {
  errno = ::posix_fallocate(fd_.get(), 0, size);
  if (errno != 0) fail_errno("cannot reserve {} bytes for {}", size, path_.string());
}

void File::sync() {
  if (::fdatasync(fd_.get()) != 0) fail_errno("cannot sync {}", path_.string());
}

void File::evict() { ::posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_DONTNEED); }

bool File::shrink_if_removed() {
  constexpr std::uint64_t kStep = 4 << 20;
  const struct stat status = status_of(fd_, path_);
  const std::uint64_t size = status.st_size;
  if (status.st_nlink > 0 || size == 0) return false;
  if (::ftruncate(fd_.get(), size - std::min(size, kStep)) != 0)
    fail_errno("cannot free the old {}", path_.string());
  return true;
}

void File::rename(const std::filesystem::path& to) {
  if (::rename(path_.c_str(), to.c_str()) != 0) fail_on_name("cannot rename " + path_.string());
  path_ = to;
  sync_folder(to.parent_path());
}

void sync_folder(const std::filesystem::path& folder) {
  const Fd fd(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!fd || ::fsync(fd.get()) != 0) fail_on_name("cannot sync " + folder.string());
}

void remove_file(const std::filesystem::path& file) {
  if (::unlink(file.c_str()) != 0) fail_on_name("cannot remove " + file.string());
  sync_folder(file.parent_path());
}

}  // namespace tidecast::wal
