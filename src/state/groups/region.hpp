#pragma once

#include "base/prefetch.hpp"
#include "groups/node.hpp"
#include "table/racy.hpp"

namespace tidecast::groups {

// Copies blocks and nodes out of memory that it does not own, and verifies them. Any thread.
class Region {
 public:
  Region() = default;
  // It stays within the `size` bytes before `end`.
  Region(const std::byte* end, std::uint64_t size)
      : marks_(end - sizeof(Marks)), blocks_((size - sizeof(Marks)) / sizeof(Block)) {}
  static constexpr std::uint64_t size_for(std::uint64_t blocks) {
    return sizeof(Marks) + blocks * sizeof(Block);
  }

  const Marks& marks() const { return *reinterpret_cast<const Marks*>(marks_); }
  // As they are now, unverified.
  std::uint64_t check_of(std::uint32_t block) const { return table::peek(at(block)); }
  std::uint16_t losses_of(std::uint32_t block) const {
    constexpr std::size_t kPlace = offsetof(Block, losses);
    return table::peek(at(block) + kPlace / 8 * 8) >> kPlace % 8 * 8;
  }
  bool holds(Link link) const { return link.block < blocks_ && check_of(link.block) == link.check; }
  void prefetch(std::uint32_t block) const { prefetch_lines(at(block), sizeof(Block)); }

  // Each fails if the bytes are damaged, or are being changed.
  [[nodiscard]] bool copy(std::uint32_t block, Block& to) const;
  [[nodiscard]] bool load(Link link, Node& node) const;
  // For a node that no link names. `first` gets its first block.
  [[nodiscard]] bool load(std::uint32_t block, Block& first, Node& node) const;
  // `least`, which is empty, gets the least item under `node` that starts with `prefix`, if there is one.
  [[nodiscard]] bool seek(const Node& node, std::string_view prefix, std::string& least) const;
  // Whether the item's group lacks keys for want of room. Empty where the others fail.
  std::optional<bool> is_lost(const Node& root, const Item& item) const;

 private:
  const std::byte* at(std::uint32_t block) const { return marks_ - (block + 1ULL) * sizeof(Block); }

  const std::byte* marks_ = nullptr;
  std::uint64_t blocks_ = 0;
};

}  // namespace tidecast::groups
