#include "writes/lookahead.hpp"

namespace tidecast::writes {

// A prefetch holds up all later instructions while its page is looked up, and those look-ups overlap only if
// they are close together. So one line in each page is asked for at once.
void Lookahead::aim_at(std::span<const Draft::Slot> slots) {
  // A put or a removal verifies the whole entry, whose size is not known yet.
  constexpr std::size_t kUsualValue = 400;
  std::array<const Draft::Slot*, 64> unusual;
  std::size_t count = 0;
  for (const Draft::Slot& slot : slots) {
    unusual[count % unusual.size()] = &slot;
    count += (slot.need >= Draft::Need::entry) | (slot.size > kCacheLine) | (slot.guess == 0);
  }
  const std::span listed(unusual.data(), std::min(count, unusual.size()));

  for (const Draft::Slot* slot : listed) table_.prefetch_to_index(slot->hash);
  for (const Draft::Slot& slot : slots) __builtin_prefetch(entry_at(slot.guess), 1);
  for (const Draft::Slot& slot : slots) table_.shadow().prefetch_cell(slot.guess);

  next_ = slots.data();
  end_ = slots.data() + slots.size();
  for (const Draft::Slot* slot : listed) {
    if (slot->guess != 0 && slot->need != Draft::Need::size)
      add({start_ + slot->guess + table::Touch::start_of(slot->key_size, slot->offset),
           slot->need == Draft::Need::entry ? kUsualValue : slot->size});
  }
}

void Lookahead::finish() {
  while (next_ != end_) fetch_entry();
  while (range_ != ranges_end_) fetch_lines();
  range_ = ranges_end_ = 0;
}

}  // namespace tidecast::writes
