#include "fault/flipped_bit.hpp"

#include "table/heap.hpp"
#include "table/view.hpp"

namespace tidecast::fault {
namespace {

using table::Header;
using table::View;

std::uint64_t in_header(Random& random) {
  const double kind = random.fraction();
  if (kind < 0.6) return random.below(offsetof(Header, last_discarded) + sizeof(Header::last_discarded));
  if (kind < 0.8) return offsetof(Header, decided) + random.below(2 * sizeof(Header::decided));
  return random.below(sizeof(Header));
}

// Or an empty one, if the table has no keys.
std::uint64_t slot_in_use(const View& view, Random& random) {
  std::uint64_t index = random.below(view.slots());
  for (std::uint64_t left = view.slots(); left > 0 && view.slot(index).empty(); left--)
    index = view.after(index);
  return index;
}

// Holes lie among the entries of their class.
std::uint64_t in_cell_near(const View& view, std::uint64_t entry, Random& random) {
  const std::size_t size = std::min(table::Shape::at(view.at(entry)).entry_size(), table::Heap::kPageBytes);
  if (random.chance(0.3)) {
    const std::uint64_t cell = table::Heap::stride(table::Heap::class_of(size));
    entry = std::max(entry + random.below(5) * cell, view.first_entry() + 2 * cell) - 2 * cell;
  }
  if (random.chance(0.05)) return entry - 1 - random.below(table::room_for_line_sums(size));
  return entry + random.below(random.chance(0.5) ? 2 * table::kKeyOffset : size);
}

std::uint64_t draw_byte(const View& view, Random& random) {
  const double kind = random.fraction();
  if (kind < 0.05) return random.below(view.size());
  if (kind < 0.25) return in_header(random);
  const std::uint64_t index = slot_in_use(view, random);
  const std::uint64_t entry = view.entry_in(index);
  if (kind < 0.45 || entry == 0)
    return View::slot_offset(index) + random.below((random.chance(0.8) ? 1 : 2) * table::kSlotBytes);
  return in_cell_near(view, entry, random);
}

}  // namespace

std::uint64_t flip_any_bit(MutableBytes table, Random& random) {
  const View view(table.data(), load<table::Identity>(table.data()).slots, table.size());
  const std::uint64_t byte = draw_byte(view, random) % table.size();
  table[byte] ^= std::byte{1} << random.below(8);
  return byte;
}

}  // namespace tidecast::fault
