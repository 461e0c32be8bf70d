#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "base/fd.hpp"
#include "wal/held_room.hpp"
#include "wal/identity.hpp"

namespace tidecast::wal {

class Entry;

// An open folder. Names are looked up through its descriptor, so it stays the same folder whatever is put at
// its path. Copies share one state. Any thread.
//
// Once it guards its files, it knows each by its identity, and destroys none that it does not know.
class Directory {
 public:
  Directory(const std::filesystem::path& path);  // NOLINT(google-explicit-constructor)

  const std::filesystem::path& path() const;
  std::string string() const { return path().string(); }
  Entry operator/(std::string_view name) const;
  Fd open(const std::string& name, int flags) const;
  std::vector<std::string> names() const;
  bool holds(const std::string& name) const;
  bool is_at_its_path() const;
  HeldRoom& held_room() const;
  // Of its file system. The room that it holds is free to it, and not to others.
  std::uint64_t free_bytes() const { return held_room().with_free_bytes(*this); }
  std::uint64_t unheld_bytes() const;
  std::uint64_t total_bytes() const;
  // Whether a quota has ever refused room for one of its files. Those figures show no quota.
  bool has_met_quota() const;
  void note_quota() const;

  // These are durable on return.
  void sync() const;
  void remove(const std::string& name) const;
  // `file` is the open file that is called `from`. Replaces any called `to`. Throws Missing unless it has
  // that size, by the same look from which check() then goes.
  void rename(const Fd& file, const std::string& from, const std::string& to, std::uint64_t size) const;
  // Runs `change`, which may give that file another size.
  void resize(const std::string& name, const std::function<void()>& change) const;

  // Guards the files whose names pass that test: those that are there now, and those that rename() names.
  void guard(std::function<bool(const std::string&)> is_guarded) const;
  // Stops watching the files that are there now, and lets them be replaced. Any that somebody else has put
  // there is then given another name where it would be destroyed. Returns whether there is one.
  bool retire_files() const;
  // Whether it guards that file, and has not retired it.
  bool watches(const std::string& name) const;
  // Throws Missing unless the folder is at its path, and has just the files that it guards, of the sizes
  // that they had. Writes and syncs cannot tell: they succeed on a file that has no name.
  // Throws Blocked if it may not read and write them all.
  void check() const;
  // The files whose time of writing has changed since the last call, though no write of ours did that.
  std::set<std::string> take_touched() const;
  // Between these two, the file's bytes may change.
  void begin_writing(const Fd& file, const std::string& name) const;
  void end_writing(const Fd& file, const std::string& name) const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// The name of a file: in a Directory, or else a path, which is good only for reading and writing.
class Entry {
 public:
  Entry(std::filesystem::path path) : path_(std::move(path)) {}  // NOLINT(google-explicit-constructor)
  Entry(const Directory& directory, std::string_view name)
      : directory_(directory), path_(directory.path() / name) {}

  const std::optional<Directory>& directory() const { return directory_; }
  std::string name() const { return path_.filename(); }
  std::string string() const { return path_.string(); }
  operator const std::filesystem::path&() const { return path_; }  // NOLINT(google-explicit-constructor)

 private:
  std::optional<Directory> directory_;
  std::filesystem::path path_;
};

}  // namespace tidecast::wal
