#include "table/allocator.hpp"

#include "table/line_sums.hpp"
#include "table/verify.hpp"

namespace tidecast::table {

std::uint64_t Allocator::take_fresh(Heap::SizeClass size_class, Sequence by) {
  if (storage_.is_shared_out) return take_several(size_class);
  make_room(Heap::cost(size_class), by);
  if (storage_.is_damaged()) return 0;
  const std::uint64_t cell = grow_heap(size_class);
  // New entries come in runs, and the processor does not fetch ahead across pages.
  prefetch(cell + 2048, size_class);
  return cell;
}

// The others become this share's holes, so that threads seldom meet at the lock or in a cache line.
std::uint64_t Allocator::take_several(Heap::SizeClass size_class) {
  constexpr std::uint64_t kMostBytes = 16 * 1024;
  std::array<std::uint64_t, kMostBytes / Heap::kLeastCell> others;
  std::unique_lock lock(storage_.heap_mutex);
  const std::uint64_t cell = grow_heap(size_class);
  std::size_t count = std::min(kMostBytes, storage_.spare_room) / Heap::cost(size_class);
  storage_.spare_room -= count * Heap::cost(size_class);
  std::generate_n(others.begin(), count, [&] { return grow_heap(size_class); });
  lock.unlock();
  while (count > 0) free(size_class, others[--count]);
  return cell;
}

std::uint64_t Allocator::grow_heap(Heap::SizeClass size_class) {
  const std::uint64_t cell = storage_.heap.next(size_class);
  storage_.memory.reserve(cell + Heap::cell_size(size_class));
  storage_.holes.disguise(cell);
  storage_.heap.push(size_class);
  return cell;
}

// Holes are closed only for that room, so a put moves little more than its own size. If none is left, what is
// over the limit is the discarded spans, or the cell that the put will free.
void Allocator::make_room(std::uint64_t cost, Sequence by) {
  const auto is_short = [&] {
    return storage_.heap.total_cost() + cost > storage_.limit() && !storage_.is_damaged();
  };
  for (Heap::SizeClass size_class = 0; is_short() && size_class < Heap::classes(); ++size_class)
    while (is_short() && has_hole(size_class)) close_hole(size_class, by);
}

// A large put closes thousands, from the top of a page down, and each would wait for several misses in turn.
[[gnu::always_inline]] inline void Allocator::prefetch_under(const Heap::Cells& cells,
                                                             Heap::SizeClass size_class) const {
  constexpr std::uint64_t kCellsAhead = 6;
  if (cells.count < 2 * kCellsAhead) return;
  const View& view = storage_.view;
  prefetch(cells.at(cells.count - 2 * kCellsAhead), size_class);
  const std::byte* const cell = view.at(cells.at(cells.count - kCellsAhead));
  const Shape shape = Shape::at(cell);
  if (!shape.is_hole()) return storage_.shadow.prefetch_to_index(view.key(key_at(cell, shape)).hash);
  for (const std::uint64_t linked : {Hole::at(cell).older, Hole::at(cell).newer}) {
    __builtin_prefetch(view.at(linked));
    storage_.shadow.prefetch_cell(linked);
  }
}

// Gives up the last cell of a class.
[[gnu::flatten]] void Allocator::close_hole(Heap::SizeClass size_class, Sequence by) {
  Heap& heap = storage_.heap;
  if (!storage_.expect(heap.height(size_class) > 0)) return;
  index_.mark_compaction(by);
  const Heap::Cells cells = heap.cells_in(size_class, heap.height(size_class) - 1);
  prefetch_under(cells, size_class);
  const std::uint64_t last = cells.at(cells.count - 1);
  if (Shape::at(storage_.at(last)).is_hole()) {
    storage_.expect(storage_.holes.take(size_class, last));
    before_reuse(last);
  } else {
    move(size_class, last, by);
  }
  if (storage_.is_damaged()) return;
  heap.pop(size_class);
  storage_.shadow.on_unused(last);
  storage_.compactions.store(storage_.compactions + 1, std::memory_order_release);
}

// Into a hole. It is verified on the way, since it may move out of the scrubber's path.
void Allocator::move(Heap::SizeClass size_class, std::uint64_t from, Sequence by) {
  const View& view = storage_.view;
  const std::byte* const entry = view.at(from);
  Shape shape;
  if (!storage_.expect(view.load_shape(from, shape) && storage_.shadow.has_entry(from, shape) &&
                       has_true_head(entry, shape)))
    return;
  const Key key = view.key(key_at(entry, shape));
  const View::Place place = view.locate(key);
  const std::uint64_t to = take_hole(size_class);
  if (!storage_.expect(place.offset == from)) return;

  index_.mark_stripe(view.home(key.hash), by);
  const auto [value, written] = entry_of(entry, shape);
  if (!storage_.expect(fill(storage_.at(to), shape, to_bytes(key.bytes), value, written) ==
                       check_at(entry, shape)))
    return;
  poke(storage_.at(to), written.value);
  poke(storage_.at(to + kShapeOffset), shape.bits);
  storage_.shadow.on_entry(to, shape);
  index_.point(place.index, key.hash, to);
}

}  // namespace tidecast::table
