#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>

namespace tidecast::client {

// The memory that a result points into. It can be kept apart from its owner, and wastes little, since an
// ended thread's last result stays for as long as its client.
class ResultBlock {
 public:
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  using Bytes = std::unique_ptr<std::byte[]>;

  // Drops the last result. Makes `count` items, and room for that many bytes after them.
  template <class Item>
  std::span<Item> make(std::size_t count, std::size_t bytes = 0) {
    static_assert(std::is_trivially_destructible_v<Item>);
    const std::size_t size = count * sizeof(Item) + bytes;
    if (size > size_ || size < size_ / 2) {
      bytes_ = size == 0 ? nullptr : Bytes(new std::byte[size]);
      size_ = size;
    }
    const std::span items(reinterpret_cast<Item*>(bytes_.get()), count);
    std::uninitialized_value_construct(items.begin(), items.end());
    return items;
  }
  // The same for results of mixed sizes. It keeps a few pages that are too large, unless none of the next
  // results needs them either.
  template <class Item>
  std::span<Item> reuse(std::size_t count, std::size_t bytes) {
    const std::size_t size = count * sizeof(Item) + bytes;
    if (size > size_ || size >= size_ / 2) reuses_left_ = kReuses;
    const bool keeps = size <= size_ && size_ <= kMostReusedBytes && --reuses_left_ > 0;
    return make<Item>(count, keeps ? size_ - count * sizeof(Item) : bytes);
  }
  // Where that room is.
  template <class Item>
  static char* room_after(std::span<Item> items) {
    return reinterpret_cast<char*>(items.data() + items.size());
  }

  // Drops the last result, and holds copies of these.
  using Value = std::optional<std::string_view>;
  std::span<const Value> copy(std::span<const Value> values) {
    std::size_t size = 0;
    for (const Value& value : values) size += value.value_or("").size();
    const std::span<Value> copies = make<Value>(values.size(), size);
    char* room = room_after(copies);
    for (std::size_t at = 0; at < values.size(); ++at) {
      if (const Value& value = values[at]) {
        copies[at].emplace(room, value->size());
        room += value->copy(room, value->size());
      }
    }
    return copies;
  }

  // The same for text. A zero follows it, since C may expect one.
  std::string_view copy_text(std::string_view text) {
    char* const copy = make<char>(text.size() + 1).data();
    return {copy, text.copy(copy, text.size())};
  }

  Bytes release() {
    size_ = 0;
    return std::move(bytes_);
  }

 private:
  static constexpr std::size_t kMostReusedBytes = 16 * 1024;
  static constexpr int kReuses = 1000;

  Bytes bytes_;
  std::size_t size_ = 0;
  int reuses_left_ = 0;
};

}  // namespace tidecast::client
