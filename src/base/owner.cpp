#include "base/owner.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/error.hpp"

namespace tidecast {

void give_to_owner(const Fd& made, const Fd& above) {
  struct stat owner{};
  struct stat status{};
  if (::geteuid() != 0 || ::fstat(above.get(), &owner) != 0 || ::fstat(made.get(), &status) != 0) return;
  // The owner could have put a link there, so nothing with a second name is given away.
  const bool is_plain = S_ISDIR(status.st_mode) || (S_ISREG(status.st_mode) && status.st_nlink == 1);
  // Giving fails only where root has no say, as over an owner from outside its user namespace.
  if (!is_plain || owner.st_uid == 0 || ::fchown(made.get(), owner.st_uid, owner.st_gid) != 0) return;
  // A later fdatasync() need not save the owner.
  if (::fsync(made.get()) != 0) fail_errno("cannot sync the owner of a new file");
}

Fd create_for_owner(const std::filesystem::path& file, int flags, mode_t mode) {
  const Fd above(::open(std::filesystem::absolute(file).parent_path().c_str(), O_PATH | O_CLOEXEC));
  if (!above) return {};
  Fd made(::openat(above.get(), file.filename().c_str(), flags | O_CREAT | O_NOFOLLOW | O_CLOEXEC, mode));
  if (made) give_to_owner(made, above);
  return made;
}

}  // namespace tidecast
