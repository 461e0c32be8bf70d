#include "writes/lookahead.hpp"

namespace tidecast::writes {

void Lookahead::aim_at(std::span<const Draft::Slot> slots, const std::byte* bytes) {
  next_ = slots.data();
  end_ = slots.data() + slots.size();
  for (std::size_t first = 0; first < slots.size(); first += kBurstSlots)
    reach(slots.subspan(first, std::min(slots.size() - first, kBurstSlots)), bytes);
}

// A prefetch holds up all later instructions while its page is looked up, and those look-ups overlap only if
// they are close together. So one line in each page is asked for at once.
void Lookahead::reach(std::span<const Draft::Slot> slots, const std::byte* bytes) {
  const table::View view = table_.view();
  const table::Shadow& shadow = table_.shadow();
  // Those whose keys may come, move or go, and their homes.
  std::array<const Draft::Slot*, kBurstSlots> unusual;
  std::array<std::uint64_t, kBurstSlots> homes;
  std::size_t count = 0;
  for (const Draft::Slot& slot : slots) {
    unusual[count] = &slot;
    count += slot.need >= Draft::Need::size;
  }
  for (std::size_t each = 0; each < count; ++each) homes[each] = view.home(unusual[each]->hash);

  for (const std::uint64_t home : std::span(homes).first(count)) {
    view.prefetch_home(home);
    shadow.prefetch_run(home);
  }
#pragma GCC unroll 4
  for (const Draft::Slot& slot : slots) __builtin_prefetch(view.at(slot.guess));
#pragma GCC unroll 4
  for (const Draft::Slot& slot : slots) shadow.prefetch_cell(slot.guess);

  for (std::size_t each = 0; each < count; ++each) {
    const Draft::Slot& slot = *unusual[each];
    if (slot.need == Draft::Need::entry) view.prefetch_stripe(homes[each]);
    if (bytes && slot.need == Draft::Need::entry)
      add({bytes + slot.key + slot.key_size, slot.size + sizeof slot.size});
    // A put or a removal verifies the whole entry, whose size is not known yet.
    constexpr std::size_t kUsualValue = 7 * kCacheLine;
    if (slot.guess != 0 && slot.need != Draft::Need::size && slot.need != Draft::Need::start)
      add({start_ + slot.guess + table::Touch::start_of(slot.key_size, slot.offset),
           slot.need == Draft::Need::entry ? kUsualValue : slot.size});
  }
}

void Lookahead::finish() {
  while (next_ != end_) fetch_entry();
  while (range_ != ranges_end_) fetch_lines();
  range_ = ranges_end_ = 0;
}

}  // namespace tidecast::writes
