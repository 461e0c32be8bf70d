#pragma once

#include "table/holes.hpp"
#include "table/index.hpp"
#include "table/rollback.hpp"

namespace tidecast::table {

// Finds a cell for each new entry, and takes back those of old ones. It marks the table if it meets damage.
class Allocator {
 public:
  Allocator(Storage& storage, Index& index, Rollback& rollback, std::size_t share)
      : storage_(storage), index_(index), rollback_(rollback), share_(share) {}

  // Returns a cell, which looks like a hole until it is filled. Write `by` may move other entries for it.
  std::uint64_t take(Heap::SizeClass size_class, Sequence by) {
    return has_hole(size_class) ? take_hole(size_class) : take_fresh(size_class, by);
  }
  // The next take() of its class gets it.
  void free(Heap::SizeClass size_class, std::uint64_t cell) {
    storage_.expect(storage_.holes.add(share_, size_class, cell));
  }
  // For fresh cells of this cost, as far as there are holes to close. Not while the table is shared out.
  void make_room(std::uint64_t cost, Sequence by);

 private:
  std::uint64_t take_fresh(Heap::SizeClass size_class, Sequence by);
  std::uint64_t take_several(Heap::SizeClass size_class);
  std::uint64_t grow_heap(Heap::SizeClass size_class);
  void close_hole(Heap::SizeClass size_class, Sequence by);
  void prefetch_under(const Heap::Cells& cells, Heap::SizeClass size_class) const;
  void move(Heap::SizeClass size_class, std::uint64_t from, Sequence by);

  bool has_hole(Heap::SizeClass size_class) {
    return storage_.holes.newest(share_, size_class) != 0 ||
           (!storage_.is_shared_out && storage_.holes.adopt(share_, size_class));
  }
  std::uint64_t take_hole(Heap::SizeClass size_class) {
    const std::uint64_t hole = storage_.holes.newest(share_, size_class);
    storage_.expect(storage_.holes.take_newest(share_, size_class));
    before_reuse(hole);
    prefetch(storage_.holes.newest(share_, size_class), size_class);
    return hole;
  }
  void before_reuse(std::uint64_t hole) {
    if (rollback_.is_started()) rollback_.log().before_reuse(storage_.at(hole));
  }
  [[gnu::always_inline]] void prefetch(std::uint64_t cell, Heap::SizeClass size_class) const {
    if (cell == 0) return;
    storage_.view.prefetch_record<true>(cell - kUsualLineSumBytes,
                                        Heap::cell_size(size_class) + kUsualLineSumBytes);
    storage_.shadow.prefetch_cell(cell);
  }

  Storage& storage_;
  Index& index_;
  Rollback& rollback_;
  const std::size_t share_;
};

}  // namespace tidecast::table
