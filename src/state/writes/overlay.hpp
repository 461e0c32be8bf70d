#pragma once

#include "base/short_bytes.hpp"
#include "writes/changes.hpp"
#include "writes/pending_log.hpp"
#include "writes/preview.hpp"
#include "writes/table_reader.hpp"

namespace tidecast::writes {

// The users' keys as they will be once the table has applied every write that has a number.
//
// A change is only noted, with views into the log, so a blind patch copies nothing. Reads walk a key's
// changes from the newest. When that walk gets long they use an image: a copy of the value, which is brought
// up to date by later reads.
class Overlay {
 public:
  // Valid until the overlay changes.
  struct Value {
    bool exists = false;
    std::uint32_t size = 0;
    Sequence written;  // 0 if it was previewed.
    PendingId newest = kNothingPending;
    std::uint64_t entry = 0;  // In the table, if nothing is pending and the key was not previewed.
  };

  explicit Overlay(TableReader& table, std::size_t most_image_bytes = 64 << 20)
      : table_(table), most_image_bytes_(most_image_bytes), images_(1) {}

  // `probed` is a hint for TableReader::find(). The overlay must hold every change since `seen` was taken.
  [[gnu::always_inline]] Value find(const table::Key& key, std::uint64_t probed = 0,
                                    const Preview::Key& seen = {}) const {
    const PendingId id =
        log_.find(key.hash, [&](const Pending& pending) { return equal_short(pending.key(), key.bytes); });
    // Field by field: a copy of the whole would wait for the narrow stores that have just made it.
    Value value{.newest = id};
    if (id != kNothingPending) {
      value.exists = log_[id].size != kRemoved;
      value.size = log_[id].size;
      value.written = log_.written(id);
    } else if (seen.size != Preview::Key::kUnknown) {
      value.exists = seen.size != Preview::Key::kMissing;
      value.size = seen.size;
    } else {
      const table::View::Place place = table_.find(key, probed, value.written);
      value.exists = bool(place);
      value.size = place.shape.value_size();
      value.entry = place.offset;
    }
    return value;
  }

  // The int64 at `offset`, which lies within the value.
  [[gnu::always_inline]] std::int64_t number_at(const table::Key& key, const Value& value,
                                                std::uint32_t offset, const Preview::Key& seen = {}) {
    if (value.newest == kNothingPending)
      return value.entry == 0 ? seen.number : table_.number_at(key, value.entry, offset);
    if (const Pending& newest = log_[value.newest];
        newest.offset == offset && newest.length >= sizeof(std::int64_t))
      return load<std::int64_t>(newest.bytes);
    return pending_number_at(key, value, offset, sizeof(std::int64_t), seen);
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

  // Fetches what find() reads of a pending key, which the table's writer has taken to its core since. True if
  // the key is probably pending.
  bool fetch(std::uint64_t key_hash) const {
    return log_.may_hold(key_hash, [](const Pending& pending) {
      __builtin_prefetch(pending.key_start);
      __builtin_prefetch(pending.bytes);
    });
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
                                 std::size_t size, const Preview::Key& seen);
  bool has_image(PendingId id) const { return images_[log_[id].image].after == id; }
  Bytes value_after(const table::Key& key, PendingId id);
  std::uint16_t new_image(Bytes value);
  std::size_t spare_image();

  TableReader& table_;
  const std::size_t most_image_bytes_;
  PendingLog<Pending> log_;
  std::vector<Image> images_;
  std::size_t hand_ = 0;
  std::size_t image_bytes_ = 0;  // Their capacities.
  std::vector<PendingId> path_;
};

}  // namespace tidecast::writes
