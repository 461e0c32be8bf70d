#include "table/verify.hpp"

#include "table/entry_check.hpp"
#include "table/subtotals.hpp"

namespace tidecast::table {
namespace {

// For a slot that has the wanted key's bits of the hash.
bool is_of_another_key(const View& view, Slot slot) {
  KeyCopy key;
  return view.copy_key(slot.offset(), key) && slot.matches(view.key(key.key()).hash) &&
         has_true_head(view, slot.offset(), key.shape);
}

}  // namespace

bool has_true_head(const View& view, std::uint64_t offset, Shape shape) {
  const std::size_t end = shape.entry_size();
  return shape.is_large() ? sum_owed(view, offset, shape, {end, end}) == 0 : is_whole(view.at(offset), shape);
}

std::optional<std::uint64_t> true_distance(const View& view, std::uint64_t index) {
  const Slot slot = view.slot(index);
  KeyCopy key;
  if (slot.offset() < view.first_entry() || !view.copy_key(slot.offset(), key)) return std::nullopt;
  const std::uint64_t hash = view.key(key.key()).hash;
  const std::uint64_t distance = view.distance(view.home(hash), index);
  if (slot.bits != Slot::of(hash, slot.offset()).at_distance(distance).bits) return std::nullopt;
  return distance;
}

std::optional<std::uint64_t> hash_if_whole(const View& view, std::uint64_t offset) {
  KeyCopy key;
  if (!view.copy_key(offset, key)) return std::nullopt;
  const bool is_sound = key.shape.is_large() ? has_its_subtotals(view, offset, key.shape)
                                             : is_whole(view.at(offset), key.shape);
  return is_sound ? std::optional(view.key(key.key()).hash) : std::nullopt;
}

// The key's slot would have its hash's bits, its distance and its entry's offset. Any two give it away.
bool is_truly_missing(const View& view, const Key& key) {
  std::uint64_t index = view.home(key.hash);
  for (std::uint64_t distance = 0; distance < view.slots(); ++distance, index = view.after(index)) {
    const Slot slot = view.slot(index);
    if (view.is_vacant(slot)) break;
    const std::uint64_t entry = slot.offset();
    if (!slot.is_even() || entry < view.first_entry() || entry > view.size() - kTailBytes) return false;
    if (slot.matches(key.hash)) {
      if (!is_of_another_key(view, slot)) return false;
    } else if (Shape shape; slot.bits == slot.at_distance(distance).bits && view.holds(entry, key, shape)) {
      return false;
    }
  }
  return view.header().hasher.is_sound() && Mark::is_intact(view.header().stride);
}

}  // namespace tidecast::table
