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

bool widen_to_fields(const layouts::Layout& layout, std::size_t size, std::vector<Span>& spans) {
  const auto unit_over = [&](std::uint32_t byte) -> Span {
    const layouts::Field* const field = layout.field_over(byte);
    if (!field || field->type == layouts::Type::bytes) return {byte, 1};
    return {field->offset, std::min<std::uint32_t>(field->size, size - field->offset)};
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
