#pragma once

#include <optional>
#include <vector>

#include "table/saved.hpp"
#include "table/shadow.hpp"
#include "table/shares.hpp"

namespace tidecast::table {

// The cells that removals have left, in a doubly linked list for each size class. The links lie in the cells'
// own headers, so freeing or taking a cell touches hardly any other memory. The newest is taken first, since
// it is the likeliest to be in the cache.
//
// Each share has lists of its own, which threads may use at once.
class Holes {
 public:
  Holes(std::byte* table, std::uint64_t size, Shadow& shadow)
      : table_(table), shadow_(shadow), last_entry_(size - kTailBytes), newest_(Shares::kMost * kRow) {}

  // Zero if the class has none.
  std::uint64_t newest(std::size_t share, Heap::SizeClass size_class) const {
    return newest_[share * kRow + size_class];
  }
  // For a share that has none: takes over another's list, if there is one.
  bool adopt(std::size_t share, Heap::SizeClass size_class) {
    for (std::size_t other = 0; other < Shares::kMost && newest(share, size_class) == 0; ++other)
      std::swap(head(share, size_class), head(other, size_class));
    return newest(share, size_class) != 0;
  }

  // Both are false, with nothing changed, if a link is damaged. A link is checked just before it is used,
  // when the cell that it names has had time to reach the cache.
  [[nodiscard]] bool add(std::size_t share, Heap::SizeClass size_class, std::uint64_t offset) {
    const std::uint64_t older = newest(share, size_class);
    if (older != 0 && !is_hole(older)) return false;
    head(share, size_class) = offset;
    store(offset, {.older = older});
    if (older != 0) set_newer(older, offset);
    return true;
  }

  // The cell looks like a hole until it is filled.
  [[nodiscard]] bool take_newest(std::size_t share, Heap::SizeClass size_class) {
    std::uint64_t& hole = head(share, size_class);
    if (!is_hole(hole)) return false;
    hole = Hole::at(table_ + hole).older;  // Whose link to a newer one is never followed.
    return true;
  }
  // From any share's list.
  [[nodiscard]] bool take(Heap::SizeClass size_class, std::uint64_t offset) {
    for (std::size_t share = 0; share < Shares::kMost; ++share)
      if (offset == newest(share, size_class)) return take_newest(share, size_class);
    if (!is_hole(offset)) return false;
    const auto [older, newer] = Hole::at(table_ + offset);
    if (!is_hole(newer) || (older != 0 && !is_hole(older))) return false;
    set_older(newer, older);
    if (older != 0) set_newer(older, newer);
    return true;
  }

  // Makes a fresh cell look like one that was taken.
  void disguise(std::uint64_t offset) { store(offset, {}); }

  void save(Buffer& to) const { append(to, std::as_bytes(std::span(newest_))); }
  void restore(Bytes& saved) {
    for (std::uint64_t& newest : newest_) newest = take_saved<std::uint64_t>(saved);
  }
  void clear() { std::ranges::fill(newest_, 0); }

 private:
  static constexpr std::size_t kRow = std::size_t{1} << 8 * sizeof(Heap::SizeClass);

  std::uint64_t& head(std::size_t share, Heap::SizeClass size_class) {
    return newest_[share * kRow + size_class];
  }
  bool is_hole(std::uint64_t offset) const {
    return offset <= last_entry_ && offset % kBlock == 0 && shadow_.has_hole(offset);
  }
  void store(std::uint64_t offset, const Hole& hole) {
    hole.store(table_, offset);
    shadow_.on_hole(offset, hole);
  }
  void set_older(std::uint64_t offset, std::uint64_t older) {
    store(offset, {older, Hole::at(table_ + offset).newer});
  }
  void set_newer(std::uint64_t offset, std::uint64_t newer) {
    store(offset, {Hole::at(table_ + offset).older, newer});
  }

  std::byte* table_;
  Shadow& shadow_;
  std::uint64_t last_entry_;
  std::vector<std::uint64_t> newest_;
};

}  // namespace tidecast::table
