#include "table/heap.hpp"

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "table/saved.hpp"

namespace tidecast::table {
namespace {

static_assert(Shape::of(Space::user, kMaxKeyBytes, kMaxValueBytes).entry_size() <= Heap::kPageBytes);

constexpr std::uint64_t kExactUpTo = 512;

// A block at a time while cells are small, then by an eighth, widened to use up the page.
constexpr std::uint64_t next_cell(std::uint64_t cell) {
  if (cell < kExactUpTo) return cell + kBlock;
  const std::uint64_t per_page = std::max<std::uint64_t>(Heap::kPageBytes / (cell + cell / 8), 1);
  return Heap::kPageBytes / per_page / kBlock * kBlock;
}

constexpr std::size_t kClassCount = [] {
  std::size_t count = 1;
  for (std::uint64_t cell = Heap::kLeastCell; cell < Heap::kPageBytes; cell = next_cell(cell)) ++count;
  return count;
}();

}  // namespace

constexpr decltype(Heap::kClasses) Heap::kClasses = [] {
  std::remove_const_t<decltype(kClasses)> classes{};
  std::uint32_t cell = Heap::kLeastCell;
  for (ClassShape& shape : std::span(classes).first(kClassCount)) {
    shape.cell = cell;
    shape.per_page = Heap::kPageBytes / cell;
    shape.cost = (Heap::kPageBytes + shape.per_page - 1) / shape.per_page;
    cell = next_cell(cell);
  }
  return classes;
}();

constexpr decltype(Heap::kClassOfBlocks) Heap::kClassOfBlocks = [] {
  std::array<Heap::SizeClass, Heap::kPageBytes / kBlock + 1> classes{};
  for (std::size_t blocks = 1; blocks < classes.size(); ++blocks)
    classes[blocks] = classes[blocks - 1] + (kClasses[classes[blocks - 1]].cell < blocks * kBlock ? 1 : 0);
  return classes;
}();

Heap::SizeClass Heap::classes() { return kClassCount; }

std::uint64_t Heap::pages_for(std::uint64_t total_cost) { return total_cost / kPageBytes + kClassCount; }

Heap::Heap(std::uint64_t offset, std::uint64_t pages)
    : offset_(offset),
      most_pages_(pages),
      words_(kClassCount * pages * sizeof(std::uint64_t), PROT_READ | PROT_WRITE,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE),
      heights_(kClassCount) {
  static_assert(kClasses[0].per_page < 1U << kPageShift);
  static_assert(std::ranges::all_of(kClasses, [](const ClassShape& shape) {
    return shape.per_page * (shape.cell + room_for_line_sums(shape.cell)) <= kPageStride;
  }));
  require(pages <= 1ULL << (kSerialShift - kPageShift), "a word can name every page");
  // A huge page would stall the writer while the kernel zeroes it.
  ::madvise(words_.data(), words_.size(), MADV_NOHUGEPAGE);
  free_pages_.reserve(pages);
}

std::uint64_t Heap::next(SizeClass size_class) {
  if (height(size_class) == 0 || count_in(top(size_class)) == kClasses[size_class].per_page) {
    if (free_pages_.empty()) {
      require(pages_touched_ < most_pages_, "the heap has a page for every entry within its limit");
      free_pages_.push_back(pages_touched_++);
    }
    const std::uint64_t page = free_pages_.back();
    free_pages_.pop_back();
    heights_[size_class].store(height(size_class) + 1, std::memory_order_release);
    top(size_class).store(++leases_ << kSerialShift | page << kPageShift, std::memory_order_release);
  }
  const Cells cells = cells_in(size_class, height(size_class) - 1);
  return cells.at(cells.count);
}

void Heap::push(SizeClass size_class) {
  total_cost_ += cost(size_class);
  top(size_class).store(top(size_class) + 1, std::memory_order_release);
}

std::uint64_t Heap::last(SizeClass size_class) const {
  const Cells cells = cells_in(size_class, height(size_class) - 1);
  return cells.at(cells.count - 1);
}

void Heap::pop(SizeClass size_class) {
  total_cost_ -= cost(size_class);
  const std::uint64_t before = top(size_class);
  if (count_in(before) > 1) return top(size_class).store(before - 1, std::memory_order_release);
  top(size_class).store(0, std::memory_order_release);
  heights_[size_class].store(height(size_class) - 1, std::memory_order_release);
  free_pages_.push_back(page_in(before));
}

void Heap::clear() {
  for (SizeClass size_class = 0; size_class < classes(); ++size_class)
    for (; height(size_class) > 0; --heights_[size_class]) top(size_class) = 0;
  free_pages_.clear();
  pages_touched_ = 0;
  total_cost_ = 0;
}

void Heap::save(Buffer& to) const {
  append(to,
         bytes_of(std::array<std::uint64_t, 4>{pages_touched_, leases_, total_cost_, free_pages_.size()}));
  append(to, std::as_bytes(std::span(free_pages_)));
  for (SizeClass size_class = 0; size_class < classes(); ++size_class) {
    append(to, bytes_of(height(size_class)));
    for (std::uint64_t level = 0; level < height(size_class); ++level)
      append(to, bytes_of(word(size_class, level).load()));
  }
}

void Heap::restore(Bytes& saved) {
  pages_touched_ = take_saved<std::uint64_t>(saved);
  leases_ = take_saved<std::uint64_t>(saved);
  total_cost_ = take_saved<std::uint64_t>(saved);
  free_pages_.resize(take_saved<std::uint64_t>(saved));
  for (std::uint32_t& page : free_pages_) page = take_saved<std::uint32_t>(saved);
  for (SizeClass size_class = 0; size_class < classes(); ++size_class) {
    heights_[size_class] = take_saved<std::uint64_t>(saved);
    for (std::uint64_t level = 0; level < height(size_class); ++level)
      word(size_class, level) = take_saved<std::uint64_t>(saved);
  }
}

std::uint64_t Heap::height(SizeClass size_class) const { return heights_[size_class]; }

Heap::Cells Heap::cells_in(SizeClass size_class, std::uint64_t level) const {
  const std::uint64_t bits = word(size_class, level);
  return {offset_ + page_in(bits) * kPageStride + room_for_line_sums(cell_size(size_class)),
          stride(size_class), count_in(bits), bits >> kPageShift};
}

std::atomic_ref<std::uint64_t> Heap::top(SizeClass size_class) const {
  return word(size_class, height(size_class) - 1);
}

}  // namespace tidecast::table
