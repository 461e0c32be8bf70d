#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "base/types.hpp"

namespace tidecast::disk {

// Patches that are yet to be made in values which lie elsewhere, each value's in their order.
class OwedPatches {
 public:
  struct Patch {
    Sequence by;
    std::uint32_t offset = 0;
    Bytes bytes;
  };

  bool is_empty() const { return values_.empty(); }
  std::uint64_t memory() const { return memory_; }
  const std::string& any_key() const { return values_.begin()->first; }

  // From now on it takes patches of that key, whose value has so many bytes.
  void open(std::string_view key, std::size_t size) {
    memory_ += kValueBytes + key.size();
    values_.emplace(key, Value{.size = size});
  }
  // Empty unless it is open.
  std::optional<std::size_t> size_of(std::string_view key) const {
    const auto value = values_.find(key);
    return value == values_.end() ? std::nullopt : std::optional(value->second.size);
  }

  void add(std::string_view key, const Patch& patch) {
    Buffer& patches = values_.find(key)->second.patches;
    memory_ -= patches.capacity();
    append(patches, bytes_of(Head{patch.by, patch.offset, static_cast<std::uint32_t>(patch.bytes.size())}));
    append(patches, patch.bytes);
    memory_ += patches.capacity();
  }

  // Passes on that key's patches, if it is open, and closes it.
  void pay(std::string_view key, const auto& make) {
    const auto value = values_.find(key);
    if (value == values_.end()) return;
    Bytes rest = value->second.patches;
    while (const auto head = take<Head>(rest)) {
      make(Patch{head->by, head->offset, rest.first(head->size)});
      rest = rest.subspan(head->size);
    }
    memory_ -= kValueBytes + key.size() + value->second.patches.capacity();
    values_.erase(value);
  }

 private:
  static constexpr std::size_t kValueBytes = 128;  // Its node in the map.

  struct Head {
    Sequence by;
    std::uint32_t offset, size;
  };
  struct Value {
    std::size_t size = 0;
    Buffer patches{};
  };

  std::map<std::string, Value, std::less<>> values_;
  std::uint64_t memory_ = 0;
};

}  // namespace tidecast::disk
