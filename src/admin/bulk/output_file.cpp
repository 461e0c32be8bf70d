#include "bulk/output_file.hpp"

#include <fcntl.h>

#include <cstdio>

#include "disk/spill_file.hpp"
#include "wal/file.hpp"

namespace tidecast::bulk {

namespace fs = std::filesystem;

namespace {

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
  require_free_name();
  partial_ = path_.string() + ".partial-XXXXXX";
  Fd fd(::mkostemp(partial_.data(), O_APPEND | O_CLOEXEC));
  if (!fd) fail_errno("cannot create {}", path_.string());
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
