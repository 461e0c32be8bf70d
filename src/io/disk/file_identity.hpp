#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>

namespace tidecast::disk {

// Differs once a file of a fixed size has been replaced or cut short.
struct FileIdentity {
  dev_t device = 0;
  ino_t inode = 0;
  off_t size = 0;
  bool operator==(const FileIdentity&) const = default;
};

// Empty if the name leads nowhere.
inline std::optional<FileIdentity> identify(const std::filesystem::path& file) {
  struct stat status{};
  if (::stat(file.c_str(), &status) != 0) return std::nullopt;
  return FileIdentity{status.st_dev, status.st_ino, status.st_size};
}

}  // namespace tidecast::disk
