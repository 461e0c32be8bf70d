#include "wal/stamps.hpp"

#include <algorithm>

#include "log/checksum.hpp"
#include "wal/parity.hpp"

namespace tidecast::wal {
namespace {

Stamp make_stamp(Tag tag, std::uint64_t offset, const std::byte* content) {
  const auto seed = static_cast<std::uint32_t>(tag) ^ static_cast<std::uint32_t>(offset / kSector);
  return {tag, log::checksum({content, kSectorContent}, seed)};
}

Stamp stamp_at(const StampedBlocks& blocks, std::size_t at) {
  return load<Stamp>(&blocks.bytes[at + kSectorContent]);
}

// Empty unless that sector is sound.
std::optional<Tag> tag_at(const StampedBlocks& blocks, std::size_t at) {
  const Stamp found = stamp_at(blocks, at);
  const bool is_sound =
      found.tag != Tag{} &&
      found.checksum == make_stamp(found.tag, blocks.offset + at, &blocks.bytes[at]).checksum;
  return is_sound ? std::optional(found.tag) : std::nullopt;
}

bool is_zero_at(const StampedBlocks& blocks, std::size_t at) {
  static constexpr std::array<std::byte, kSector> kZeros{};
  return std::memcmp(&blocks.bytes[at], kZeros.data(), kSector) == 0;
}

bool is_unwritten_at(const StampedBlocks& blocks, std::size_t at, Tag tag) {
  return is_zero_at(blocks, at) || tag_at(blocks, at).value_or(tag) != tag;
}

// GCC would turn a memcpy of this size into `rep movsq`, which is slow to start.
void copy_sector(const std::byte* from, std::byte* to) { std::memmove(to, from, kSectorContent); }

void copy_content(const std::byte* block, std::byte* to) {
  for (std::size_t sector = 0; sector < kBlock / kSector; ++sector)
    copy_sector(block + sector * kSector, to + sector * kSectorContent);
}

}  // namespace

void stamp(Tag tag, std::uint64_t offset, Bytes head, Bytes body, std::byte* to) {
  require(head.size() <= kSectorContent, "the head of stamped blocks fits a sector");
  const std::size_t parity_at = stamped_bytes(head.size() + body.size()) - kBlock;
  Parity parity(static_cast<std::uint32_t>(tag));
  for (std::size_t at = 0; at < parity_at; at += kSector) {
    std::byte* const sector = to + at;
    const Bytes part = body.first(std::min(body.size(), kSectorContent - head.size()));
    body = body.subspan(part.size());
    // Where it can, it sums the source, so that a stamp vouches for no damage to the copy.
    const bool is_all_body = part.size() == kSectorContent;
    if (is_all_body) {
      copy_sector(part.data(), sector);
    } else {
      std::memset(sector, 0, kSectorContent);
      std::ranges::copy(part, std::ranges::copy(std::exchange(head, {}), sector).out);
    }
    store_at(sector + kSectorContent, make_stamp(tag, offset + at, is_all_body ? part.data() : sector));
    if (const std::size_t end = at + kSector; end % kBlock == 0) parity.add({to + end - kBlock, kBlock});
  }
  std::memcpy(to + parity_at, parity.bytes().data(), kBlock);
  for (std::size_t at = parity_at; at < parity_at + kBlock; at += kSector)
    store_at(to + at + kSectorContent, make_stamp(tag, offset + at, to + at));
}

std::size_t StampedBlocks::read(Tag tag, std::byte* to) const {
  const std::size_t parity_at = bytes.size() - kBlock;
  const auto is_sound = [&](std::size_t at) {
    return StampedBlocks{offset + at, bytes.subspan(at, kBlock)}.is_written(tag);
  };
  std::size_t bad_blocks = !is_sound(parity_at);
  for (std::size_t at = 0; at < parity_at; at += kBlock, to += kBlockContent) {
    if (is_sound(at)) {
      copy_content(&bytes[at], to);
    } else if (++bad_blocks == 1) {
      Parity rebuilt(static_cast<std::uint32_t>(tag), bytes.first(at));
      rebuilt.add(bytes.subspan(at + kBlock));
      copy_content(rebuilt.bytes().data(), to);
    }
  }
  return bad_blocks;
}

bool StampedBlocks::is_written(Tag tag) const {
  for (std::size_t at = 0; at < bytes.size(); at += kSector) {
    if (tag_at(*this, at) != tag) return false;
  }
  return true;
}

bool StampedBlocks::has_unwritten_sector(Tag tag) const {
  for (std::size_t at = 0; at < bytes.size(); at += kSector) {
    if (is_unwritten_at(*this, at, tag)) return true;
  }
  return false;
}

bool StampedBlocks::is_unwritten(Tag tag) const {
  for (std::size_t at = 0; at < bytes.size(); at += kSector) {
    if (!is_unwritten_at(*this, at, tag)) return false;
  }
  return true;
}

bool StampedBlocks::has_noise() const {
  for (std::size_t at = 0; at < bytes.size(); at += kSector) {
    if (!is_zero_at(*this, at) && !tag_at(*this, at)) return true;
  }
  return false;
}

std::set<Tag> StampedBlocks::tags() const {
  std::set<Tag> found;
  for (std::size_t at = 0; at < bytes.size(); at += kSector) {
    if (const auto tag = tag_at(*this, at)) found.insert(*tag);
  }
  return found;
}

}  // namespace tidecast::wal
