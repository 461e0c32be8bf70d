// Files that are read and written in whole blocks, past the page cache. Every failure throws, naming the
// file.
#pragma once

#include <filesystem>

#include "base/mapping.hpp"
#include "base/numbers.hpp"
#include "wal/directory.hpp"

namespace tidecast::wal {

// The alignment of direct I/O. No write shares one with what was synced before.
constexpr std::size_t kBlock = 4096;

constexpr std::uint64_t whole_blocks(std::uint64_t bytes) { return round_up(bytes, kBlock); }

// At least this much zeroed memory that direct I/O accepts. It is on huge pages where the system allows,
// because a disk takes a request as a list of contiguous pieces, and pays for each.
Mapping aligned_memory(std::size_t bytes);

class File {
 public:
  // `read_shared` goes through the page cache, so many readers cost the disk one read. It reads nothing
  // ahead, and so caches no block that is still to be written.
  enum class Mode { read, read_shared, update, create };
  File(Entry entry, Mode mode);

  const std::filesystem::path& path() const { return entry_; }
  std::uint64_t size() const;
  bool is_removed() const;
  // Whether it takes the room for all of its size.
  bool is_reserved() const;
  // Throws Missing unless it still has a name, and this size.
  void expect_whole(std::uint64_t size) const;

  // Offsets, sizes and addresses are multiples of kBlock.
  void read(std::uint64_t offset, MutableBytes to) const;
  void write(std::uint64_t offset, Bytes bytes);
  // Throws Blocked if the disk is full.
  void allocate(std::uint64_t offset, std::uint64_t size);
  // Gives the blocks from `offset` on back, if the file system can, and keeps the size.
  void free_from(std::uint64_t offset);
  void resize(std::uint64_t size);
  void sync();
  // No write follows for now, so its Directory takes any change for somebody else's.
  void put_to_rest();
  // Drops its pages from the page cache, which each direct write would otherwise have to do.
  void evict();
  // Frees a few megabytes of a file that has no name left. False if there is nothing to free. Closing a large
  // one frees it at once, which can hold up the disk's other writes for tens of milliseconds.
  bool shrink_if_removed();
  static constexpr std::uint64_t kShrinkBytes = 4 << 20;
  // These are for a file of a Directory.
  // Replaces any file of that name in the same folder. Durable on return. Throws Missing unless it has that
  // size.
  void rename(const std::filesystem::path& to, std::uint64_t size);
  // Reserves room up to `size`, and then has that size. False, with nothing changed, if there is no room.
  bool grow(std::uint64_t size);
  // Takes its name away, and keeps it open. Durable on return.
  void remove();

 private:
  void begin_writing();
  const Directory& directory() const { return entry_.directory().value(); }

  Entry entry_;
  Fd fd_;
  bool is_at_rest_ = true;
};

void sync_folder(const std::filesystem::path& folder);
// Durable on return.
void remove_file(const std::filesystem::path& file);

}  // namespace tidecast::wal
