#pragma once

#include <map>

#include "disk/parts.hpp"

namespace tidecast::disk {

// Finds out whether the names that a start would look for still lead to the files that are being written.
// Writes and syncs cannot tell: they succeed on a file that has no name.
class FileWatch {
 public:
  explicit FileWatch(Parts& parts);

  // Throws wal::Missing.
  void check();

 private:
  struct Seen {
    dev_t device = 0;
    ino_t inode = 0;
    off_t size = 0;
    bool operator==(const Seen&) const = default;
  };
  static std::optional<Seen> look_at(const std::filesystem::path& file);

  Parts& parts_;
  const std::optional<Seen> promise_;
  std::map<std::uint64_t, std::optional<Seen>> segments_;  // By number, as each was first seen.
};

}  // namespace tidecast::disk
