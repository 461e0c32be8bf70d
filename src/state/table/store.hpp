#pragma once

#include "table/allocator.hpp"
#include "table/line_sums.hpp"
#include "table/publisher.hpp"
#include "table/totals.hpp"

namespace tidecast::table {

// Hands out a table's entries, verified, and makes every change to them. One thread at a time.
class Store {  // NOLINT(clang-analyzer-optin.performance.Padding)
 public:
  Store(Storage& storage, Publisher& publisher, Rollback& rollback, std::size_t share)
      : storage_(storage),
        publisher_(publisher),
        rollback_(rollback),
        undo_(rollback.log(share)),
        share_(share),
        index_(storage),
        allocator_(storage, index_, rollback, share) {}
  Store(const Store&) = delete;

  const View& view() const { return storage_.view; }
  const Shadow& shadow() const { return storage_.shadow; }
  // With every change that it has made, published or not.
  const Totals& totals() const { return totals_; }
  // A cell that has left the heap keeps its old bytes, so a View::guess() made before this number rose is not
  // to be trusted. Any thread: it rises only once the index no longer names that cell.
  std::uint64_t compactions() const { return storage_.compactions.load(std::memory_order_acquire); }
  bool is_damaged() const { return storage_.is_damaged(); }
  // For whoever misses an entry that must be there.
  void on_damage() { storage_.set_damaged(true); }

  bool is_shared_out() const { return storage_.is_shared_out; }
  // While the table is shared out, it may look up and change only these keys. They are those of its share,
  // but for a few whose slots adjoin another's. patch_found() works for those too.
  bool reaches(const Key& key) const {
    return !storage_.is_shared_out || index_.stays_within(slots_, key.hash);
  }

  // Entries are valid until the next change. A `place` is where View::locate() found a key, or else 0.
  Entry entry_at(std::uint64_t place) const {
    return entry_of(view().at(place), Shape::at(view().at(place)));
  }
  // What a write is decided by must be verified. Both vouch for a key's absence, or for its entry's number
  // and size, and for those of these bytes that its value has. Once is_damaged(), they give nothing.
  std::optional<Entry> find_verified(const Key& key, std::size_t offset = 0,
                                     std::size_t size = kMaxValueBytes);
  [[nodiscard]] bool verify(const Key& key, std::uint64_t place, std::size_t offset, std::size_t size);

  // Changes by write `by`, which is above the published number unless the table is withdrawn. Readers see
  // none of them before that write is published. False if it does not fit (in memory, or in the value), and
  // then nothing has changed, or if it meets damage. The bytes passed must not lie in the table.
  [[nodiscard]] bool put(const Key& key, Bytes value, Sequence by);
  [[nodiscard]] bool patch(const Key& key, std::size_t offset, Bytes bytes, Sequence by);
  // The same for an entry that agrees with the shadow, and a patch that fits its value.
  void patch_found(std::uint64_t place, std::uint32_t offset, Bytes bytes, Sequence by);
  // It does nothing once is_damaged(): check that before publishing it.
  void remove(const Key& key, Sequence by);

  // A patch of damaged bytes leaves a wrong hash, which a later change of that entry may set right. So while
  // an earlier hash waits to be proven by a later one, each change verifies what it replaces, and none may
  // use patch_found() unverified. Both setters are for the publisher's thread.
  void set_hash_in_doubt(bool is_in_doubt) {
    if (storage_.is_hash_in_doubt != is_in_doubt) storage_.is_hash_in_doubt = is_in_doubt;
  }
  bool verifies_changes() const { return !rollback_.is_started() && storage_.is_hash_in_doubt; }
  // A table that runs ahead patches no damaged bytes, so only the hash that it starts from can be wrong.
  // Until that is proven, it verifies even the large values that it replaces.
  void set_start_in_doubt(bool is_in_doubt) {
    if (storage_.is_start_in_doubt != is_in_doubt) storage_.is_start_in_doubt = is_in_doubt;
  }

 private:
  friend class Table;  // It clears, saves, restores and gathers all this.

  bool is_within_a_write(Sequence by) const;
  View::Place locate_to_replace(const Key& key);
  void note_freed(std::uint64_t place, Sequence by);
  void count(const Key& key, std::uint64_t growth, std::int64_t more_keys);
  void write_entry(std::uint64_t place, const Key& key, Bytes value, Sequence by);

  Storage& storage_;
  Publisher& publisher_;
  Rollback& rollback_;
  UndoLog& undo_;
  const std::size_t share_;

  // Other threads read those above, so what every write changes has its own lines.
  alignas(2 * kCacheLine) Totals totals_;
  Shares::Slots slots_;
  Index index_;
  Allocator allocator_;
};

[[gnu::always_inline]] inline bool Store::verify(const Key& key, std::uint64_t place, std::size_t offset,
                                                 std::size_t size) {
  Shape shape;
  return storage_.expect(place != 0 ? view().load_shape(place, shape) && shadow().has_entry(place, shape) &&
                                          has_true_bytes(view().at(place), shape, offset, size)
                                    : index_.is_surely_missing(key));
}

[[gnu::always_inline]] inline void Store::patch_found(std::uint64_t place, std::uint32_t offset, Bytes bytes,
                                                      Sequence by) {
  std::byte* const entry = storage_.at(place);
  std::uint32_t& remembered = storage_.shadow.check_of(place);
  if (rollback_.is_started()) undo_.note_bytes(entry, offset, bytes.size(), by);
  const Shape before{load<std::uint64_t>(entry + kShapeOffset)};
  Check flipped = frame_sum(0, load<std::uint64_t>(entry) ^ by.value);
  poke(entry, by.value);
  fence<std::memory_order_release>();

  const std::size_t start = before.value_offset() + offset;
  if (!is_usual_patch(offset, bytes.size()) || before.is_large()) [[unlikely]] {
    flipped ^= overwrite(entry, before, start, bytes);
  } else if (is_word_patch(offset, bytes.size())) {
    flipped ^= overwrite_word(entry, before, start, bytes.data());
  } else {
    flipped ^= overwrite_usual(entry, before, start, bytes);
  }
  const Shape after = before.flipped(flipped);
  poke(entry + kShapeOffset, after.bits);
  store_at(entry - sizeof flipped, load<Check>(entry - sizeof flipped) ^ rest_of(flipped));
  remembered ^= short_check(flipped);  // A difference from the table stays, so no change hides one.
  totals_.hash += hash_term(after) - hash_term(before);
}

}  // namespace tidecast::table
