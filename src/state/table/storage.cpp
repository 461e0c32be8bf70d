#include "table/storage.hpp"

namespace tidecast::table {
namespace {

// Two more: for the discarded spans, and for an entry's new cell while its old one is still in use.
std::uint64_t pages_for(std::uint64_t limit) { return Heap::pages_for(limit) + 2; }

// The index is at most four fifths full, and then only if every entry is of the smallest class.
std::uint64_t slots_for(std::uint64_t limit) {
  return round_up(limit / Heap::kLeastCell * 5 / 4 + 8, View::kStripeSlots);
}

Extent extent_around(std::uint64_t heap_end, std::uint64_t annex_bytes) {
  return {round_up(heap_end + kTailBytes, kHugePageBytes), round_up(annex_bytes, kHugePageBytes)};
}

}  // namespace

Identity Storage::identity_for(std::uint64_t most, std::uint64_t annex_bytes) {
  return {.slots = slots_for(most), .size = extent_for(most, most, annex_bytes).bytes()};
}

// The heap takes a page that it has never touched only when all the others are in use.
Extent Storage::extent_for(std::uint64_t limit, std::uint64_t most, std::uint64_t annex_bytes) {
  return extent_around(heap_offset(slots_for(most)) + pages_for(limit) * Heap::kPageStride, annex_bytes);
}

Extent Storage::touched() const { return extent_around(heap.end(), annex ? annex->touched_size() : 0); }

Storage::Storage(Memory own, std::uint64_t limit, std::uint64_t most, std::unique_ptr<Annex> derived)
    : memory(std::move(own)),
      fixtures{.identity = header().identity},
      view(memory.data(), slots_for(most), identity_for(most, derived ? derived->size() : 0).size),
      annex(std::move(derived)),
      shadow(view, annex.get()),
      holes(memory.data(), view.size(), shadow),
      limit_(limit),
      heap(view.first_entry(), pages_for(most)) {
  if (!annex) return;
  memory.reserve_back();
  annex->place(at(view.size()));
}

}  // namespace tidecast::table
