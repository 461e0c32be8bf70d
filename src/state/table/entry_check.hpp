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

// The bytes that a usual patch's CRC covers, from its offset. Those past its end count as unchanged.
constexpr std::size_t kWindowBytes = 32;

// Moves the CRC of a window to its place in an entry's check, by a carry-less product. It is indexed by the
// bytes from the window's start to the value's end.
constexpr std::size_t kNearBytes = 4096;
extern const std::array<std::uint32_t, kNearBytes> kNearFactors;
std::uint32_t far_factor(std::size_t distance);

[[gnu::always_inline]] inline std::uint64_t carryless_product(std::uint32_t left, std::uint32_t right) {
  return _mm_cvtsi128_si64(_mm_clmulepi64_si128(_mm_cvtsi32_si128(static_cast<int>(left)),
                                                _mm_cvtsi32_si128(static_cast<int>(right)), 0));
}

// Copies 8 to 32 bytes, and returns the CRC of the window's changed bits. It takes no branch, since sizes
// vary: the four words overlap as much as they must, and each drops the bytes that the one before has
// counted.
[[gnu::always_inline]] inline std::uint32_t overwrite_window(std::byte* to, Bytes bytes) {
  std::array<std::uint64_t, kWindowBytes / 8> words;
  std::uint64_t changed = 0;
#pragma GCC unroll 4
  for (std::size_t at = 0; at < kWindowBytes; at += 8) {
    const std::size_t from = std::min(at, bytes.size() - 8);
    words[at / 8] = load<std::uint64_t>(bytes.data() + from);
    const std::uint64_t bits = (words[at / 8] ^ load<std::uint64_t>(to + from)) >> (8 * (at - from) & 63);
    changed = _mm_crc32_u64(changed, bits & -std::uint64_t{at < bytes.size()});
  }
#pragma GCC unroll 4
  for (std::size_t at = 0; at < kWindowBytes; at += 8)
    store_at(to + std::min(at, bytes.size() - 8), words[at / 8]);
  return changed;
}

// Copies `bytes` to `to`, which is `distance` bytes before the value's end, and returns the bits that flip in
// the entry's check. `written` has the bits that flip in its write's number.
[[gnu::always_inline]] inline std::uint32_t overwrite(std::byte* to, std::size_t distance, Bytes bytes,
                                                      std::uint64_t written) {
  std::uint32_t changed = 0;
  if (bytes.size() >= 8 && bytes.size() <= kWindowBytes) [[likely]] {
    changed = overwrite_window(to, bytes);
  } else if (!bytes.empty()) {
    changed = crc({to, bytes.size()}) ^ crc(bytes);
    std::memcpy(to, bytes.data(), bytes.size());
    distance += kWindowBytes - bytes.size();  // As for a window that ends where the patch does.
  }
  const std::uint32_t factor = distance < kNearBytes ? kNearFactors[distance] : far_factor(distance);
  return _mm_crc32_u64(0, carryless_product(changed, factor) ^ written);
}

}  // namespace tidecast::table
