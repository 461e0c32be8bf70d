#include "disk/folder.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/owner.hpp"
#include "wal/segment.hpp"

namespace tidecast::disk {
namespace {

namespace fs = std::filesystem;
constexpr std::string_view kUnfinished = ".tmp";

void create_durably(const fs::path& folder) {
  if (fs::exists(folder)) return;
  create_durably(folder.parent_path());
  if (!folder.has_filename()) return;
  const wal::Directory above(folder.parent_path());
  const Fd parent = above.open(".", O_RDONLY);
  if (::mkdirat(parent.get(), folder.filename().c_str(), 0700) == 0) {
    give_to_owner(above.open(folder.filename(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW), parent);
  } else if (errno != EEXIST) {
    fail_errno("cannot create {}", folder.string());
  }
  above.sync();
}

fs::path prepare(const fs::path& path, Folder::Access access) {
  if (path.empty()) fail("the name of the data folder is empty");
  if (access == Folder::Access::create) create_durably(fs::absolute(path));
  return path;
}

}  // namespace

Folder::Folder(const fs::path& path, Access access)
    : directory_(prepare(path, access)), lock_(std::make_shared<Fd>(directory_.open(".", O_RDONLY))) {
  if (*lock_ && ::flock(lock_->get(), (access == Access::read ? LOCK_SH : LOCK_EX) | LOCK_NB) == 0) return;
  if (errno == EWOULDBLOCK) fail("{} is in use by another process: stop that one first", path.string());
  fail_errno("cannot lock {}", path.string());
}

wal::Entry Folder::unfinished(std::string_view stem) const {
  return directory_ / fmt::format("{}{}", stem, kUnfinished);
}

bool Folder::is_data(const std::string& name) {
  return name == kPromise || name == kCheckpoint || wal::segment_number(name);
}

bool Folder::is_used() const {
  return directory_.holds(kRestoring) || std::ranges::any_of(directory_.names(), is_data);
}

void Folder::expect_no_data() const {
  if (std::ranges::any_of(directory_.names(), is_data))
    fail("{} already holds a voter's data: name a new folder", path().string());
}

void Folder::expect_unused() const {
  expect_no_data();
  expect_no_restore();
}

void Folder::begin_restore() const {
  expect_no_data();
  wal::File(directory_ / kRestoring, wal::File::Mode::create).sync();
  directory_.sync();
}

void Folder::end_restore() const {
  if (directory_.holds(kRestoring)) directory_.remove(kRestoring);
}

void Folder::expect_no_restore() const {
  if (directory_.holds(kRestoring))
    fail("a restore into {} has not finished: run `tidecast restore` again", path().string());
}

void Folder::remove_unfinished() const {
  for (const std::string& name : directory_.names()) {
    const bool is_ours =
        name.starts_with(kCheckpoint) || name.starts_with(kPromise) || name.starts_with("spare");
    if (is_ours && name.ends_with(kUnfinished)) directory_.remove(name);
  }
}

}  // namespace tidecast::disk
