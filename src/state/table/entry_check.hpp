// An entry's check is a CRC-32C of its value and its write's number, salted with its key and sizes. A CRC is
// linear, so a patch adjusts it from the bytes that it changes alone. The table's hash is a sum with one term
// for each entry's check. Both find accidents, not forgeries.
#pragma once

#include <immintrin.h>

#include <algorithm>

#include "table/layout.hpp"

namespace tidecast::table {

// With no inversion at either end, so that it is linear.
std::uint32_t crc(Bytes bytes);

inline std::uint32_t check_of(std::uint64_t key_hash, Shape shape, Sequence written, Bytes value) {
  return _mm_crc32_u64(crc(value), written.value) ^
         fold_product(key_hash, shape.sizes() ^ 0x27d4eb2f165667c5);
}

// An entry's term in the table's hash. It is linear in the check, which is all that a patch changes.
inline std::uint64_t check_term(std::uint64_t key_hash, std::uint64_t check) {
  return check * (key_hash | 1);
}
inline std::uint64_t hash_term(std::uint64_t key_hash, Shape shape) {
  return fold_product(key_hash, shape.sizes() ^ 0xc2b2ae3d27d4eb4f) + check_term(key_hash, shape.check());
}

// Copies `bytes` to `to`, which is `distance` bytes before the value's end, and returns the bits that flip in
// the entry's check. `written` has the bits that flip in its write's number.
std::uint32_t overwrite(std::byte* to, std::size_t distance, Bytes bytes, std::uint64_t written);

// The rest is overwrite() for a usual patch, with no branch, since sizes vary. Its CRC covers a window from
// its offset, in which the bytes past its end count as unchanged.
constexpr std::size_t kWindowBytes = 32;
constexpr bool is_usual_patch(std::size_t size) { return size >= 8 && size <= kWindowBytes; }

// Moves the CRC of a window to its place in an entry's check, by a carry-less product. It is indexed by the
// bytes from the window's start to the value's end.
constexpr std::size_t kNearBytes = 4096;
extern const std::array<std::uint32_t, kNearBytes> kNearFactors;

[[gnu::always_inline]] inline std::uint64_t carryless_product(std::uint32_t left, std::uint32_t right) {
  return _mm_cvtsi128_si64(_mm_clmulepi64_si128(_mm_cvtsi32_si128(static_cast<int>(left)),
                                                _mm_cvtsi32_si128(static_cast<int>(right)), 0));
}

// A word that would pass the patch's end is moved back to end there. The bytes that it then repeats have been
// copied already, so they do not differ, and a shift puts the others in their place in the window.
struct WindowWord {
  std::uint8_t offset;
  std::uint8_t shift;
};
using Window = std::array<WindowWord, kWindowBytes / 8>;
inline constexpr auto kWindows = [] {
  std::array<Window, kWindowBytes + 1> windows{};
  for (std::size_t size = 8; size <= kWindowBytes; ++size) {
    for (std::size_t at = 0; at < kWindowBytes; at += 8) {
      const std::size_t offset = std::min(at, size - 8);
      windows[size][at / 8] = {static_cast<std::uint8_t>(offset),
                               static_cast<std::uint8_t>(8 * (at - offset) % 64)};
    }
  }
  return windows;
}();

// Returns the bits that differed.
[[gnu::always_inline]] inline std::uint64_t overwrite_word(std::byte* to, const std::byte* from) {
  const auto word = load<std::uint64_t>(from);
  const std::uint64_t flipped = word ^ load<std::uint64_t>(to);
  store_at(to, word);
  return flipped;
}

// `distance` is under kNearBytes.
[[gnu::always_inline]] inline std::uint32_t overwrite_usual(std::byte* to, std::size_t distance, Bytes bytes,
                                                            std::uint64_t written) {
  std::uint64_t changed = _mm_crc32_u64(0, overwrite_word(to, bytes.data()));
#pragma GCC unroll 3
  for (const WindowWord& word : std::span(kWindows[bytes.size()]).subspan<1>()) {
    const std::size_t at = word.offset;
    changed = _mm_crc32_u64(changed, overwrite_word(to + at, bytes.data() + at) >> word.shift);
  }
  return _mm_crc32_u64(0, carryless_product(changed, kNearFactors[distance]) ^ written);
}

}  // namespace tidecast::table
