#include "disk/durability.hpp"

#include <linux/magic.h>
#include <sys/vfs.h>

#include "base/error.hpp"

namespace tidecast::disk {

bool is_volatile(const std::filesystem::path& path) {
  std::filesystem::path existing = std::filesystem::absolute(path);
  while (!std::filesystem::exists(existing)) existing = existing.parent_path();
  struct statfs system{};
  if (::statfs(existing.c_str(), &system) != 0) fail_errno("cannot examine {}", existing.string());
  return system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC;
}

void require_durable(const std::filesystem::path& folder) {
  if (!is_volatile(folder)) return;
  fail(
      "{} is in memory, where a power cut would lose acknowledged writes: put `data` on a disk, or for a "
      "benchmark set storage.allow_volatile = true",
      folder.string());
}

}  // namespace tidecast::disk
