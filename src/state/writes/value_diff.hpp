#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.hpp"
#include "layouts/layout.hpp"

namespace tidecast::writes {

struct Span {
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
  bool operator==(const Span&) const = default;
};

// Each span is a patch, which costs every node about as much as this many bytes, its header included.
constexpr std::size_t kSpanCost = 32;

constexpr std::size_t kMostSpans = 64;

// Whether a put may be logged as the spans that it changes.
constexpr bool may_be_spans(std::size_t old_size, std::size_t new_size) {
  return old_size == new_size && new_size > kSpanCost;
}

// Finds spans that cover every byte in which two values differ. False unless may_be_spans(), or if they would
// cost more than the whole value, or be too many: a node may compare the key for each. For equal values it
// gives one empty span.
[[nodiscard]] bool find_changed_spans(std::size_t key_size, Bytes old_value, Bytes new_value,
                                      std::vector<Span>& spans);

// Makes those spans of the new value cover its characters whole, and with a layout its integers and text,
// since a feed could not name part of one. False if they then cost more than the value.
[[nodiscard]] bool widen_spans(const layouts::Layout* layout, Bytes value, std::vector<Span>& spans);

}  // namespace tidecast::writes
