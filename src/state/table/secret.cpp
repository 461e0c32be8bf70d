// Changing a table's secret. Entries stay where they are, and only the index is made again.
#include "table/table.hpp"

namespace tidecast::table {
namespace {

// Whether steps of this length reach each of `runs` once, and any m in a row lie about runs / m / `slack`
// apart or more. They do if Euclid's algorithm ends at 1, with no quotient over `slack`.
bool spreads(std::uint64_t step, std::uint64_t runs, std::uint64_t slack) {
  while (step != 0 && runs / step <= slack) runs = std::exchange(step, runs % step);
  return step == 0 && runs == 1;
}

}  // namespace

void Fixtures::set_secret(SlotSecret secret) {
  hasher.set_secret(secret);
  const std::uint64_t runs = identity.slots / View::kStripeSlots;
  std::uint64_t step = 0;
  // No cursor shows a code for place 0. The slack grows, so that the search is sure to end.
  for (std::uint64_t tries = 0; !spreads(step, runs, 6 + tries / 1024); ++tries)
    step = hasher.sign(0, tries) % runs;
  // As a fraction of 2^63. It is rounded up by so little that no run of the largest table is moved.
  stride = (__uint128_t{step} << 63) / runs + 1;
}

void Fixtures::store_hashing(Header& header) const {
  header.hasher = hasher;
  header.stride.store(stride, std::memory_order_relaxed);
  header.stride_inverted.store(~stride, std::memory_order_relaxed);
  header.secrets.store(unused_number(), std::memory_order_release);
}

void Table::set_secret(SlotSecret secret) {
  if (secret == this->secret()) return;
  withdraw(condition());
  fixtures_.set_secret(secret);
  fixtures_.store_hashing(memory_.header());
  if (!blank_) empty_index();
  heap_.for_each_page([&](const Heap::Cells& cells) { index_cells(cells); });
  withdraw(condition());  // Again, for a reader that saw the first and then hashed with the old secret.
}

void Table::empty_index() {
  const std::span slots(reinterpret_cast<Word*>(at(kIndexOffset)), view_.slots());
  const std::uint64_t first = fixtures_.identity.vacant;
  for (std::uint64_t index = 0; index < slots.size(); ++index) slots[index] = Slot::vacant(first, index).bits;
  shadow_.clear_slots();
}

// In two passes, so that the misses of a page's slots overlap.
void Table::index_cells(const Heap::Cells& cells) {
  std::array<std::pair<std::uint64_t, std::uint64_t>, Heap::kPageBytes / Heap::kLeastCell> found;
  std::size_t count = 0;
  for (std::uint64_t cell = 0; cell < cells.count; ++cell) {
    const std::uint64_t offset = cells.at(cell);
    if (shadow_.has_hole(offset)) continue;
    // Only its old slot could tell whose entry a damaged one is.
    Shape shape;
    if (!view_.load_shape(offset, shape) || !is_sound_head(offset, shape)) return on_damage();
    const std::uint64_t key_hash = view_.key(key_at(at(offset), shape)).hash;
    prefetch_to_index(key_hash);
    found[count++] = {key_hash, offset};
  }
  for (const auto& [key_hash, offset] : std::span(found).first(count)) {
    const std::uint64_t home = view_.home(key_hash);
    std::uint64_t index = home;
    while (!view_.slot(index).empty()) index = view_.after(index);
    set_slot(index, Slot::of(key_hash, offset).at_distance(view_.distance(home, index)));
  }
}

}  // namespace tidecast::table
