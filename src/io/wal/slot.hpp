// A place in a file that is overwritten again and again with a few fields: one stamped block and its parity.
#pragma once

#include "wal/stamps.hpp"

namespace tidecast::wal {

constexpr std::size_t kSlotBytes = stamped_bytes(kBlockContent);

// The fields fit kBlockContent.
void write_slot(File& file, std::uint64_t offset, Bytes fields);

struct SlotContent {
  Buffer fields;  // Padded with zeros.
  bool has_bad_block = false;
};
// What can be read there. A torn write may leave the new content, the old, both or neither. Throws Damage if
// the last write was whole, and cannot be read.
std::vector<SlotContent> read_slot(const File& file, std::uint64_t offset);

// Zeroes a block that holds noise, which the noise of a later torn write would join to look like damage. That
// changes nothing that can be read. Durable on return.
void erase_noise(File& file, std::uint64_t offset);

}  // namespace tidecast::wal
