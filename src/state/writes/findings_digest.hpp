// The findings that decide a batch must be what the table holds just before that batch's changes. No replica
// can check this, since it applies the logged sums. So whoever uses the shards' findings, and whoever is
// about to make the changes, each add up a digest of every slot.
#pragma once

#include "writes/evaluator.hpp"

namespace tidecast::writes {

// It covers the size of the value, and the word or the number that the slot needs.
inline std::uint64_t digest_of(const Draft::Slot& slot, std::int32_t size, std::int64_t word) {
  constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;
  // Which slots have a word cannot be predicted.
  const bool has_word = ((slot.need == Draft::Need::word) & (slot.size == sizeof word) &
                         (slot.offset + std::int64_t{sizeof word} <= size)) |
                        (slot.need == Draft::Need::written);
  return ((slot.hash + 2 * std::uint64_t{slot.offset}) | 1) *
         ((word & -std::int64_t{has_word}) + size * kOdd);
}

inline std::uint64_t digest_of(const Draft::Keys& keys, std::span<const Finding> findings) {
  std::uint64_t sum = 0;
  for (std::size_t index = 0; index < keys.slots.size() - keys.receipts; ++index)
    sum += digest_of(keys.slots[index], findings[index].size, findings[index].word);
  return sum;
}

}  // namespace tidecast::writes
