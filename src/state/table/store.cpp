#include "table/store.hpp"

#include "table/once_head.hpp"
#include "table/spans.hpp"

namespace tidecast::table {
namespace {

Heap::SizeClass class_of(Shape shape) { return Heap::class_of(shape.entry_size()); }

std::uint64_t charge(const Key& key, Heap::SizeClass size_class) {
  return is_spans_key(key) ? 0 : Heap::cost(size_class);
}

}  // namespace

std::optional<Entry> Store::find_verified(const Key& key, std::size_t offset, std::size_t size) {
  const std::uint64_t place = view().locate(key).offset;
  if (!verify(key, place, offset, size) || place == 0) return std::nullopt;
  return entry_at(place);
}

// A put or a removal would take the damage away with the old entry, and leave what no scrub can find: a wrong
// hash, a cell in the wrong class, or a second entry of a key that a damaged slot hides.
View::Place Store::locate_to_replace(const Key& key) {
  const View::Place place = view().locate(key);
  const bool needs_value = !place.shape.is_large() ||
                           (rollback_.is_started() ? storage_.is_start_in_doubt : storage_.is_hash_in_doubt);
  std::ignore = verify(key, place.offset, 0, needs_value ? kMaxValueBytes : 0);
  return place;
}

// Other threads change their shares after a write was decided, but before it is published.
bool Store::is_within_a_write(Sequence by) const {
  return storage_.is_shared_out ? storage_.header().applied < by.value
                                : rollback_.begun() != rollback_.decided();
}

[[gnu::flatten]] bool Store::put(const Key& key, Bytes value, Sequence by) {
  if (key.bytes.size() > kMaxKeyBytes || value.size() > kMaxValueBytes) return false;
  const Heap::SizeClass size_class = class_of(Shape::of(key.space, key.bytes.size(), value.size()));
  View::Place old = locate_to_replace(key);
  if (is_damaged()) return false;
  const Heap::SizeClass old_class = class_of(old.shape);
  const std::uint64_t growth = charge(key, size_class) - (old ? charge(key, old_class) : 0);
  if (totals_.used + growth > storage_.limit() && !storage_.is_shared_out) return false;

  const bool is_in_place = old && old_class == size_class;
  const std::uint64_t compactions_before = compactions();
  const std::uint64_t place = is_in_place ? old.offset : allocator_.take(size_class, by);
  if (is_damaged()) return false;
  if (compactions() != compactions_before) old = view().locate(key);

  if (rollback_.is_started()) {
    if (!is_within_a_write(by)) storage_.has_stray_put = true;
    if (!old) undo_.note_nothing(key, by);
    if (old) is_in_place ? undo_.note_value(view().at(old.offset), by) : note_freed(old.offset, by);
  }
  count(key, growth, old ? 0 : 1);
  if (is_spans_key(key)) [[unlikely]]
    publisher_.set_last_discarded(by);
  if (old) totals_.hash -= hash_term(old.shape);
  if (!is_in_place) index_.mark_stripe(view().home(key.hash), by);
  write_entry(place, key, value, by);
  if (is_in_place) return true;
  index_.point(old.index, key.hash, place);
  if (old) {
    allocator_.free(old_class, old.offset);
  } else if (storage_.annex && key.space == Space::user) {
    storage_.expect(storage_.annex->add(key.bytes, by, share_));
  }
  return !is_damaged();
}

[[gnu::flatten]] void Store::remove(const Key& key, Sequence by) {
  const View::Place place = locate_to_replace(key);
  if (!place || is_damaged()) return;
  if (rollback_.is_started()) note_freed(place.offset, by);
  const Heap::SizeClass size_class = class_of(place.shape);
  totals_.hash -= hash_term(place.shape);
  count(key, -charge(key, size_class), -1);
  index_.mark_stripe(view().home(key.hash), by);
  index_.free(place.index, by);
  allocator_.free(size_class, place.offset);
  if (storage_.annex && key.space == Space::user)
    storage_.expect(storage_.annex->remove(key.bytes, by, share_));
}

bool Store::patch(const Key& key, std::size_t offset, Bytes bytes, Sequence by) {
  if (verifies_changes() && !find_verified(key, offset, bytes.size())) return false;
  const View::Place place = view().locate(key);
  const std::size_t size = place.shape.value_size();
  if (!place || offset > size || bytes.size() > size - offset ||
      !shadow().has_entry(place.offset, place.shape))
    return false;
  patch_found(place.offset, offset, bytes, by);
  return true;
}

void Store::note_freed(std::uint64_t place, Sequence by) {
  storage_.is_shared_out ? undo_.note_value(view().at(place), by) : undo_.note_freed(view().at(place), by);
}

void Store::count(const Key& key, std::uint64_t growth, std::int64_t more_keys) {
  totals_.used += growth;
  if (key.space == Space::user) [[likely]] {
    totals_.keys += more_keys;
  } else {
    totals_.once_bytes += growth;
    if (is_once_head(key)) totals_.once_names += more_keys;
  }
}

void Store::write_entry(std::uint64_t place, const Key& key, Bytes value, Sequence by) {
  std::byte* const entry = storage_.at(place);
  Shape shape = Shape::of(key.space, key.bytes.size(), value.size());
  // A hole's first word already warns readers off, and a scan can pass over it for as long as that stays.
  if (peek(entry) < Hole::kNeverApplied) poke(entry, by.value);
  fence<std::memory_order_release>();
  shape = shape.flipped(fill(entry, shape, to_bytes(key.bytes), value, by));
  poke(entry, by.value);
  poke(entry + kShapeOffset, shape.bits);
  storage_.shadow.on_entry(place, shape);
  totals_.hash += hash_term(shape);
}

}  // namespace tidecast::table
