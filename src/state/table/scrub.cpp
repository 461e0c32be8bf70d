// A round of scrubbing checks that every entry is whole and indexed, then that every slot leads to one.
#include <algorithm>

#include "table/table.hpp"

namespace tidecast::table {

std::optional<Key> Table::key_of(Slot slot) const {
  Shape shape;
  if (!view_.load_shape(slot.offset(), shape) || slot.offset() < heap_offset(view_.slots()))
    return std::nullopt;
  const Key key = key_at(at(slot.offset()), shape);
  if (!slot.matches(key.hash)) return std::nullopt;
  return key;
}

std::optional<std::pair<Key, View::Place>> Table::verify_entry(std::uint64_t offset) const {
  Shape shape;
  if (!view_.load_shape(offset, shape)) return std::nullopt;
  const Key key = key_at(at(offset), shape);
  view_.prefetch_slot(key.hash);
  if (!shape.agrees_with(hash_entry(key.hash, at(offset), shape))) return std::nullopt;
  const View::Place place = view_.locate(key);
  if (place.offset != offset) return std::nullopt;
  return std::pair(key, place);
}

bool Table::scrub(std::size_t bytes) {
  const std::size_t spent = scrub_.slot == 0 ? scrub_entries(bytes) : 0;
  if (spent < bytes) scrub_slots(bytes - spent);
  return !damaged_;
}

// Returns the bytes checked, which are fewer than asked only after the last page.
std::size_t Table::scrub_entries(std::size_t bytes) {
  std::size_t spent = 0;
  while (spent < bytes && scrub_.size_class < Heap::classes()) {
    if (scrub_.level >= heap_.height(scrub_.size_class)) {
      ++scrub_.size_class;
      scrub_.level = scrub_.cell = 0;
      continue;
    }
    const Heap::Cells cells = heap_.cells_in(scrub_.size_class, scrub_.level);
    if (scrub_.cell >= cells.count) {
      ++scrub_.level;
      scrub_.cell = 0;
      spent += kBlock;
      continue;
    }
    damaged_ |= !verify_entry(cells.at(scrub_.cell++));
    spent += cells.size;
  }
  return spent;
}

void Table::scrub_slots(std::size_t bytes) {
  // A slot in use costs a cache miss, so it counts for far more than its size.
  constexpr std::size_t kUsedSlotWeight = 256;
  const std::uint64_t first = scrub_.slot;
  for (std::size_t spent = 0; spent < bytes && scrub_.slot < view_.slots(); ++scrub_.slot) {
    const Slot slot = view_.slot(scrub_.slot);
    if (!slot.empty() && slot.offset() < view_.size()) view_.prefetch(slot.offset(), kKeyOffset + kBlock);
    spent += slot.empty() ? kSlotBytes : kUsedSlotWeight;
  }
  for (std::uint64_t index = first; index < scrub_.slot; ++index) {
    const Slot slot = view_.slot(index);
    if (slot.empty()) continue;
    const std::optional<Key> key = key_of(slot);
    damaged_ |= !key || view_.locate(*key).index != index;
  }
  if (scrub_.slot == view_.slots()) scrub_ = {.rounds = scrub_.rounds + 1};
}

}  // namespace tidecast::table
