// The bytes of the groups, as the writer and its readers share them. They end where the table's file ends:
//
//   ... other blocks | the trees' roots, down to block 1 | block 0: the directory | Marks
//
// Whatever names a block also holds its check. So a root vouches for its whole tree, and a copy that passes
// is a state that the tree once had, however the writer raced with it.
#pragma once

#include <utility>

#include "table/annex.hpp"
#include "table/racy.hpp"
#include "table/sealed.hpp"

namespace tidecast::groups {

struct [[gnu::packed]] Link {
  std::uint64_t check = 0;
  std::uint32_t block = 0;  // Zero for none, since nothing names the directory.
};

enum class Kind : std::uint16_t {
  none,       // Zeros, as at the end of a table without groups.
  directory,  // The number of trees (4 bytes), and then each pattern after its size (1).
  leaf,
  branch,
  lost,    // The root of a tree that was given up whole, or the directory during a load.
  sequel,  // More bytes of a node.
  free
};

struct Block {
  static constexpr std::size_t kPayloadBytes = 480;

  // How many a node of that size takes.
  static constexpr std::size_t count_for(std::size_t bytes) {
    return std::max<std::size_t>((bytes + kPayloadBytes - 1) / kPayloadBytes, 1);
  }

  std::uint64_t true_check() const {
    return XXH3_64bits(bytes_of(*this).data() + sizeof check, sizeof *this - sizeof check);
  }

  std::uint64_t check;
  std::uint32_t number;
  std::uint32_t version;  // Its tree's, when it was stored. So no change leaves a check as it was.
  Kind kind : 4;
  std::uint16_t size : 12;
  std::uint16_t losses;  // In a root: the loss_bit() of each group that has had no room for a key.
  Link next;             // Its sequel, or the next free block.
  std::array<char, kPayloadBytes> payload;
};
static_assert(sizeof(Block) == table::Annex::kPieceBytes);

// GCC would use `rep movsq`, which is slow to start, and overlaps few misses.
inline void copy_block(const void* from, void* to) {
  for (std::size_t at = 0; at < sizeof(Block) / sizeof(__m256i); ++at)
    _mm256_storeu_si256(static_cast<__m256i_u*>(to) + at,
                        table::peek_group(static_cast<const std::byte*>(from) + at * sizeof(__m256i)));
}

// As the table's stripes: before a write changes a tree or a leaf, it stores its number here.
struct Marks {
  static constexpr std::size_t kTrees = 1024, kLeaves = 4096, kLate = 8192;
  static constexpr std::uint64_t kInArrears = INT64_MAX;

  static std::size_t of_tree(std::uint32_t root) { return root % kTrees; }
  static std::size_t of_leaf(std::uint32_t block) { return kTrees + block % kLeaves; }
  static std::size_t of_late(std::uint32_t root) { return root % kLate; }

  std::array<table::Mark, kTrees + kLeaves> all;
  // A change that is put off leaves none of those. Its tree has kInArrears here, and then the write's number.
  std::array<table::Mark, kLate> late;
};

constexpr std::uint32_t kDirectory = 0;

// Groups are spread over the trees, so that most trees are shallow, and writers seldom meet in one.
inline std::uint32_t root_of(std::string_view group, std::uint32_t trees) {
  return 1 + ((XXH3_64bits(group.data(), group.size()) >> 32) * trees >> 32);
}

// A group is lost if its root has this bit, and it has a tombstone or no item. So a new group can be lost
// without taking any room.
inline std::uint16_t loss_bit(std::string_view group) {
  return 1U << XXH3_64bits(group.data(), group.size()) % 16;
}

}  // namespace tidecast::groups
