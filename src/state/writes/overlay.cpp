#include "writes/overlay.hpp"

#include "base/error.hpp"

namespace tidecast::writes {
namespace {

constexpr std::size_t kMostImages = 65536;

// How many changes a read may walk: about what it costs to copy the value instead.
std::size_t longest_walk(std::size_t value_size) { return 8 + value_size / 4096; }

// Up to eight bytes of a value, put together from the newest change to the oldest.
class PartialNumber {
 public:
  PartialNumber(std::uint32_t offset, std::size_t size)
      : offset_(offset), known_(~(~0ULL >> (64 - 8 * size))) {}

  bool is_whole() const { return known_ == ~0ULL; }
  std::int64_t value() const { return static_cast<std::int64_t>(value_); }

  void fill_from(std::uint32_t offset, Bytes bytes) {
    const std::size_t from = std::max(offset_, offset);
    const std::size_t to = std::min(offset_ + sizeof value_, offset + bytes.size());
    if (from >= to) return;
    std::uint64_t part = 0;
    if (to - from == sizeof part) {
      part = load<std::uint64_t>(&bytes[from - offset]);
    } else {
      std::memcpy(&part, &bytes[from - offset], to - from);
    }
    const std::size_t shift = 8 * (from - offset_);
    value_ |= part << shift & ~known_;
    known_ |= ~0ULL >> (64 - 8 * (to - from)) << shift;
  }

 private:
  std::uint32_t offset_;
  std::uint64_t value_ = 0;
  std::uint64_t known_;
};

Bytes applied_value(TableReader& table, const table::Key& key) {
  const auto entry = table.copy(key);
  require(entry.has_value(), "a key whose pending changes are all patches is in the table");
  return entry->value;
}

}  // namespace

std::int64_t Overlay::pending_number_at(const table::Key& key, const Value& value, std::uint32_t offset,
                                        std::size_t size, const Preview::Key& seen) {
  PartialNumber number(offset, size);
  PendingId newest_kept = kNothingPending;
  std::size_t walked = 0;
  for (PendingId id = value.newest; log_.is_live(id); id = log_.older(id)) {
    const Pending& pending = log_[id];
    number.fill_from(pending.offset, {pending.bytes, pending.length});
    if (number.is_whole()) return number.value();
    if (!log_.is_kept(id)) continue;
    newest_kept = std::max(newest_kept, id);
    if (++walked > longest_walk(value.size) || has_image(id)) {
      number.fill_from(0, value_after(key, newest_kept));
      return number.value();
    }
  }
  // Only patches are pending, so the value had this size when it was seen.
  const std::int64_t applied = seen.size == value.size ? seen.number : table_.find_number(key, offset);
  number.fill_from(offset, bytes_of(applied));
  return number.value();
}

bool Overlay::equals(const table::Key& key, const Value& value, std::uint32_t offset, Bytes bytes) {
  for (std::size_t at = 0; at < bytes.size(); at += sizeof(std::int64_t)) {
    const std::size_t size = std::min(sizeof(std::int64_t), bytes.size() - at);
    const std::int64_t found = pending_number_at(key, value, offset + at, size, {});
    if (std::memcmp(&found, &bytes[at], size) != 0) return false;
  }
  return true;
}

Bytes Overlay::whole(const table::Key& key, const Value& value) {
  if (value.newest == kNothingPending) return applied_value(table_, key);
  return value_after(key, value.newest);
}

// Images are only of kept changes, so that undo() need not touch them.
Bytes Overlay::value_after(const table::Key& key, PendingId id) {
  if (log_[id].is_whole()) return {log_[id].bytes, log_[id].length};

  PendingId base = id;
  for (; log_.is_live(base) && !log_[base].is_whole() && !has_image(base); base = log_.older(base)) {
    path_.push_back(base);
  }
  std::uint16_t index = 0;
  if (!log_.is_live(base)) {
    index = new_image(applied_value(table_, key));
  } else if (log_[base].is_whole()) {
    index = new_image({log_[base].bytes, log_[base].length});
  } else {
    index = log_[base].image;
  }

  Image& image = images_[index];
  for (; !path_.empty(); path_.pop_back()) {
    const Pending& patch = log_[path_.back()];
    std::copy_n(patch.bytes, patch.length, image.bytes.data() + patch.offset);
  }
  image.after = id;
  log_[id].image = index;
  return image.bytes;
}

std::uint16_t Overlay::new_image(Bytes value) {
  if (image_bytes_ > most_image_bytes_) {
    for (Image& image : images_) image = {};
    image_bytes_ = 0;
  }
  const std::size_t index = spare_image();
  Buffer& bytes = images_[index].bytes;
  image_bytes_ -= bytes.capacity();
  bytes.assign(value.begin(), value.end());
  image_bytes_ += bytes.capacity();
  return index;
}

// One whose change has been applied, or else one more. At the limit any will do, as it can be made again.
std::size_t Overlay::spare_image() {
  for (int tries = 0; tries < 4; ++tries) {
    hand_ = hand_ + 1 == images_.size() ? 0 : hand_ + 1;
    if (!log_.is_live(images_[hand_].after)) return hand_;
  }
  if (images_.size() == kMostImages) return hand_;
  images_.emplace_back();
  return images_.size() - 1;
}

}  // namespace tidecast::writes
