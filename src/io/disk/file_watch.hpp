#pragma once

#include <map>

#include "disk/file_identity.hpp"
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
  Parts& parts_;
  const std::optional<FileIdentity> promise_;
  std::map<std::uint64_t, std::optional<FileIdentity>> segments_;  // By number, as each was first seen.
};

}  // namespace tidecast::disk
