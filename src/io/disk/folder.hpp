#pragma once

#include <filesystem>

#include "base/fd.hpp"

namespace tidecast::disk {

// A voter's folder, locked for as long as this lives.
class Folder {
 public:
  // `create` is `write`, and makes the folder if it is missing. Readers share the lock.
  enum class Access { read, write, create };
  Folder(const std::filesystem::path& path, Access access);

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path promise() const { return path_ / "promise"; }
  std::filesystem::path checkpoint() const { return path_ / "checkpoint"; }
  // A name for a file that is not finished, which the next start removes.
  std::filesystem::path unfinished(std::string_view stem) const;

  // True if it has a promise, a checkpoint or a log.
  bool is_used() const;
  // Throws if it is used.
  void expect_unused() const;
  void remove_unfinished() const;

 private:
  std::filesystem::path path_;
  Fd lock_;
};

}  // namespace tidecast::disk
