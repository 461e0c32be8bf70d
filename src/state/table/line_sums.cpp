#include "table/line_sums.hpp"

#include <utility>

namespace tidecast::table {
namespace {

// The last block of `bytes`, padded with zeros.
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
  copy_bytes(bytes, std::as_writable_bytes(std::span(&word, 1)));
  return _mm_cvtsi64_si128(word);
}

// It adds up what it stores, and not what the table then holds, which damage may have reached already.
class Filler {
 public:
  explicit Filler(std::byte* entry) : to_(entry + kKeyOffset) {}

  [[gnu::always_inline]] void add(__m128i block) {
    _mm_store_si128(reinterpret_cast<__m128i*>(std::exchange(to_, to_ + kBlock)), block);
    sum_.add(block);
  }
  [[gnu::always_inline]] void add(const std::byte*& from, const std::byte* end) {
    for (; from < end; from += kBlock) add(load_block(from));
  }
  [[gnu::always_inline]] void add_line(const std::byte*& from) {
#pragma GCC unroll 4
    for (std::size_t at = 0; at < kCacheLine; at += kBlock) add(load_block(from + at));
    from += kCacheLine;
  }
  // What is left of `bytes`.
  [[gnu::always_inline]] void finish(const std::byte* from, Bytes bytes) {
    if (bytes.empty()) return;
    add(from, &bytes[(bytes.size() - 1) / kBlock * kBlock]);
    add(last_block(bytes));
  }
  Check sum() const { return fold(sum_.lanes()); }

 private:
  std::byte* to_;
  BlockSum sum_{kKeyOffset};
};

Check sum_of(const std::byte* entry, Blocks blocks) {
  return blocks.start < blocks.end ? table::sum_of(entry + blocks.start, blocks.start, blocks.end) : 0;
}

// Zero if the entry's number, sizes, key and line sums add up to its check.
Check error_of_head(const std::byte* entry, Shape shape) {
  __m128i sums = _mm_setzero_si128();
  for (std::size_t before = shape.line_sum_bytes(); before > 0; before -= kBlock)
    sums ^= peek_block(entry - before);
  return shape.check() ^ frame_sum(shape.sizes(), peek(entry)) ^ fold(sums) ^
         sum_of(entry, {kKeyOffset, shape.value_offset()});
}

}  // namespace

Check fill(std::byte* entry, Shape shape, Bytes key, Bytes value, Sequence written) {
  const Lines lines(entry, shape);
  std::byte* const sums = entry - shape.line_sum_bytes();
  if (shape.line_sum_bytes() > kUsualLineSumBytes) std::fill(sums, entry, std::byte{});
  for (std::byte* const block : {sums, entry - 2 * kBlock}) std::memset(block, 0, 2 * kBlock);

  Filler filler(entry);
  filler.finish(key.data(), key);
  Check so_far = filler.sum();
  const auto end_line = [&](std::size_t sum) {
    const Check before = std::exchange(so_far, filler.sum());
    store_at(Lines::place_of(entry, sum), before ^ so_far);
  };
  const std::byte* from = value.data();
  const std::size_t last = value.empty() ? 0 : lines.sum_at(shape.entry_size() - 1);
  if (last != 0) {
    filler.add(from, from + lines.blocks_of(0).end - shape.value_offset());
    end_line(0);
  }
  for (std::size_t sum = 1; sum < last; end_line(sum++))
    shape.is_large() ? filler.add(from, from + kLongLine) : filler.add_line(from);
  filler.finish(from, value);
  end_line(last);
  const Check check = so_far ^ frame_sum(shape.sizes(), written.value);
  store_at(entry - sizeof check, rest_of(check));
  return check;
}

Check overwrite(std::byte* entry, Shape shape, std::size_t start, Bytes bytes) {
  const Lines lines(entry, shape);
  Check flipped = 0;
  for (std::size_t sum = lines.sum_at(start); !bytes.empty(); ++sum) {
    const std::size_t size = std::min(bytes.size(), lines.blocks_of(sum).end - start);
    const Blocks blocks{start / kBlock * kBlock, start + size};
    Check in_line = sum_of(entry, blocks);
    copy_bytes(bytes.first(size), {entry + start, size});
    in_line ^= sum_of(entry, blocks);
    flip_line_sum(entry, sum, in_line);
    flipped ^= in_line;
    start += size;
    bytes = bytes.subspan(size);
  }
  return flipped;
}

Check sum_owed(const std::byte* entry, Shape shape, Blocks blocks) {
  Check owed = error_of_head(entry, shape);
  if (blocks.start == blocks.end) return owed;
  const Lines lines(entry, shape);
  const std::size_t first = lines.sum_at(blocks.start), last = lines.sum_at(blocks.end - 1);
  for (std::size_t sum = first; sum <= last; ++sum) owed ^= peek(Lines::place_of(entry, sum));
  return owed ^ sum_of(entry, {lines.blocks_of(first).start, blocks.start}) ^
         sum_of(entry, {blocks.end, lines.blocks_of(last).end});
}

bool has_true_blocks(const std::byte* entry, Shape shape, std::size_t offset, std::size_t size) {
  Check error = error_of_head(entry, shape);
  if (size == 0) return error == 0;
  const Lines lines(entry, shape);
  const std::size_t start = shape.value_offset() + offset;
  const std::size_t first = lines.sum_at(start), last = lines.sum_at(start + size - 1);
  for (std::size_t sum = first; sum <= last; ++sum) error ^= peek(Lines::place_of(entry, sum));
  return error == sum_of(entry, {lines.blocks_of(first).start, lines.blocks_of(last).end});
}

bool has_true_lines(const std::byte* entry, Shape shape) {
  const Lines lines(entry, shape);
  for (std::size_t sum = 0; sum < lines.sums(); ++sum)
    if (peek(Lines::place_of(entry, sum)) != sum_of(entry, lines.blocks_of(sum))) return false;
  return has_true_bytes(entry, shape, 0, 0);
}

}  // namespace tidecast::table
