#pragma once

#include <functional>

#include "table/door.hpp"

namespace tidecast::table {

// Throws if a table for `group` could not take the place of `file`. It changes nothing. If a running node has
// that file, it returns the identity of that node's table.
std::optional<Identity> check_path(const std::string& file, const std::string& group);

// Gives back the memory of these bytes.
void punch(const Fd& file, std::uint64_t from, std::uint64_t to);

// What a node's table has in the file system: a lock against other nodes, a socket for readers, and its own
// file. That holds a Label while the node runs, and the table itself after a clean stop.
class Files {
 public:
  // It takes the lock, and leaves the earlier table as it is. Throws if that cannot be replaced.
  // Readers are answered on `cores`, if it names any.
  Files(std::string path, std::string group, std::span<const int> cores);

  const std::string& path() const { return path_; }
  // The earlier table, for writing, if it has this identity.
  Fd open_kept(const Identity& identity) const;
  // Gives its memory back.
  void retire_earlier_table() const;

  // To readers, from now on. It gives the handout its pipe, and the handout must outlive this.
  void offer(Handout& handout);
  // False if any of the files has been removed, replaced or changed since.
  bool offers(const Handout& handout) const;
  void remake(const Handout& handout);
  // Has the readers let go, and replaces the file with one that `fill` writes. That sets errno if it fails.
  void leave(const std::function<bool(const Fd&)>& fill);

 private:
  struct Folder {
    std::filesystem::path path;
    mode_t mode = 0;
    gid_t group = 0;
  };
  static std::vector<Folder> folders_above(const std::filesystem::path& file);
  // As they were, so that the same users can reach the table.
  void make_folders() const;
  Fd create_draft() const;
  void replace_file(const std::function<bool(const Fd&)>& fill);
  void open_door(const Handout& handout);

  const std::string path_, group_;
  const std::vector<int> cores_;
  const std::vector<Folder> folders_ = folders_above(path_);  // From the root down.
  Fd lock_, file_;
  Fd life_;  // The other end of the handout's pipe.
  std::unique_ptr<Door> door_;
};

}  // namespace tidecast::table
