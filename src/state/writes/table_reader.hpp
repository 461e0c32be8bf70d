#pragma once

#include <atomic>
#include <optional>

#include "table/table.hpp"

namespace tidecast::writes {

// The sequencer's way into the table, while another thread may be applying committed writes to it.
//
// It copies, then checks that no write above applied() has reached the key, as any reader does. That seldom
// fails, since the sequencer looks for a key's pending changes first.
class TableReader {
 public:
  // Thrown by a read that was waiting for the table's writer when `interrupt` was set.
  struct Interrupted {};

  explicit TableReader(const table::Table& table) : view_(table.view()) {}

  const table::View& view() const { return view_; }
  // The table has applied `applied`, and will apply nothing above `most` during the reads that follow.
  void expect(Sequence applied, Sequence most) {
    applied_ = applied;
    most_ = most;
  }
  Sequence published() const { return {view_.header().applied.load(std::memory_order_acquire)}; }

  // `probed` is what View::probe() gave for the key at any time, or else any slot.
  [[gnu::always_inline]] table::View::Place find(const table::Key& key, std::uint64_t probed,
                                                 Sequence& written) {
    for (;; await_writer()) {
      const table::View::Place place = view_.locate(key, probed);
      written.value = place ? table::peek(view_.at(place.offset)) : 0;
      if (is_unchanged(key, place.offset)) [[likely]]
        return place;
    }
  }

  // The int64 at `offset` of an entry that find() gave. No pending change may cover it or replace the value.
  [[gnu::always_inline]] std::int64_t number_at(const table::Key& key, std::uint64_t entry,
                                                std::uint32_t offset) {
    const std::int64_t number = peek_number(
        view_.at(entry + table::Shape::of(key.space, key.bytes.size(), 0).value_offset() + offset));
    if (is_unchanged(key, entry)) [[likely]]
      return number;
    return find_number(key, offset);
  }
  // The same without find(). Bytes past the value's end are of no meaning.
  std::int64_t find_number(const table::Key& key, std::uint32_t offset);

  // Valid until the next call.
  std::optional<table::Entry> copy(const table::BareKey& bare);

  std::atomic<bool> interrupt{false};  // Any thread.

 private:
  [[gnu::no_sanitize_thread]] static std::int64_t peek_number(const std::byte* at) {
    using Unaligned [[gnu::may_alias, gnu::aligned(1)]] = std::int64_t;
    return *reinterpret_cast<const volatile Unaligned*>(at);
  }

  const std::byte* value_of(const table::View::Place& place) const {
    return view_.at(place.offset + place.shape.value_offset());
  }
  [[gnu::always_inline]] bool is_unchanged(const table::Key& key, std::uint64_t entry) const {
    table::fence<std::memory_order_acquire>();
    // With the writer at rest, a number that is too high is damage, and waiting would not mend it.
    return !view_.changed_since(entry, key.hash, applied_.value) || applied_ >= most_;
  }
  void await_writer();

  const table::View view_;
  Sequence applied_, most_;
  Buffer copy_;
};

}  // namespace tidecast::writes
