#pragma once

#define XXH_INLINE_ALL
#include <immintrin.h>
#include <xxhash.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "base/bytes.hpp"
#include "base/types.hpp"

namespace tidecast::table {

// Clients see only `user`. The store keeps its own replicated state (ONCE records) in `system`.
enum class Space : std::uint8_t { user, system };

inline std::uint64_t fold_product(std::uint64_t left, std::uint64_t right) {
  const __uint128_t product = static_cast<__uint128_t>(left) * right;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

// Sizes vary from one key to the next, so a branch on them is often mispredicted. A usual key is hashed,
// compared and copied with none: as six words, which overlap as much as they must.
constexpr std::size_t kUsualKeyWords = 6;
constexpr bool is_usual_key(std::size_t size) { return size >= 8 && size <= 8 * kUsualKeyWords; }
[[gnu::always_inline]] constexpr std::array<std::size_t, kUsualKeyWords> word_offsets(std::size_t size) {
  const std::size_t last = size - 8;
  const std::size_t step = last * 7 / 32;  // About a fifth.
  return {0, step, 2 * step, last - 2 * step, last - step, last};
}

struct BareKey {
  Space space = Space::user;
  std::string_view bytes;
};

// From View::key(). The hash holds only in that table, and only until its secret changes.
struct Key : BareKey {
  Key() = default;
  Key(Space key_space, std::string_view key_bytes, std::uint64_t key_hash)
      : BareKey{key_space, key_bytes}, hash(key_hash) {}

  std::uint64_t hash = 0;
};

struct Entry {
  Bytes value;
  Sequence written;
};

}  // namespace tidecast::table
