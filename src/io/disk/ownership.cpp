#include "disk/ownership.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/error.hpp"
#include "base/fd.hpp"

namespace tidecast::disk {
namespace {

namespace fs = std::filesystem;

// The owner could put links here meanwhile, so none is followed, and nothing with a second name is given
// away.
Fd give(const Fd& parent, const fs::path& name, const struct stat& owner) {
  Fd file(::openat(parent.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status{};
  if (!file || ::fstat(file.get(), &status) != 0) fail_errno("cannot examine {}", name.string());
  const bool is_plain = S_ISDIR(status.st_mode) || (S_ISREG(status.st_mode) && status.st_nlink == 1);
  if (is_plain && ::fchownat(file.get(), "", owner.st_uid, owner.st_gid, AT_EMPTY_PATH) != 0)
    fail_errno("cannot give {} to user {}", name.string(), owner.st_uid);
  return file;
}

}  // namespace

void make_for_owner(const fs::path& folder, const std::function<void()>& make) {
  if (::geteuid() != 0 || folder.empty()) return make();
  const fs::path path = fs::weakly_canonical(fs::absolute(folder));
  fs::path existing = path;
  while (!fs::exists(existing)) existing = existing.parent_path();
  Fd at(::open(existing.c_str(), O_PATH | O_CLOEXEC));
  struct stat owner{};
  if (::fstat(at.get(), &owner) != 0) fail_errno("cannot examine {}", existing.string());

  make();
  if (owner.st_uid == 0) return;
  for (const fs::path& name : path.lexically_relative(existing)) {
    if (!name.empty()) at = give(at, name, owner);
  }
  for (const fs::path& file : fs::directory_iterator(path)) {
    if (fs::is_regular_file(file)) give(at, file.filename(), owner);
  }
}

}  // namespace tidecast::disk
