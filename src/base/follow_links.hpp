#pragma once

#include <filesystem>

namespace tidecast {

// The file that a symbolic link leads to, which need not exist. A table's socket and origin lie beside that.
// Unlike canonical(), it can pass /proc/PID/root.
inline std::filesystem::path follow_links(std::filesystem::path file) {
  constexpr int kMostLinks = 40;  // As in the kernel.
  for (int links = 0; links < kMostLinks && is_symlink(file); ++links)
    file = file.parent_path() / read_symlink(file);
  return file;
}

}  // namespace tidecast
