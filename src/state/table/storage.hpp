#pragma once

#include <mutex>

#include "table/annex.hpp"
#include "table/header_copy.hpp"
#include "table/holes.hpp"
#include "table/memory.hpp"

namespace tidecast::table {

// What all parts of a table's writing side share. Any thread reads it, and a usual write changes nothing
// here. NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): the heap changes with each fresh cell.
class Storage {
 public:
  // Its entries may cost `limit` in all, which may rise to `most`.
  Storage(Memory own, std::uint64_t limit, std::uint64_t most, std::unique_ptr<Annex> derived);
  static Identity identity_for(std::uint64_t most, std::uint64_t annex_bytes = 0);
  // What such a table may touch, and what this one has touched.
  static Extent extent_for(std::uint64_t limit, std::uint64_t most, std::uint64_t annex_bytes);
  Extent touched() const;

  // It may rise at any moment.
  std::uint64_t limit() const { return limit_.load(std::memory_order_acquire); }
  std::uint64_t room_beyond(std::uint64_t cost) const { return std::max(limit(), cost) - cost; }
  // Any thread, once the memory for it is reserved.
  void raise_limit(std::uint64_t limit) { limit_.store(limit, std::memory_order_release); }

  std::byte* at(std::uint64_t offset) const { return memory.data() + offset; }
  Header& header() const { return memory.header(); }
  // Whether keys are still hashed as they were.
  bool has_its_fixtures() const { return fixtures.agrees_with(header()); }

  // Once anyone has met damage, it stays so until the table is cleared.
  bool is_damaged() const { return is_damaged_.load(std::memory_order_relaxed); }
  void set_damaged(bool is_damaged) { is_damaged_.store(is_damaged, std::memory_order_relaxed); }
  // Anything else is damage. False if there is any.
  [[gnu::always_inline]] bool expect(bool is_so) {
    if (!is_so) [[unlikely]]
      set_damaged(true);
    return !is_damaged();
  }

  Memory memory;
  Fixtures fixtures;
  View view;
  const std::unique_ptr<Annex> annex;  // Null if it has none.
  Shadow shadow;
  Holes holes;
  bool is_shared_out = false;
  std::atomic<std::uint64_t> upheavals{0};  // Rises when it is cleared, and before and after a rewind.
  std::atomic<std::uint64_t> compactions{0};
  // It runs ahead, and a put came between two runs of writes. No hash counts that until another is published.
  std::atomic<bool> has_stray_put{false};
  std::atomic<bool> is_hash_in_doubt{false}, is_start_in_doubt{false};  // See Store.

 private:
  std::atomic<bool> is_damaged_{false};
  std::atomic<std::uint64_t> limit_;

 public:
  alignas(kCacheLine) Heap heap;
  // While it is shared out. The room is what the heap has beyond all that the puts may need.
  std::mutex heap_mutex;
  std::uint64_t spare_room = 0;
};

}  // namespace tidecast::table
