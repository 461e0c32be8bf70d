// Access to memory that one writer changes while others read it without a lock.
//
// A reader may see any mix of old and new bytes, and checks versions afterwards to learn whether it did.
// These are the only reads that race by design, so ThreadSanitizer is told to skip them.
#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/bytes.hpp"

namespace tidecast::table {

#ifdef __SANITIZE_THREAD__
constexpr bool kThreadSanitizer = true;
#else
constexpr bool kThreadSanitizer = false;
#endif

template <std::memory_order kOrder>
void fence() {
  // GCC rejects thread fences under ThreadSanitizer.
  if constexpr (kThreadSanitizer) {
    std::atomic_signal_fence(kOrder);
  } else {
    std::atomic_thread_fence(kOrder);
  }
}

using Word [[gnu::may_alias]] = std::uint64_t;

[[gnu::no_sanitize_thread]] inline std::uint64_t peek(const std::byte* word) {
  return __atomic_load_n(reinterpret_cast<const Word*>(word), __ATOMIC_ACQUIRE);
}

inline void poke(std::byte* word, std::uint64_t value) {
  __atomic_store_n(reinterpret_cast<Word*>(word), value, __ATOMIC_RELEASE);
}

// `from` and `size` are multiples of a word.
inline void racy_copy(std::byte* to, const std::byte* from, std::size_t size) {
  if constexpr (kThreadSanitizer) {
    for (std::size_t at = 0; at < size; at += sizeof(Word)) store_at(to + at, peek(from + at));
  } else {
    std::memcpy(to, from, size);
  }
}

// `shared` is aligned, and padded with zeros, to a word.
inline bool racy_equal(const std::byte* shared, std::string_view text) {
  const std::byte* own = to_bytes(text).data();
  std::size_t at = 0;
  for (; at + sizeof(Word) <= text.size(); at += sizeof(Word))
    if (peek(shared + at) != load<std::uint64_t>(own + at)) return false;
  if (at == text.size()) return true;

  std::uint64_t tail = 0;
  if (at != 0) {
    tail = load<std::uint64_t>(own + text.size() - sizeof(Word)) >> (8 * (at + sizeof(Word) - text.size()));
  } else {
    for (std::size_t i = 0; i < text.size(); ++i) tail |= std::to_integer<std::uint64_t>(own[i]) << (8 * i);
  }
  return peek(shared + at) == tail;
}

}  // namespace tidecast::table
