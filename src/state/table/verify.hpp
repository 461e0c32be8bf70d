// Whether what a lookup found can be believed. While the writer runs, what it is changing looks damaged too.
#pragma once

#include <optional>

#include "table/shadow.hpp"

namespace tidecast::table {

// Whether an entry, or the slots from `first` to `last`, are known to be old. Only a shadow can tell.
inline bool is_old_entry(const View& view, const View::Place& place) {
  return view.shadow() && !view.shadow()->has_entry(place.offset, place.shape);
}
inline bool are_old_slots(const View& view, std::uint64_t first, std::uint64_t last) {
  return view.shadow() && !view.shadow()->has_slots(first, last);
}

// Whether an entry's number, shape and key are undamaged. Its value is not read.
bool has_true_head(const std::byte* entry, Shape shape);

// The hash of the key that a slot in use names, which it copies, if the two agree in every bit.
std::optional<std::uint64_t> true_hash(const View& view, std::uint64_t index, KeyCopy& key);
// How far such a slot is from its home.
std::optional<std::uint64_t> true_distance(const View& view, std::uint64_t index);

// The hash of the key at `offset`, if its entry is whole, line sums included.
std::optional<std::uint64_t> hash_if_whole(const View& view, std::uint64_t offset);

// For a key that View::locate() did not find. False if damage to its slot, its entry or the hasher may have
// hidden it.
bool is_truly_missing(const View& view, const Key& key);

}  // namespace tidecast::table
