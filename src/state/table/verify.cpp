#include "table/verify.hpp"

#include "table/entry_check.hpp"

namespace tidecast::table {

std::optional<std::uint64_t> hash_if_whole(const View& view, std::uint64_t offset) {
  KeyCopy key;
  if (!view.copy_key(offset, key) || !is_whole(view.at(offset), key.shape)) return std::nullopt;
  return view.key(key.key()).hash;
}

// The key's slot would have its hash's bits, its distance and its entry's offset. Any two give it away.
bool is_truly_missing(const View& view, const Key& key) {
  std::uint64_t index = view.home(key.hash);
  for (std::uint64_t distance = 0; distance < view.slots(); ++distance, index = view.after(index)) {
    const Slot slot = view.slot(index);
    if (view.is_vacant(slot)) break;
    const std::uint64_t entry = slot.offset();
    if (entry < heap_offset(view.slots()) || entry > view.size() - kTailBytes) return false;
    if (slot.matches(key.hash)) {
      const std::optional<std::uint64_t> hash = hash_if_whole(view, entry);
      if (!hash || !slot.matches(*hash)) return false;
    } else if (Shape shape; slot.bits == slot.at_distance(distance).bits && view.holds(entry, key, shape)) {
      return false;
    }
  }
  return view.header().hasher.is_sound();
}

}  // namespace tidecast::table
