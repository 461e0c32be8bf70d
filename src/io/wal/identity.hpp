#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <optional>

#include "wal/errors.hpp"

namespace tidecast::wal {

// Differs once a file has been replaced, cut short or written to.
struct Identity {
  // Which file it is. An inode's number alone is given out again at once.
  struct Birth {
    std::uint64_t device = 0;
    std::uint64_t inode = 0;
    std::int64_t unix_ns = 0;
    bool operator==(const Birth&) const = default;
  };
  Birth birth;
  std::uint64_t size = 0;
  std::int64_t written_ns = 0;

  bool operator==(const Identity&) const = default;
  // For a file of a fixed size that is being written.
  bool is_like(const Identity& other) const { return birth == other.birth && size == other.size; }
};

// Of `name` in the folder `at`, or of `at` itself if the name is empty. Empty if the name leads nowhere.
// Throws Blocked if that cannot be told.
inline std::optional<Identity> identify(int at, const std::filesystem::path& name) {
  struct statx status{};
  if (::statx(at, name.c_str(), AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status) != 0) {
    if (errno == ENOENT || errno == ENOTDIR) return std::nullopt;
    throw Blocked(
        fmt::format("cannot examine {}: {}", name.string(), std::generic_category().message(errno)));
  }
  const auto ns = [](const statx_timestamp& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; };
  const std::uint64_t device = std::uint64_t{status.stx_dev_major} << 32 | status.stx_dev_minor;
  return Identity{{device, status.stx_ino, ns(status.stx_btime)}, status.stx_size, ns(status.stx_mtime)};
}

}  // namespace tidecast::wal
