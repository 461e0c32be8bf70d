// Discarded sequence numbers are the value of one entry, so that hashes and snapshots cover them.
#pragma once

#include "table/key.hpp"

namespace tidecast::table {

// In Space::system. Its value is an array of Span, oldest first, and it is written by the newest `last`.
constexpr std::string_view kSpansKey{"\0discarded", 10};
constexpr std::size_t kMaxSpans = 1024;

struct Span {
  Sequence first;
  Sequence last;
};

inline bool is_spans_key(const BareKey& key) { return key.space == Space::system && key.bytes == kSpansKey; }

// Whether one span holds all of `numbers`.
inline bool covers(Bytes spans, Span numbers) {
  while (const std::optional<Span> span = take<Span>(spans))
    if (span->first <= numbers.first && numbers.last <= span->last) return true;
  return false;
}

}  // namespace tidecast::table
