#include "table/subtotals.hpp"

#include "table/entry_check.hpp"

namespace tidecast::table {
namespace {

// Those of the blocks that make up whole stretches.
Blocks stretches_in(std::uint64_t entry, Blocks blocks) {
  const std::size_t start = std::min(round_up(entry + blocks.start, kStretchBytes) - entry, blocks.end);
  return {start, start + (blocks.end - start) / kStretchBytes * kStretchBytes};
}

Blocks stretches_of(std::uint64_t entry, Shape shape) {
  return stretches_in(entry, {shape.value_offset(), shape.entry_size()});
}

std::uint32_t add_up(const std::byte* subtotals, std::size_t count) {
  constexpr std::size_t kAtOnce = sizeof(__m256i) / kSubtotalBytes;
  __m256i lanes = _mm256_setzero_si256();
  for (; count >= kAtOnce; count -= kAtOnce, subtotals += sizeof lanes) lanes ^= peek_group(subtotals);
  std::uint32_t sum = 0;
  for (const std::uint32_t lane : std::bit_cast<std::array<std::uint32_t, kAtOnce>>(lanes)) sum ^= lane;
  for (; count > 0; --count, subtotals += kSubtotalBytes) sum ^= peek_half(subtotals);
  return sum;
}

// As sum_of(), for blocks of a large value.
std::uint32_t sum_by_subtotals(const View& view, std::uint64_t entry, Blocks blocks) {
  const auto [start, end] = stretches_in(entry, blocks);
  return sum_of(view.at(entry + blocks.start), blocks.start, start) ^
         add_up(view.at(view.subtotal_offset(entry + start)), (end - start) / kStretchBytes) ^
         sum_of(view.at(entry + end), end, blocks.end);
}

}  // namespace

void store_subtotals(std::byte* table, const View& view, std::uint64_t entry, Shape shape) {
  const auto [start, end] = stretches_of(entry, shape);
  for (std::size_t at = start; at < end; at += kStretchBytes)
    store_at(table + view.subtotal_offset(entry + at), sum_of(table + entry + at, at, at + kStretchBytes));
}

std::uint32_t overwrite_large(std::byte* table, const View& view, std::uint64_t entry, std::size_t start,
                              Bytes bytes, std::uint64_t written) {
  const Blocks stretches = stretches_of(entry, Shape::at(table + entry));
  std::uint32_t flipped = frame_sum(0, written);
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kStretchBytes - (entry + start) % kStretchBytes);
    const std::uint32_t in_stretch = overwrite(table + entry, start, bytes.first(size), 0);
    if (start >= stretches.start && start < stretches.end) {
      std::byte* const subtotal = table + view.subtotal_offset(entry + start);
      store_at(subtotal, load<std::uint32_t>(subtotal) ^ in_stretch);
    }
    flipped ^= in_stretch;
    start += size;
    bytes = bytes.subspan(size);
  }
  return flipped;
}

std::uint32_t sum_owed(const View& view, std::uint64_t entry, Shape shape, Blocks blocks) {
  return shape.check() ^ frame_sum(shape.sizes(), peek(view.at(entry))) ^
         sum_of(view.at(entry + kKeyOffset), kKeyOffset, shape.value_offset()) ^
         sum_by_subtotals(view, entry, {shape.value_offset(), blocks.start}) ^
         sum_by_subtotals(view, entry, {blocks.end, shape.entry_size()});
}

bool has_its_subtotals(const View& view, std::uint64_t entry, Shape shape) {
  const auto [start, end] = stretches_of(entry, shape);
  for (std::size_t at = start; at < end; at += kStretchBytes) {
    const std::uint32_t subtotal = peek_half(view.at(view.subtotal_offset(entry + at)));
    if (subtotal != sum_of(view.at(entry + at), at, at + kStretchBytes)) return false;
  }
  return sum_owed(view, entry, shape, {start, start}) == 0;
}

}  // namespace tidecast::table
