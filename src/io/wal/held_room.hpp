#pragma once

#include <mutex>

#include "base/fd.hpp"

namespace tidecast::wal {

class Directory;

// Room that other programs cannot take, and that a folder's own files can. It is a file without a name, so it
// goes with the process, and no copy of the folder has it. Any thread; each call may wait for the disk.
class HeldRoom {
 public:
  // One step towards holding about that much. It holds less if the disk has less.
  void aim_at(const Directory& folder, std::uint64_t bytes);
  // Gives up about that much. False if it holds none.
  bool release(std::uint64_t bytes);
  // What it holds, and what is free beside that.
  std::uint64_t with_free_bytes(const Directory& folder);

 private:
  bool shrink_to(std::uint64_t bytes);

  std::mutex mutex_;
  Fd file_;
  std::uint64_t bytes_ = 0;
};

}  // namespace tidecast::wal
