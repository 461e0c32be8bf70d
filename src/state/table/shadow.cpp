#include "table/shadow.hpp"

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

void Shadow::reserve() {
  if (::madvise(words_.data(), words_.size(), MADV_POPULATE_WRITE) != 0)
    fail_errno("no room in memory for {} bytes beside the table: lower `memory`", words_.size());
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
  std::uint32_t crc = 0;
  for (const Check sum : std::span(run(0), run(view_.slots()))) crc = _mm_crc32_u64(crc, sum);
  for (const std::uint32_t word : std::span(cells_, cell(heap.end()))) crc = _mm_crc32_u32(crc, word);
  return crc;
}

void Shadow::learn(const Heap& heap) {
  for (std::uint64_t first = 0; first < view_.slots(); first += kRunSlots)
    *run(first) = sum_of_run(view_.at(View::slot_offset(first)));
  heap.for_each_page([&](const Heap::Cells& cells) {
    constexpr std::uint64_t kCellsAhead = 16;
    for (std::uint64_t each = 0; each < cells.count; ++each) {
      __builtin_prefetch(view_.at(cells.at(std::min(each + kCellsAhead, cells.count - 1))));
      const std::uint64_t offset = cells.at(each);
      const Shape shape = Shape::at(view_.at(offset));
      shape.is_hole() ? on_hole(offset, Hole::at(view_.at(offset))) : on_entry(offset, shape);
    }
  });
}

}  // namespace tidecast::table
