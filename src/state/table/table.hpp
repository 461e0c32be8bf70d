#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "base/bytes.hpp"
#include "base/clock.hpp"
#include "base/types.hpp"
#include "table/entry_check.hpp"
#include "table/holes.hpp"
#include "table/memory.hpp"
#include "table/scrubber.hpp"
#include "table/view.hpp"

namespace tidecast::table {

// The writing side of a node's table. One thread at a time, but for scan() and the scrubber.
class Table {
 public:
  static constexpr std::uint64_t kMaxCapacity = 512ULL << 30;

  // An empty table that refuses reads. Readers of an earlier table at `file` move to it.
  // Only this user can read the file, and `group` if one is named.
  // With the bookkeeping() of the table that was kept at `file`, it is that table again, if was_kept().
  Table(const std::filesystem::path& file, std::uint64_t capacity, const std::string& group = {},
        Bytes kept = {});
  // In private memory, touched only as it fills: for tools and the simulator.
  explicit Table(std::uint64_t capacity);
  // Takes over the memory of a table of the same capacity, and its state if `kept` is its bookkeeping().
  Table(Memory memory, std::uint64_t capacity, Bytes kept = {});
  // What the next writer needs, beyond the table's own bytes. Its layout is part of the table's format.
  Buffer bookkeeping() const;
  bool was_kept() const { return memory_.was_kept(); }
  // Takes all its memory, or throws. Until then put() takes it as needed, so it may wait, and throw: the
  // table is then of no further use.
  void reserve_all() { memory_.reserve(view_.size()); }
  Memory& memory() { return memory_; }

  // What an entry counts against capacity(). Whatever the history, entries that sum to no more than that fit.
  static std::uint64_t cost(std::size_t key_size, std::size_t value_size);
  // Where put() starts to refuse: a little over `capacity`, which a loading snapshot may briefly exceed.
  static std::uint64_t limit(std::uint64_t capacity);
  // The size of the file.
  static std::uint64_t footprint(std::uint64_t capacity);
  std::uint64_t capacity() const { return capacity_; }
  std::uint64_t used() const { return used_; }
  std::uint64_t keys() const { return keys_; }  // In Space::user.
  std::uint64_t once_names() const { return once_names_; }
  std::uint64_t once_bytes() const { return once_bytes_; }  // Their records' part of used().
  // Of keys, values, their `written` numbers and the discarded spans. The same state gives the same hash.
  std::uint64_t hash() const { return hash_; }

  // Valid until the next change.
  std::optional<Entry> find(const Key& key) const;

  // A guess(), and compactions() when it was made. One that is wrong or outdated costs a search, and nothing
  // else.
  struct Hint {
    std::uint64_t offset;
    std::uint64_t compactions;
  };
  // Three steps that hide find()'s two cache misses, when each is run over a batch of keys in turn.
  // The last fetches the entry's key and `size` bytes of its value, for writing.
  [[gnu::always_inline]] void prefetch_slot(std::uint64_t key_hash) const { view_.prefetch_slot(key_hash); }
  [[gnu::always_inline]] std::uint64_t guess(std::uint64_t key_hash) const { return view_.guess(key_hash); }
  void prefetch_entry(std::uint64_t guess, std::size_t key_size, std::size_t value_offset,
                      std::size_t size) const;
  // A cell that has left the heap keeps its old bytes, so guesses made before this number rose are not to be
  // trusted.
  std::uint64_t compactions() const { return compactions_; }

  // Changes by write `by`, which is above applied() unless the table is withdrawn. Readers see none of them
  // before publish(by). False if it does not fit (in memory, or in the value) or meets damage, and then
  // nothing has changed. The bytes passed must not lie in the table.
  [[nodiscard]] bool put(const Key& key, Bytes value, Sequence by);
  [[nodiscard, gnu::always_inline]] bool patch(const Key& key, std::size_t offset, Bytes bytes, Sequence by,
                                               Hint hint = {}) {
    return patch(key, offset, bytes, by, hint, hash_);
  }
  // Threads may run this one at once, on different keys, while nothing else changes the table. Each sums its
  // own `hash`, for add_to_hash() afterwards.
  [[nodiscard]] bool patch(const Key& key, std::size_t offset, Bytes bytes, Sequence by, Hint hint,
                           std::uint64_t& hash);
  void add_to_hash(std::uint64_t hash) { hash_ += hash; }
  // This and discard() do nothing once is_damaged(): check that before publishing them.
  void remove(const Key& key, Sequence by);
  // Marks [first, last] as numbers that READAFTER and UNCHANGED refuse. Harmless to repeat.
  // Call it before publish(last). It takes nothing from capacity().
  void discard(Sequence first, Sequence last);
  bool is_discarded(Sequence sequence) const;

  void publish(Sequence applied) {
    applied_ = applied;
    memory_.header().applied.store(applied.value, std::memory_order_release);
  }
  Sequence applied() const { return applied_; }

  // Reads that begin before `deadline` are served. `proven` is when the state was last known to be current.
  void serve_until(Instant deadline, Instant proven);
  Instant deadline() const;
  void set_condition(Condition condition);
  Condition condition() const;
  // Refuses reads at once, those under way too, until the next serve_until().
  void withdraw(Condition condition);
  // Withdraws, and empties the table.
  void clear();

