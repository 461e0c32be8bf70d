#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/mapping.hpp"
#include "table/layout.hpp"

namespace tidecast::table {

// Decides where entries lie. It deals in offsets and never touches the table's memory.
//
// Each page is cut into cells of one size class, and a class is a stack of pages. Only the top page of a
// class is partly used, so cells fit whenever their costs do. A cell in use holds an entry, or else is a
// hole.
class Heap {
 public:
  static constexpr std::uint64_t kPageBytes = 65 * 4096;  // Holds the largest entry.
  static constexpr std::uint64_t kLeastCell = 192;        // Bounds the number of keys, and so the index.
  // Both leave out the room for line sums, which costs nothing.
  static constexpr std::uint64_t kLeastStride = kLeastCell + room_for_line_sums(kLeastCell);
  static constexpr std::uint64_t kPageStride = round_up(kPageBytes * kLeastStride / kLeastCell, kCacheLine);
  using SizeClass = std::uint8_t;

  static SizeClass classes();
  static SizeClass class_of(std::size_t entry_size) {
    require(entry_size <= kPageBytes, "an entry is within the size limits");
    return kClassOfBlocks[(entry_size + kBlock - 1) / kBlock];
  }
  // A cell's share of its page.
  static std::uint64_t cost(SizeClass size_class) { return kClasses[size_class].cost; }
  static std::uint64_t cell_size(SizeClass size_class) { return kClasses[size_class].cell; }
  // From one entry to the next.
  static std::uint64_t stride(SizeClass size_class) {
    return cell_size(size_class) + room_for_line_sums(cell_size(size_class));
  }
  // Enough for any cells whose costs sum to `total_cost`.
  static std::uint64_t pages_for(std::uint64_t total_cost);

  Heap(std::uint64_t offset, std::uint64_t pages);

  // The cell that push() will take. The caller keeps within the cost that the pages were counted for.
  std::uint64_t next(SizeClass size_class);
  // After next(), once the cell looks like a hole: a scan may read it from now on.
  void push(SizeClass size_class);
  std::uint64_t last(SizeClass size_class) const;
  void pop(SizeClass size_class);
  void clear();
  void save(Buffer& to) const;
  // On a heap that is as it was made. Takes what save() wrote off the front.
  void restore(Bytes& saved);
  // Of the cells in use.
  std::uint64_t total_cost() const { return total_cost_; }
  bool is_untouched() const { return pages_touched_ == 0; }
  // No cell has reached beyond this offset since clear().
  std::uint64_t end() const { return offset_ + pages_touched_ * kPageStride; }

  // The cells in use in one page of a class.
  struct Cells {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    std::uint64_t count = 0;
    std::uint64_t lease = 0;  // If two readings agree on it, the page stayed in its place between them.

    std::uint64_t at(std::uint64_t cell) const { return offset + cell * size; }
  };
  // For any thread. Level 0 is the bottom of the stack, and levels above the top have no cells.
  std::uint64_t height(SizeClass size_class) const;
  Cells cells_in(SizeClass size_class, std::uint64_t level) const;
  std::uint64_t lease(SizeClass size_class, std::uint64_t level) const {
    return word(size_class, level) >> kPageShift;
  }
  template <class Visit>
  void for_each_page(const Visit& visit) const {
    for (SizeClass size_class = 0; size_class < classes(); ++size_class)
      for (std::uint64_t level = 0; level < height(size_class); ++level) visit(cells_in(size_class, level));
  }

 private:
  struct ClassShape {
    std::uint32_t cell;
    std::uint32_t per_page;
    std::uint32_t cost;
  };
  static const std::array<ClassShape, 1U << 8 * sizeof(SizeClass)> kClasses;
  // By an entry's size in blocks. A search would mispredict, since sizes vary.
  static const std::array<SizeClass, kPageBytes / kBlock + 1> kClassOfBlocks;

  // A level's word is, from the lowest bit: cells in use, the page, a serial number. Zero above the top.
  static constexpr int kPageShift = 11;
  static constexpr int kSerialShift = 33;
  static std::uint64_t count_in(std::uint64_t word) { return word % (1ULL << kPageShift); }
  static std::uint32_t page_in(std::uint64_t word) { return word % (1ULL << kSerialShift) >> kPageShift; }

  std::atomic_ref<std::uint64_t> word(SizeClass size_class, std::uint64_t level) const {
    return std::atomic_ref(reinterpret_cast<std::uint64_t*>(words_.data())[size_class * most_pages_ + level]);
  }
  std::atomic_ref<std::uint64_t> top(SizeClass size_class) const;

  std::uint64_t offset_;
  std::uint64_t most_pages_;
  Mapping words_;  // One for each level of each class, touched only as stacks grow.
  std::vector<std::atomic<std::uint32_t>> heights_;
  std::vector<std::uint32_t> free_pages_;
  std::uint32_t pages_touched_ = 0;
  std::uint64_t leases_ = 0;
  std::uint64_t total_cost_ = 0;
};

}  // namespace tidecast::table
