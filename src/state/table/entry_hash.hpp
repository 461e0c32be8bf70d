// The table's hash is the sum of its entries' hashes, and an entry's is a sum with one term for each 16-byte
// block of its value, so a patch redoes only the terms that it touches. It finds accidents, not forgeries.
#pragma once

#include <algorithm>

#include "table/layout.hpp"

namespace tidecast::table {

inline std::uint64_t fold_product(std::uint64_t left, std::uint64_t right) {
  const __uint128_t product = static_cast<__uint128_t>(left) * right;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

inline std::uint64_t hash_written(std::uint64_t key_hash, std::uint64_t written) {
  return fold_product(key_hash ^ 0xc2b2ae3d27d4eb4f, written ^ 0x165667b19e3779f9);
}

constexpr std::uint64_t kSaltPerByte = 0x9e3779b97f4a7c15;

// The term of a block. Its salt is the key's hash, plus kSaltPerByte for each byte of the value before it.
inline std::uint64_t hash_block(const std::byte* block, std::uint64_t salt) {
  return fold_product(load<std::uint64_t>(block) ^ salt,
                      load<std::uint64_t>(block + 8) ^ std::rotl(salt, 29));
}

// The terms of the blocks that hold bytes [begin, end) of `value`.
inline std::uint64_t hash_blocks(std::uint64_t key_hash, const std::byte* value, std::size_t begin,
                                 std::size_t end) {
  std::uint64_t sum = 0;
  for (std::size_t at = begin / kBlock * kBlock; at < end; at += kBlock)
    sum += hash_block(value + at, key_hash + at * kSaltPerByte);
  return sum;
}

// Copies `bytes` into `value` at `offset`, and returns what that adds to the entry's hash.
[[gnu::always_inline]] inline std::uint64_t overwrite(std::uint64_t key_hash, std::byte* value,
                                                      std::size_t offset, Bytes bytes) {
  const std::size_t end = offset + bytes.size();
  if (bytes.size() < 8 || bytes.size() > 32) [[unlikely]] {
    const std::uint64_t before = hash_blocks(key_hash, value, offset, end);
    if (!bytes.empty()) std::memcpy(value + offset, bytes.data(), bytes.size());
    return hash_blocks(key_hash, value, offset, end) - before;
  }
  // Three terms with no branch, which the processor could not predict. For a block that the patch does not
  // reach, the one before the value stands in: it is in the cache, and its terms before and after cancel.
  const std::size_t first = offset / kBlock * kBlock;
  const std::uint64_t salt = key_hash + first * kSaltPerByte;
  const auto block = [&](std::size_t at) {
    return value - kBlock + ((at + kBlock) & -std::size_t{at < end});
  };
  const std::byte* const second = block(first + kBlock);
  const std::byte* const third = block(first + 2 * kBlock);
  const auto terms = [&]() __attribute__((always_inline)) {
    return hash_block(value + first, salt) + hash_block(second, salt + kBlock * kSaltPerByte) +
           hash_block(third, salt + 2 * kBlock * kSaltPerByte);
  };
  const std::uint64_t before = terms();
  const auto copy_word = [&](std::size_t at) {
    store_at(value + offset + at, load<std::uint64_t>(&bytes[at]));
  };
  const std::size_t last = bytes.size() - 8;
  copy_word(0);
  copy_word(std::min<std::size_t>(8, last));
  copy_word(std::min<std::size_t>(16, last));
  copy_word(last);
  return terms() - before;
}

// Covers all but the check in `shape`.
inline std::uint64_t hash_entry(std::uint64_t key_hash, const std::byte* entry, Shape shape) {
  return fold_product(key_hash ^ 0x85ebca77c2b2ae63, shape.sizes() ^ 0x27d4eb2f165667c5) +
         hash_written(key_hash, load<std::uint64_t>(entry)) +
         hash_blocks(key_hash, entry + shape.value_offset(), 0, shape.value_size());
}

}  // namespace tidecast::table
