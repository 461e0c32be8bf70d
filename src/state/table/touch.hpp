#pragma once

#include "table/shadow.hpp"

namespace tidecast::table {

// A change of a user's key, and where it will touch the table.
struct Touch {
  std::uint64_t hash;
  // Zero, or a View::guess() for any key since Store::compactions() last rose. A wrong one does no harm.
  std::uint64_t guess;
  const char* key;
  const std::byte* bytes;
  std::uint32_t offset;
  std::uint32_t size;
  std::uint32_t key_size;
  std::uint32_t start;  // start_of() these two.

  // Where an offset in a value lies in its entry.
  static constexpr std::size_t start_of(std::size_t key_size, std::size_t offset) {
    return kKeyOffset + round_up(key_size, kBlock) + offset;
  }
  Key user_key() const { return {Space::user, {key, key_size}, hash}; }

  // Whether the guess names this key's current entry, whose value has these bytes. It has no branch on a
  // size, and is for a usual key and an offset within the size limit.
  [[gnu::always_inline]] bool fits_guess(const View& view, const Shadow& shadow) const {
    // So a guess of zero needs no test of its own.
    static_assert(offsetof(Identity, version) == kShapeOffset && !is_usual_key(Identity::kVersion));
    const std::byte* const entry = view.at(guess);
    const Shape shape{peek_unaligned(entry + kShapeOffset)};
    return shape.has_key_of(Shape::of(Space::user, key_size, 0)) && offset + size <= shape.value_size() &&
           shadow.has_entry(guess, shape) && usual_keys_equal(entry + kKeyOffset, {key, key_size});
  }
};

}  // namespace tidecast::table
