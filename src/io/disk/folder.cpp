#include "disk/folder.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "wal/segment.hpp"

namespace tidecast::disk {
namespace {

namespace fs = std::filesystem;
constexpr std::string_view kUnfinished = ".tmp";

void create_durably(const fs::path& folder) {
  if (fs::exists(folder)) return;
  create_durably(folder.parent_path());
  if (::mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) fail_errno("cannot create {}", folder.string());
  wal::sync_folder(folder.parent_path());
}

}  // namespace

Folder::Folder(const fs::path& path, Access access) : path_(path) {
  if (path.empty()) fail("the name of the data folder is empty");
  if (access == Access::create) create_durably(fs::absolute(path));
  lock_ = Fd(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock_) fail_errno("cannot open the folder {}", path.string());
  if (::flock(lock_.get(), (access == Access::read ? LOCK_SH : LOCK_EX) | LOCK_NB) == 0) return;
  if (errno == EWOULDBLOCK) fail("{} is in use by another process: stop that one first", path.string());
  fail_errno("cannot lock {}", path.string());
}

fs::path Folder::unfinished(std::string_view stem) const {
  return path_ / fmt::format("{}{}", stem, kUnfinished);
}

bool Folder::is_used() const {
  return std::ranges::any_of(fs::directory_iterator(path_), [&](const fs::path& file) {
    return file == promise() || file == checkpoint() || wal::segment_number(file);
  });
}

void Folder::expect_unused() const {
  if (is_used())
    fail("{} already holds a voter's data: name a new folder, or move this one away", path_.string());
}

void Folder::remove_unfinished() const {
  for (const fs::path& file : fs::directory_iterator(path_)) {
    const std::string name = file.filename();
    const bool is_ours =
        name.starts_with("checkpoint") || name.starts_with("promise") || name.starts_with("spare");
    if (is_ours && name.ends_with(kUnfinished)) wal::remove_file(file);
  }
}

}  // namespace tidecast::disk
