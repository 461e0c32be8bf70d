#pragma once

#include "table/table.hpp"
#include "writes/changes.hpp"
#include "writes/pending_log.hpp"

namespace tidecast::writes {

// The users' keys as they will be once the table has applied every write that has a number.
//
// A change is only noted, with views into the log, so a blind patch copies nothing. Reads walk a key's
// changes from the newest. When that walk gets long they use an image: a copy of the value, which is brought
// up to date by later reads.
class Overlay {
 public:
  // Valid until the overlay or the table changes.
  struct Value {
    bool exists = false;
    std::uint32_t size = 0;
    Sequence written;
    PendingId newest = kNothingPending;
    const std::byte* in_table = nullptr;  // If nothing is pending.
  };

  explicit Overlay(const table::Table& table, std::size_t most_image_bytes = 64 << 20)
      : table_(table), most_image_bytes_(most_image_bytes), images_(1) {}

  [[gnu::always_inline]] Value find(const table::Key& key) const {
    const PendingId id =
        log_.find(key.hash, [&](const Pending& pending) { return same_key(pending.key(), key.bytes); });
    if (id != kNothingPending) return {log_[id].size != kRemoved, log_[id].size, log_.written(id), id};
    const auto entry = table_.find(key);
    if (!entry) return {};
    return {true, static_cast<std::uint32_t>(entry->value.size()), entry->written, id, entry->value.data()};
  }

  // The int64 at `offset`, which lies within the value.
  std::int64_t number_at(const table::Key& key, const Value& value, std::uint32_t offset) {
    if (value.newest == kNothingPending) return load<std::int64_t>(value.in_table + offset);
    return pending_number_at(key, value, offset);
  }
  // Whether the value has these bytes at `offset`. They lie within it.
  bool equals(const table::Key& key, const Value& value, std::uint32_t offset, Bytes bytes);
  // All of a value that the current write has not changed. Valid until the next call.
  Bytes whole(const table::Key& key, const Value& value);

  // Notes a put, patch or removal of `old`, and returns what find() now gives.
  // The change's views must last until the table has applied it.
  [[gnu::always_inline]] Value note(std::uint64_t key_hash, const Value& old, const Change& change,
                                    Sequence by) {
    const std::uint32_t size = change.kind == ChangeKind::patch ? old.size
                               : change.kind == ChangeKind::put ? change.bytes.size()
                                                                : kRemoved;
    log_.push(key_hash, old.newest, by) = {.key_start = change.key.data(),
                                           .bytes = change.bytes.data(),
                                           .offset = change.offset,
                                           .length = static_cast<std::uint32_t>(change.bytes.size()),
                                           .size = size,
                                           .key_size = static_cast<std::uint16_t>(change.key.size())};
    return {size != kRemoved, size, by, log_.newest()};
  }

  [[gnu::always_inline]] void prefetch_slot(std::uint64_t key_hash) const {
    if (log_.is_large()) log_.prefetch_bucket(key_hash);
  }
  [[gnu::always_inline]] void prefetch_entry(std::uint64_t key_hash) const {
    if (log_.is_large()) log_.prefetch_node(key_hash);
  }

  std::size_t size() const { return log_.size(); }
  void reserve(std::size_t changes) { log_.reserve(changes); }
  void keep() { log_.keep(); }
  void undo() { log_.undo(); }
  void retire(Sequence applied) { log_.retire(applied); }
  void clear() { log_.clear(); }

 private:
  static constexpr std::uint32_t kRemoved = 0xffffffff;

  struct Pending {
    const char* key_start;
    const std::byte* bytes;
    std::uint32_t offset;
    std::uint32_t length;
    std::uint32_t size;  // Of the value after it.
    std::uint16_t key_size;
    std::uint16_t image;  // A guess, until that image's `after` confirms it.

    std::string_view key() const { return {key_start, key_size}; }
    bool is_whole() const { return length == size; }
  };

  struct Image {
    PendingId after = kNothingPending;  // A kept change.
    Buffer bytes;
  };

  std::int64_t pending_number_at(const table::Key& key, const Value& value, std::uint32_t offset,
                                 std::size_t size = sizeof(std::int64_t));
  bool has_image(PendingId id) const { return images_[log_[id].image].after == id; }
  Bytes value_after(const table::Key& key, PendingId id);
  std::uint16_t new_image(Bytes value);
  std::size_t spare_image();

  const table::Table& table_;
  const std::size_t most_image_bytes_;
  PendingLog<Pending> log_;
  std::vector<Image> images_;
  std::size_t hand_ = 0;
  std::size_t image_bytes_ = 0;  // Their capacities.
  std::vector<PendingId> path_;
};

}  // namespace tidecast::writes
