#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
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
constexpr std::size_t word_offset(std::size_t word, std::size_t size) { return std::min(8 * word, size - 8); }

[[gnu::noinline]] inline std::uint64_t hash_unusual_key(std::string_view bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

[[gnu::always_inline]] inline std::uint64_t hash_key(Space space, std::string_view bytes) {
  const auto seed = static_cast<std::uint64_t>(space);
  if (!is_usual_key(bytes.size())) [[unlikely]]
    return hash_unusual_key(bytes, seed);
  const auto word = [&](std::size_t index, std::uint64_t salt) {
    return load<std::uint64_t>(to_bytes(bytes).data() + word_offset(index, bytes.size())) ^ salt;
  };
  const std::uint64_t sum = fold_product(word(0, 0xa0761d6478bd642f), word(1, 0xe7037ed1a0b428db)) +
                            fold_product(word(2, 0x8ebc6af09c88c6e3), word(3, 0x589965cc75374cc3)) +
                            fold_product(word(4, 0x1d8e4e27c47d124f), word(5, 0xeb44accab455d165));
  return fold_product(sum + 2 * bytes.size() + seed, 0x9e3779b97f4a7c15);
}

struct Key {
  Key() = default;
  Key(Space key_space, std::string_view key_bytes)
      : space(key_space), bytes(key_bytes), hash(hash_key(space, bytes)) {}
  // With a hash that the other constructor computed earlier, in any process.
  Key(Space key_space, std::string_view key_bytes, std::uint64_t key_hash)
      : space(key_space), bytes(key_bytes), hash(key_hash) {}

  Space space = Space::user;
  std::string_view bytes;
  std::uint64_t hash = 0;
};

struct Entry {
  Bytes value;
  Sequence written;
};

}  // namespace tidecast::table
