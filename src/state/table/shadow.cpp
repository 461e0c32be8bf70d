#include "table/shadow.hpp"

#include "table/prefaulter.hpp"
#include "table/side_by_side.hpp"

namespace tidecast::table {

Shadow::Shadow(const View& view, const Annex* annex)
    : view_(view),
      words_(size_for(view.slots(), view.size()), PROT_READ | PROT_WRITE,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE),
      cells_(reinterpret_cast<std::uint32_t*>(run(view.slots()))),
      annex_(annex) {
  ::madvise(words_.data(), words_.size(), words_.size() < kHugePageBytes ? MADV_NOHUGEPAGE : MADV_HUGEPAGE);
}

std::uint64_t Shadow::size_for(std::uint64_t slots, std::uint64_t table_size) {
  return slots / kRunSlots * sizeof(Check) + (table_size / Heap::kLeastStride + 1) * sizeof(std::uint32_t);
}

void Shadow::reserve(std::uint64_t from, std::uint64_t to) {
  const std::uint64_t start = from == 0 ? 0 : size_for(view_.slots(), from) / kPageBytes * kPageBytes;
  const std::uint64_t end = size_for(view_.slots(), to);
  if (!populate({words_.data() + start, end - start}, false))
    fail_errno("no room in memory for {} bytes beside the table: lower `memory`", end);
}

void Shadow::clear_slots(std::uint64_t first) {
  std::array<Slot, kRunSlots> slots;
  for (std::uint64_t index = 0; index < view_.slots(); index += kRunSlots) {
    for (std::uint64_t slot = 0; slot < kRunSlots; ++slot) slots[slot] = Slot::vacant(first, index + slot);
    *run(index) = sum_of_run(bytes_of(slots).data());
  }
}

void Shadow::clear_cells(const Heap& heap) { std::fill(cell(view_.first_entry()), cell(heap.end()), 0); }

std::uint32_t Shadow::digest(const Heap& heap) const {
  const std::span words(words_.data(), reinterpret_cast<std::byte*>(cell(heap.end())));
  return XXH3_64bits(words.data(), words.size());
}

void Shadow::learn(const Heap& heap, std::span<const int> cores) {
  constexpr std::uint64_t kSlotsAtOnce = 2 << 20, kPagesAtOnce = 512;
  side_by_side(cores, view_.slots() / kSlotsAtOnce + 1, [&](std::uint64_t part) {
    const std::uint64_t end = std::min((part + 1) * kSlotsAtOnce, view_.slots());
    for (std::uint64_t first = part * kSlotsAtOnce; first < end; first += kRunSlots)
      *run(first) = sum_of_run(view_.at(View::slot_offset(first)));
  });
  std::vector<Heap::Cells> pages;
  heap.for_each_page([&](const Heap::Cells& cells) { pages.push_back(cells); });
  side_by_side(cores, pages.size() / kPagesAtOnce + 1, [&](std::uint64_t part) {
    const std::uint64_t end = std::min((part + 1) * kPagesAtOnce, pages.size());
    for (std::uint64_t page = part * kPagesAtOnce; page < end; ++page) learn(pages[page]);
  });
}

void Shadow::learn(const Heap::Cells& cells) {
  constexpr std::uint64_t kCellsAhead = 16;
  for (std::uint64_t each = 0; each < cells.count; ++each) {
    __builtin_prefetch(view_.at(cells.at(std::min(each + kCellsAhead, cells.count - 1))));
    const std::uint64_t offset = cells.at(each);
    const Shape shape = Shape::at(view_.at(offset));
    shape.is_hole() ? on_hole(offset, Hole::at(view_.at(offset))) : on_entry(offset, shape);
  }
}

}  // namespace tidecast::table
