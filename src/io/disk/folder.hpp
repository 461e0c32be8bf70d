#pragma once

#include "wal/directory.hpp"

namespace tidecast::disk {

// A voter's folder, locked for as long as this or a copy lives.
class Folder {
 public:
  // `create` is `write`, and makes the folder if it is missing. Readers share the lock.
  enum class Access { read, write, create };
  Folder(const std::filesystem::path& path, Access access);

  const wal::Directory& directory() const { return directory_; }
  const std::filesystem::path& path() const { return directory_.path(); }
  wal::Entry promise() const { return directory_ / kPromise; }
  wal::Entry checkpoint() const { return directory_ / kCheckpoint; }
  // A name for a file that is not finished, which the next start removes.
  wal::Entry unfinished(std::string_view stem) const;
  bool holds(const wal::Entry& file) const { return directory_.holds(file.name()); }

  // True if it has a promise, a checkpoint or a log, or is being restored.
  bool is_used() const;
  // Throws if it is used.
  void expect_unused() const;
  void remove_unfinished() const;
  // Between these two, whatever happens, no node starts from it. Otherwise one would take it for an empty
  // folder, and could found an empty cluster. The first throws if it holds data.
  void begin_restore() const;
  void end_restore() const;
  void expect_no_restore() const;
  // Has its Directory guard every name that decides whether a start takes the folder.
  void guard() const {
    directory_.guard([](const std::string& name) { return is_data(name) || name == kRestoring; });
  }

 private:
  static constexpr std::string_view kPromise = "promise", kCheckpoint = "checkpoint";
  static constexpr const char* kRestoring = "restoring";
  static bool is_data(const std::string& name);
  void expect_no_data() const;

  wal::Directory directory_;
  std::shared_ptr<const Fd> lock_;  // Readers of the log keep the Directory for longer.
};

}  // namespace tidecast::disk
