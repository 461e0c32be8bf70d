#include "sim/flips.hpp"

#include "table/entry_check.hpp"

namespace tidecast::sim {
namespace {

bool has_sound_marks(const table::Table& table) {
  const table::Header& header = table.view().header();
  const std::uint64_t newest = std::max(table.applied().value, header.decided.load());
  const auto is_past = [&](const table::Mark& mark) { return mark <= newest; };
  return header.begun == header.decided && is_past(header.compacted) &&
         std::ranges::all_of(header.stripes, is_past);
}

// A put or a removal does not read the old value, so the damage may go with it and leave only a wrong hash.
bool has_sound_heap(table::Table& table) try {
  std::uint64_t hash = 0;
  bool is_indexed = true;
  table.scan(0, SIZE_MAX, [&](const table::BareKey& key, const table::Entry&) {
    const table::View::Place place = table.view().locate(key);
    is_indexed &= place && table.scrubber().is_sound_entry(place.offset);
    hash += table::hash_term(place.shape);
  });
  return is_indexed && hash == table.store().totals().hash;
} catch (const Error&) {
  return false;
}

}  // namespace

bool is_sound(table::Table& table) {
  if (table.is_damaged() || !table.publisher().has_sound_header() || !has_sound_marks(table) ||
      !has_sound_heap(table))
    return false;
  for (std::uint64_t index = 0; index < table.view().slots(); index++) {
    if (!table.scrubber().is_sound_slot(index)) return false;
  }
  return true;
}

}  // namespace tidecast::sim
