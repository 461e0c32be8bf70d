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

[[gnu::noinline]] inline std::uint64_t hash_unusual_key(std::string_view bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

[[gnu::always_inline]] inline std::uint64_t hash_key(Space space, std::string_view bytes) {
  const auto seed = static_cast<std::uint64_t>(space);
  if (!is_usual_key(bytes.size())) [[unlikely]]
    return hash_unusual_key(bytes, seed);
  const std::array offsets = word_offsets(bytes.size());
  const auto block = [&](std::size_t first) {
    return _mm_set_epi64x(load<std::int64_t>(to_bytes(bytes).data() + offsets[first + 1]),
                          load<std::int64_t>(to_bytes(bytes).data() + offsets[first]));
  };
  // Two rounds of AES spread each byte over the whole block, before the next block is added.
  const __m128i salt = _mm_set_epi64x(0x1d8e4e27c47d124f, 0x589965cc75374cc3);
  const auto mix = [&](__m128i state, __m128i next) {
    return _mm_aesenc_si128(_mm_aesenc_si128(state, salt), next);
  };
  const __m128i sizes = _mm_cvtsi32_si128(static_cast<int>(2 * bytes.size() + seed));
  const __m128i state = mix(mix(_mm_aesenc_si128(sizes, block(0)), block(2)), block(4));
  return _mm_cvtsi128_si64(mix(_mm_aesenc_si128(state, salt), salt));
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
