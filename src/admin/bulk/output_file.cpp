#include "bulk/output_file.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <cstdio>

#include "base/random.hpp"
#include "disk/spill_file.hpp"
#include "wal/file.hpp"

namespace tidecast::bulk {

namespace fs = std::filesystem;

namespace {

constexpr std::string_view kPartialPrefix = "tidecast-partial-";
constexpr std::size_t kPartialDigits = 16;

bool is_partial(const fs::path& file) {
  const std::string name = file.filename();
  return name.size() == kPartialPrefix.size() + kPartialDigits && name.starts_with(kPartialPrefix) &&
         name.find_first_not_of("0123456789abcdef", kPartialPrefix.size()) == std::string::npos;
}

// A writer locks its file before the first byte, and holds the lock for as long as it lives.
void remove_abandoned(const fs::path& folder) {
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, ignored)) {
    if (!is_partial(entry.path())) continue;
    const Fd file(::open(entry.path().c_str(), O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (file && ::lseek(file.get(), 0, SEEK_END) > 0 && ::flock(file.get(), LOCK_EX | LOCK_NB) == 0)
      fs::remove(entry.path(), ignored);
  }
}

// NFS lacks the flag, and FAT lacks links.
bool rename_unless_taken(const fs::path& from, const fs::path& to) {
  if (::renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0) return true;
  return errno == EINVAL && ::link(from.c_str(), to.c_str()) == 0 && ::unlink(from.c_str()) == 0;
}

}  // namespace

OutputFile::OutputFile(fs::path path, bool replace) : path_(std::move(path)), may_replace_(replace) {
  if (path_ == "-") {
    file_ = Appender(Fd(::dup(STDOUT_FILENO)), path_);
    return;
  }
  if (is_partial(path_))
    fail("{} is named like an unfinished file, which would be removed: choose another name", path_.string());
  require_free_name();
  const fs::path folder = fs::absolute(path_).parent_path();
  remove_abandoned(folder);
  partial_ =
      folder / fmt::format("{}{:0{}x}", kPartialPrefix, unpredictable<std::uint64_t>(), kPartialDigits);
  constexpr int kFlags = O_WRONLY | O_APPEND | O_CLOEXEC;
  Fd fd(::open(folder.c_str(), O_TMPFILE | kFlags, 0600));
  is_nameless_ = static_cast<bool>(fd);
  if (!fd && errno == EOPNOTSUPP) fd = Fd(::open(partial_.c_str(), O_CREAT | O_EXCL | kFlags, 0600));
  if (!fd) fail_errno("cannot create {}", path_.string());
  ::flock(fd.get(), LOCK_EX);  // Where there are no locks, nothing passes for abandoned.
  file_ = Appender(std::move(fd), path_);
}

OutputFile::~OutputFile() {
  if (!partial_.empty()) ::unlink(partial_.c_str());
}

fs::path OutputFile::spill_folder() const {
  return partial_.empty() ? disk::spill_folder() : disk::spill_folder(fs::absolute(path_).parent_path());
}

void OutputFile::require_free_name() const {
  const fs::file_status status = fs::symlink_status(path_);
  if (!fs::exists(status)) return;
  if (!fs::is_regular_file(status)) fail("{} is not a plain file; - names standard output", path_.string());
  if (!may_replace_) fail("{} exists; --force replaces it", path_.string());
}

void OutputFile::write(std::string_view bytes) {
  file_.append(to_bytes(bytes));
  if (!partial_.empty()) write_behind();
}

// One sync of gigabytes at the end would hold up the log of a voter that shares the disk.
void OutputFile::write_behind() {
  constexpr std::uint64_t kStep = 4 << 20;
  for (; file_.size() - flushing_ >= kStep; flushing_ += kStep) {
    const std::uint64_t earlier = flushing_ - std::min(flushing_, kStep);
    if (::sync_file_range(file_.fd(), earlier, kStep, SYNC_FILE_RANGE_WAIT_BEFORE) != 0 ||
        ::sync_file_range(file_.fd(), flushing_, kStep, SYNC_FILE_RANGE_WRITE) != 0) {
      fail_errno("cannot write {}", path_.string());
    }
    ::posix_fadvise(file_.fd(), earlier, kStep, POSIX_FADV_DONTNEED);
  }
}

void OutputFile::commit() {
  if (partial_.empty()) return;
  const std::string self = fmt::format("/proc/self/fd/{}", file_.fd());
  if (std::exchange(is_nameless_, false) &&
      ::linkat(AT_FDCWD, self.c_str(), AT_FDCWD, partial_.c_str(), AT_SYMLINK_FOLLOW) != 0)
    fail_errno("cannot create {}", path_.string());
  file_.publish(partial_, [&] {
    require_free_name();  // Minutes may have passed.
    if (may_replace_) {
      fs::rename(partial_, path_);
    } else if (!rename_unless_taken(partial_, path_)) {
      if (errno == EEXIST) require_free_name();
      fail_errno("cannot create {}", path_.string());
    }
  });
  partial_.clear();
  wal::sync_folder(fs::absolute(path_).parent_path());
}

}  // namespace tidecast::bulk
