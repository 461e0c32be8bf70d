#include "wal/slot.hpp"

#include <array>

#include "base/random.hpp"

namespace tidecast::wal {

void write_slot(File& file, std::uint64_t offset, Bytes fields) {
  require(stamped_bytes(fields.size()) == kSlotBytes, "the fields of a slot take one block");
  alignas(kBlock) std::array<std::byte, kSlotBytes> blocks{};
  // At random, since this may overwrite a torn try at the same save.
  stamp(tag_of(unpredictable<std::uint64_t>()), offset, {}, fields, blocks.data());
  file.write(offset, blocks);
}

std::vector<SlotContent> read_slot(const File& file, std::uint64_t offset) {
  alignas(kBlock) std::array<std::byte, kSlotBytes> bytes{};
  file.read(offset, bytes);
  const StampedBlocks blocks{offset, bytes};
  const std::set<Tag> tags = blocks.tags();
  std::vector<SlotContent> found;
  for (const Tag tag : tags) {
    Buffer fields(kBlockContent);
    if (const std::size_t bad_blocks = blocks.read(tag, fields.data()); bad_blocks <= 1)
      found.push_back({std::move(fields), bad_blocks > 0});
  }
  if (found.empty() && !blocks.has_unwritten_sector(tags.empty() ? Tag{} : *tags.begin()))
    throw Damage(file.path(), fmt::format("the save at byte {} is not valid, and was not torn", offset));
  return found;
}

void erase_noise(File& file, std::uint64_t offset) {
  alignas(kBlock) std::array<std::byte, kBlock> block{};
  for (std::uint64_t at = offset; at < offset + kSlotBytes; at += kBlock) {
    file.read(at, block);
    if (!StampedBlocks{at, block}.has_noise()) continue;
    block = {};
    file.write(at, block);
    file.sync();
  }
}

}  // namespace tidecast::wal
