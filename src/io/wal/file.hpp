// Files that are read and written in whole blocks, past the page cache. Every failure throws, naming the
// file.
#pragma once

#include <filesystem>

#include "base/fd.hpp"
#include "base/mapping.hpp"
#include "base/numbers.hpp"

namespace tidecast::wal {

// The most that a power cut is assumed to tear, and the alignment of direct I/O.
constexpr std::size_t kBlock = 4096;

constexpr std::uint64_t whole_blocks(std::uint64_t bytes) { return round_up(bytes, kBlock); }

// At least this much zeroed memory that direct I/O accepts. It is on huge pages where the system allows,
// because a disk takes a request as a list of contiguous pieces, and pays for each.
Mapping aligned_memory(std::size_t bytes);

// A file or its folder is not there.
class Missing : public Error {
 public:
  using Error::Error;
};

class File {
 public:
  // `read_shared` goes through the page cache, so many readers cost the disk one read. It reads nothing
  // ahead, and so caches no block that is still to be written.
  enum class Mode { read, read_shared, update, create };
  File(std::filesystem::path path, Mode mode);

  const std::filesystem::path& path() const { return path_; }
  std::uint64_t size() const;

  // Offsets, sizes and addresses are multiples of kBlock.
  void read(std::uint64_t offset, MutableBytes to) const;
  void write(std::uint64_t offset, Bytes bytes);
  void allocate(std::uint64_t size);
  void sync();
  // Drops its pages from the page cache, which each direct write would otherwise have to do.
  void evict();
  // Frees a few megabytes of a file that has no name left. False if there is nothing to free. Closing a large
  // one frees it at once, which can hold up the disk's other writes for tens of milliseconds.
  bool shrink_if_removed();
  // Replaces any file of that name in the same folder. Durable on return.
  void rename(const std::filesystem::path& to);

 private:
  std::filesystem::path path_;
  Fd fd_;
};

void sync_folder(const std::filesystem::path& folder);
// Durable on return.
void remove_file(const std::filesystem::path& file);

}  // namespace tidecast::wal