  // For a Viewer, which reads as a Reader does, at a time that the caller gives.
  const View& view() const { return view_; }

  // For one other thread to run.
  Scrubber& scrubber() { return scrubber_; }
  // Looks at what the scrubber suspects. Once this or a change has met damage, it is false until clear().
  [[nodiscard]] bool check_suspect() { return !(damaged_ |= !scrubber_.clear_suspect()); }
  bool is_damaged() const { return damaged_; }
  // Both of those for the whole table, where no other thread runs the scrubber.
  [[nodiscard]] bool verify();

  // Any thread, while the writer runs. Covers about `bytes` of the table, starting at `cursor` (0 at first),
  // and returns the next cursor, or nothing at the end. Each entry is whole, and as it was at some moment of
  // this call. A key that is present from the first call to the last, and that no put() shrinks, is visited
  // at least once, and exactly once if nothing changes. Discarded spans come as an entry in Space::system,
  // and put() takes them back. Throws on damage, or if clear() runs during the call.
  using Visitor = std::function<void(const Key&, const Entry&)>;
  std::optional<std::uint64_t> scan(std::uint64_t cursor, std::size_t bytes, const Visitor& visit) const;

 private:
  // The processor's own prefetcher takes over in a longer run.
  static constexpr std::size_t kMostPrefetchedBytes = 640;

  void restore(Bytes saved);
  std::byte* at(std::uint64_t offset) const { return memory_.data() + offset; }
  void set_slot(std::uint64_t index, Slot slot) { poke(at(View::slot_offset(index)), slot.bits); }
  // Out of line, and by value, so that patch() keeps its key in registers.
  std::uint64_t offset_of(Space space, std::string_view key, std::uint64_t key_hash) const;
  void mark_stripe(std::uint64_t home, Sequence by);
  void write_value(std::byte* entry, const Key& key, Bytes value, Sequence by);
  std::uint64_t take_hole(Heap::SizeClass size_class, Sequence by);
  std::uint64_t fresh_cell(Heap::SizeClass size_class);
  void free_cell(std::uint64_t offset, Heap::SizeClass size_class);
  void prefetch_cell(std::uint64_t offset, Heap::SizeClass size_class) const;
  void close_hole(Heap::SizeClass size_class, Sequence by);
  void free_slot(std::uint64_t index, Sequence by);
  std::uint64_t distance_of(Slot slot, std::uint64_t index);

  // Scanning threads read these, so they keep clear of the lines that every write changes.
  Memory memory_;
  View view_;
  std::uint64_t capacity_;
  Heap heap_;
  std::atomic<std::uint64_t> clears_{0};
  Scrubber scrubber_;

  alignas(kCacheLine) Holes holes_;
  std::uint64_t hash_ = 0;
  Sequence applied_;  // The header's copy is on a line that readers keep taking away.
  std::uint64_t used_ = 0;
  std::uint64_t keys_ = 0;
  std::uint64_t once_names_ = 0;
  std::uint64_t once_bytes_ = 0;
  std::uint64_t compactions_ = 0;
  bool blank_ = true;
  bool damaged_ = false;
};

[[gnu::always_inline]] inline std::optional<Entry> Table::find(const Key& key) const {
  const View::Place place = view_.locate(key);
  if (!place) return std::nullopt;
  const std::byte* entry = at(place.offset);
  return Entry{{entry + place.shape.value_offset(), place.shape.value_size()}, load<Sequence>(entry)};
}

// A usual patch takes no branch here, since one that is mispredicted keeps the next key's miss from starting.
[[gnu::always_inline]] inline void Table::prefetch_entry(std::uint64_t guess, std::size_t key_size,
                                                         std::size_t value_offset, std::size_t size) const {
  const std::uint64_t value = guess + kKeyOffset + round_up(key_size, kBlock);
  view_.prefetch<true>(guess, value - guess);
  if (size != 0) view_.prefetch<true>(value + value_offset, std::min(size, kMostPrefetchedBytes));
}

[[gnu::always_inline]] inline bool Table::patch(const Key& key, std::size_t offset, Bytes bytes, Sequence by,
                                                Hint hint, std::uint64_t& hash) {
  const bool is_hinted = hint.offset != 0 && hint.compactions == compactions_;
  View::Place place{.offset = hint.offset};
  if (!is_hinted || !view_.holds(place.offset, key, place.shape)) [[unlikely]] {
    place.offset = offset_of(key.space, key.bytes, key.hash);
    place.shape = Shape::at(at(place.offset));
  }
  const std::size_t value_size = place.shape.value_size();
  if (!place || offset > value_size || bytes.size() > value_size - offset) [[unlikely]]
    return false;

  std::byte* entry = at(place.offset);
  const std::uint64_t written = load<std::uint64_t>(entry) ^ by.value;
  poke(entry, by.value);
  fence<std::memory_order_release>();
  const Shape shape = place.shape.flipped(
      overwrite(entry + place.shape.value_offset() + offset, value_size - offset, bytes, written));
  poke(entry + kShapeOffset, shape.bits);
  hash += check_term(key.hash, std::uint64_t{shape.check()} - place.shape.check());
  return true;
}

}  // namespace tidecast::table
