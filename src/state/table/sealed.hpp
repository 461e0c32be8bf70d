#pragma once

#include <immintrin.h>
#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

#include <atomic>
#include <bit>
#include <cstdint>

namespace tidecast::table {

// A word of the header, for a number under 2^63, whose top bit holds its parity. Readers act on the header
// before the writer can compare it with its own copy.
//
// With a bit flipped it loads with its top bit set. Zeros hold 0.
template <class T>
class Sealed {
 public:
  static constexpr bool is_intact(T loaded) { return static_cast<std::uint64_t>(loaded) >> 63 == 0; }

  [[gnu::always_inline]] T load(std::memory_order order = std::memory_order_seq_cst) const {
    return static_cast<T>(turn(word_.load(order)));
  }
  [[gnu::always_inline]] void store(T value, std::memory_order order = std::memory_order_seq_cst) {
    word_.store(turn(static_cast<std::uint64_t>(value)), order);
  }
  // Twice its number, with no look at its parity.
  [[gnu::always_inline]] std::uint64_t doubled() const { return word_.load(std::memory_order_relaxed) << 1; }
  operator T() const { return load(); }  // NOLINT(google-explicit-constructor): as std::atomic.

 private:
  // Its own inverse.
  [[gnu::always_inline]] static std::uint64_t turn(std::uint64_t bits) {
    return bits ^ static_cast<std::uint64_t>(std::popcount(bits << 1)) << 63;
  }

  std::atomic<std::uint64_t> word_{0};
};

// A number under 2^63 and its inverse. A reader acts on it alone, and parity misses half of all damage to
// several bits. Processors with AVX move 16 aligned bytes at once, so the two differ only by damage, and it
// then loads as all ones: a deadline that has passed, or a mark above every write.
template <class T>
class Twinned {
 public:
  static constexpr bool is_intact(T loaded) { return Sealed<T>::is_intact(loaded); }

  [[gnu::always_inline]] T load(std::memory_order order = std::memory_order_acquire) const {
    __m128i pair;
    asm volatile("vmovdqa %1, %0" : "=x"(pair) : "m"(pair_));
    std::atomic_signal_fence(order);
#ifdef __SANITIZE_THREAD__
    if (order != std::memory_order_relaxed) __tsan_acquire(const_cast<Twinned*>(this));
#endif
    return static_cast<T>(pair[0] == ~pair[1] ? pair[0] : -1);
  }
  [[gnu::always_inline]] void store(T value, std::memory_order order = std::memory_order_release) {
#ifdef __SANITIZE_THREAD__
    if (order != std::memory_order_relaxed) __tsan_release(this);
#endif
    std::atomic_signal_fence(order);
    const auto bits = static_cast<std::int64_t>(value);
    asm volatile("vmovdqa %1, %0" : "=m"(pair_) : "x"(_mm_set_epi64x(~bits, bits)));
  }
  operator T() const { return load(); }  // NOLINT(google-explicit-constructor): as std::atomic.

 private:
  __m128i pair_{0, -1};
};

// The number of a write.
using Mark = Twinned<std::uint64_t>;

}  // namespace tidecast::table
