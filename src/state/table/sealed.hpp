#pragma once

#include <atomic>
#include <bit>
#include <cstdint>

namespace tidecast::table {

// A word of the header, for a number under 2^63, whose top bit holds its parity. Readers act on the header
// before the writer can compare it with its own copy.
//
// With a bit flipped it loads with its top bit set. So a deadline has passed, and a mark is above every
// write, and most tests of one refuse with no more care. Zeros hold 0.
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

// The number of a write.
using Mark = Sealed<std::uint64_t>;

}  // namespace tidecast::table
