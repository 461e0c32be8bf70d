#pragma once

#include <optional>
#include <vector>

#include "table/shadow.hpp"

namespace tidecast::table {

// The cells that removals have left, in a doubly linked list for each size class. The links lie in the cells'
// own headers, so freeing or taking a cell touches hardly any other memory. The newest is taken first, since
// it is the likeliest to be in the cache.
class Holes {
 public:
  Holes(std::byte* table, std::uint64_t size, Shadow& shadow)
      : table_(table), shadow_(shadow), last_entry_(size - kTailBytes), newest_(Heap::classes()) {}

  // Zero if the class has none.
  std::uint64_t newest(Heap::SizeClass size_class) const { return newest_[size_class]; }

  // Both are false, with nothing changed, if a link is damaged. A link is checked just before it is used,
  // when the cell that it names has had time to reach the cache.
  [[nodiscard]] bool add(Heap::SizeClass size_class, std::uint64_t offset) {
    const std::uint64_t older = newest_[size_class];
    if (older != 0 && !is_hole(older)) return false;
    newest_[size_class] = offset;
    store(offset, {.older = older});
    if (older != 0) set_newer(older, offset);
    return true;
  }

  // The cell looks like a hole until it is filled.
  [[nodiscard]] bool take(Heap::SizeClass size_class, std::uint64_t offset) {
    if (!is_hole(offset)) return false;
    const auto [older, newer] = Hole::at(table_ + offset);
    if (offset == newest_[size_class]) {
      newest_[size_class] = older;  // Whose link to a newer one is never followed.
      return true;
    }
    if (!is_hole(newer) || (older != 0 && !is_hole(older))) return false;
    set_older(newer, older);
    if (older != 0) set_newer(older, newer);
    return true;
  }

  void restore(Heap::SizeClass size_class, std::uint64_t newest) { newest_[size_class] = newest; }
  void clear() { std::ranges::fill(newest_, 0); }

 private:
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
