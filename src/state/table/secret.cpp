// Changing a table's secret. Entries stay where they are, and only the index is made again.
#include "table/table.hpp"
#include "table/verify.hpp"

namespace tidecast::table {

void Table::set_secret(SlotSecret secret) {
  if (secret == this->secret()) return;
  Header& header = memory_.header();
  withdraw(condition());
  fixtures_.hasher.set_secret(secret);
  header.hasher = fixtures_.hasher;
  header.secrets.store(unused_number(), std::memory_order_release);
  if (!blank_) empty_index();
  for (Heap::SizeClass size_class = 0; size_class < Heap::classes(); ++size_class) {
    for (std::uint64_t level = 0; level < heap_.height(size_class); ++level)
      index_cells(heap_.cells_in(size_class, level));
  }
  withdraw(condition());  // Again, for a reader that saw the first and then hashed with the old secret.
}

void Table::empty_index() {
  std::fill_n(reinterpret_cast<Word*>(at(kIndexOffset)), view_.slots(), fixtures_.identity.vacant);
}

// In two passes, so that the misses of a page's slots overlap.
void Table::index_cells(const Heap::Cells& cells) {
  std::array<std::pair<std::uint64_t, std::uint64_t>, Heap::kPageBytes / Heap::kLeastCell> found;
  std::size_t count = 0;
  for (std::uint64_t cell = 0; cell < cells.count; ++cell) {
    const std::uint64_t offset = cells.at(cell);
    if (Hole::is_at(view_.at(0), offset)) continue;
    // Only its old slot could tell whose entry a damaged one is.
    Shape shape;
    if (!view_.load_shape(offset, shape) || !has_true_head(view_, offset, shape)) return on_damage();
    const std::uint64_t key_hash = view_.key(key_at(at(offset), shape)).hash;
    view_.prefetch_slot(key_hash);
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
