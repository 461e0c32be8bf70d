// Blocks in which each sector ends with a stamp, and of which the last is the others' parity. A disk writes a
// sector whole or not at all, so the stamps tell an unfinished write from a damaged one. See
// journal/sector-stamps.md.
#pragma once

#include <optional>
#include <set>

#include "wal/file.hpp"

namespace tidecast::wal {

constexpr std::size_t kSector = 512;

// Names the writes that belong together. It is never zero, and differs from that of what they overwrite.
enum class Tag : std::uint32_t {};
constexpr Tag tag_of(std::uint64_t salt) { return Tag{static_cast<std::uint32_t>(salt) | 1}; }

struct Stamp {
  Tag tag{};
  std::uint32_t checksum = 0;  // Of the rest of the sector, its tag and its place in the file.
};
constexpr std::size_t kSectorContent = kSector - sizeof(Stamp);
constexpr std::size_t kBlockContent = kBlock / kSector * kSectorContent;

// What that much content takes in a file, and the reverse. Both count the parity.
constexpr std::uint64_t stamped_bytes(std::uint64_t content) {
  return (round_up(content, kBlockContent) / kBlockContent + 1) * kBlock;
}
constexpr std::uint64_t content_bytes(std::uint64_t stamped) {
  return (stamped / kBlock - 1) * kBlockContent;
}

// Fills `to` with the blocks for that offset of a file. They hold `head`, which fits a sector, then `body`,
// then zeros.
void stamp(Tag tag, std::uint64_t offset, Bytes head, Bytes body, std::byte* to);

// Whole blocks, as they were read from `offset`.
struct StampedBlocks {
  std::uint64_t offset = 0;
  Bytes bytes;

  // Copies their content to `to`, which has room for it. Returns how many blocks are not as a write with that
  // tag left them. The content is right if that is 0 or 1.
  std::size_t read(Tag tag, std::byte* to) const;
  // Whether every sector is as that write left it.
  bool is_written(Tag tag) const;
  // Whether a sector is still as before that write: zeros, or sound with another tag.
  bool has_unwritten_sector(Tag tag) const;
  // Whether every sector is.
  bool is_unwritten(Tag tag) const;
  // Whether a sector is neither zeros nor sound.
  bool has_noise() const;
  // Those of the sound sectors.
  std::set<Tag> tags() const;
};

}  // namespace tidecast::wal
