#include "table/entry_check.hpp"

namespace tidecast::table {
namespace {

__m128i load_block(const std::byte* from) { return _mm_loadu_si128(reinterpret_cast<const __m128i*>(from)); }

// The last block of `bytes`, which are not empty, padded with zeros.
[[gnu::always_inline]] inline __m128i last_block(Bytes bytes) {
  const std::size_t size = bytes.size();
  const std::size_t padding = -size % kBlock;
  if (size >= kBlock) {
    // A shuffle gives zero for an index whose top bit is set.
    const __m128i ascending = _mm_set_epi64x(0x7f7e7d7c7b7a7978, 0x7776757473727170);
    return _mm_shuffle_epi8(load_block(&bytes[size - kBlock]),
                            _mm_add_epi8(ascending, _mm_set1_epi8(static_cast<char>(padding))));
  }
  if (size > 8) {
    return _mm_set_epi64x(static_cast<std::int64_t>(load<std::uint64_t>(&bytes[size - 8]) >> 8 * padding),
                          load<std::int64_t>(bytes.data()));
  }
  std::int64_t word = 0;
  std::memcpy(&word, bytes.data(), size);
  return _mm_cvtsi64_si128(word);
}

[[gnu::always_inline]] inline void copy_blocks(std::byte* to, Bytes bytes, BlockSum& sum) {
  if (bytes.empty()) return;
  const auto copy = [&](std::size_t at, __m128i block) {
    _mm_store_si128(reinterpret_cast<__m128i*>(to + at), block);
    sum.add(block);
  };
  const std::size_t last = (bytes.size() - 1) / kBlock * kBlock;
  for (std::size_t at = 0; at < last; at += kBlock) copy(at, load_block(&bytes[at]));
  copy(last, last_block(bytes));
}

}  // namespace

std::uint32_t sum_of(const std::byte* blocks, std::size_t start, std::size_t end) {
  BlockSum sum(start);
  for (std::size_t at = 0; at < end - start; at += kBlock) sum.add(peek_block(blocks + at));
  return sum.check(0, 0);
}

[[gnu::flatten]] std::uint32_t check_of(const std::byte* entry, Shape shape) {
  return sum_of(entry + kKeyOffset, kKeyOffset, shape.entry_size()) ^ frame_sum(shape.sizes(), peek(entry));
}

std::uint32_t fill(std::byte* entry, Shape shape, Bytes key, Bytes value, Sequence written) {
  BlockSum sum(kKeyOffset);
  copy_blocks(entry + kKeyOffset, key, sum);
  copy_blocks(entry + shape.value_offset(), value, sum);
  return sum.check(shape.sizes(), written.value);
}

std::uint32_t overwrite(std::byte* entry, std::size_t start, Bytes bytes, std::uint64_t written) {
  const std::size_t first = start / kBlock * kBlock, end = start + bytes.size();
  const std::uint32_t before = sum_of(entry + first, first, end);
  copy_bytes(bytes, {entry + start, bytes.size()});
  return before ^ sum_of(entry + first, first, end) ^ frame_sum(0, written);
}

}  // namespace tidecast::table
