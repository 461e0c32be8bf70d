#include "writes/value_diff.hpp"

#include <immintrin.h>

namespace tidecast::writes {
namespace {

constexpr std::size_t kBlock = sizeof(__m256i);
static_assert(kBlock <= kSpanCost, "a gap within a block is never worth a span");

// A bit for each byte that differs, in the block at `offset`. The values hold at least a block.
std::uint32_t differences(Bytes left, Bytes right, std::size_t offset) {
  const std::size_t start = std::min(offset, left.size() - kBlock);
  const __m256i equal =
      _mm256_cmpeq_epi8(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(&left[start])),
                        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&right[start])));
  return ~static_cast<std::uint32_t>(_mm256_movemask_epi8(equal)) >> (offset - start);
}

// That byte alone, unless it is part of a longer character of UTF-8.
Span character_over(std::uint32_t byte, Bytes value, Span within) {
  constexpr std::uint32_t kLongest = 4;
  const auto continues = [&](std::uint32_t at) { return (value[at] & std::byte{0xc0}) == std::byte{0x80}; };
  std::uint32_t from = byte, end = byte + 1;
  while (end - from < kLongest && from > within.offset && continues(from)) --from;
  while (end - from < kLongest && end < within.offset + within.size && continues(end)) ++end;
  const std::uint32_t length = std::countl_one(std::to_integer<std::uint8_t>(value[from]));
  return length == end - from ? Span{from, length} : Span{byte, 1};
}

}  // namespace

bool find_changed_spans(std::size_t key_size, Bytes old_value, Bytes new_value, std::vector<Span>& spans) {
  if (!may_be_spans(old_value.size(), new_value.size())) return false;
  spans.clear();
  std::size_t cost = 0;
  std::uint32_t covered = 0;  // The end of the last span.
  for (std::size_t offset = 0; offset < new_value.size(); offset += kBlock) {
    const std::uint32_t changed = differences(old_value, new_value, offset);
    if (changed == 0) continue;
    const std::uint32_t from = offset + std::countr_zero(changed);
    const std::uint32_t to = offset + std::bit_width(changed);
    if (spans.empty() || from - covered > kSpanCost) {
      if (spans.size() == kMostSpans || spans.size() * key_size > new_value.size()) return false;
      spans.push_back({from, 0});
      cost += kSpanCost;
      covered = from;
    }
    spans.back().size += to - covered;
    cost += to - covered;
    covered = to;
    if (cost >= new_value.size()) return false;
  }
  if (spans.empty()) spans.emplace_back();
  return true;
}

bool widen_spans(const layouts::Layout* layout, Bytes value, std::vector<Span>& spans) {
  const std::uint32_t size = value.size();
  const auto unit_over = [&](std::uint32_t byte) -> Span {
    const layouts::Field* const field = layout ? layout->field_over(byte) : nullptr;
    const Span whole =
        field ? Span{field->offset, std::min(field->size, size - field->offset)} : Span{0, size};
    return field && field->type != layouts::Type::bytes ? whole : character_over(byte, value, whole);
  };
  if (spans.front().size == 0) return true;
  std::size_t kept = 0, cost = 0;
  for (const Span span : spans) {
    const Span last = unit_over(span.offset + span.size - 1);
    const std::uint32_t from = unit_over(span.offset).offset;
    if (kept == 0 || from > spans[kept - 1].offset + spans[kept - 1].size) spans[kept++].offset = from;
    spans[kept - 1].size = last.offset + last.size - spans[kept - 1].offset;
  }
  spans.resize(kept);
  for (const Span span : spans) cost += kSpanCost + span.size;
  return cost < size;
}

}  // namespace tidecast::writes
