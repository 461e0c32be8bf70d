// The ways in which a file fails that a caller may get over. Any other is a plain Error.
#pragma once

#include <filesystem>
#include <typeinfo>

#include "base/error.hpp"

namespace tidecast::wal {

// A file or its folder is not there, or is no longer the one that was written.
class Missing : public Error {
 public:
  using Error::Error;
};

// The log starts after the place that was to be read, or a snapshot has replaced it during the read.
class Trimmed : public Error {
 public:
  using Error::Error;
};

// The bytes of a file are not what was written.
class Damage : public Error {
 public:
  Damage(const std::filesystem::path& file, std::string_view what)
      : Error(fmt::format("{} is damaged: {}", file.string(), what)) {}
};

// A call was refused for want of permission, room or descriptors. It harmed nothing, and may be tried again.
class Blocked : public Error {
 public:
  using Error::Error;
};

// A write found no room, though that was reserved, as where a snapshot shares the file's blocks. Nothing more
// may be written to that file, but the disk is sound.
class Unwritten : public Error {
 public:
  using Error::Error;
};

// Throws what errno calls for, after a write or a sync.
[[noreturn]] inline void fail_on_write(std::string_view verb, const std::filesystem::path& file) {
  const int code = errno;
  const std::string text =
      fmt::format("cannot {} {}: {}", verb, file.string(), std::generic_category().message(code));
  if (code == ENOSPC || code == EDQUOT) throw Unwritten(text);
  throw Error(text);
}

// The same after any other call.
[[noreturn]] inline void fail_on_name(const std::string& what) {
  const int code = errno;
  if (code == ENOENT) throw Missing(what + ": it does not exist");
  const std::string text = fmt::format("{}: {}", what, std::generic_category().message(code));
  for (const int passing : {EACCES, EPERM, ENOSPC, EDQUOT, EMFILE, ENFILE, ENOMEM}) {
    if (code == passing) throw Blocked(text);
  }
  throw Error(text);
}

// Runs `read`, which only reads that file. Memory can replace a file, so a failure of no other kind is
// Damage.
template <class Read>
auto read_or_report_damage(const std::filesystem::path& file, Read read) try {
  return read();
} catch (const Error& error) {
  if (typeid(error) != typeid(Error)) throw;
  throw Damage(file, error.what());
}

[[noreturn]] inline void report_missing(const std::filesystem::path& file) {
  throw Missing(fmt::format("{} was removed or replaced", file.string()));
}

}  // namespace tidecast::wal
