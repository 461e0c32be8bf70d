#pragma once

#include <algorithm>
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

// The way in which a wrong number can only make a reader refuse.
enum class Safer { lower, higher };

// A Sealed word and its inverse, for a number that a reader believes by itself. Parity misses half of all
// damage to several bits. Where the two differ, as they also do during a store, it loads the safer.
template <class T, Safer kSafer>
class Twinned {
 public:
  [[gnu::always_inline]] T load(std::memory_order order = std::memory_order_seq_cst) const {
    const std::uint64_t first = first_.load(order), second = ~inverse_.load(order);
    if (!Mark::is_intact(first)) [[unlikely]]
      return static_cast<T>(first);
    return static_cast<T>(kSafer == Safer::lower ? std::min(first, second) : std::max(first, second));
  }
  [[gnu::always_inline]] void store(T value, std::memory_order order = std::memory_order_seq_cst) {
    inverse_.store(~static_cast<std::uint64_t>(value), order);
    first_.store(static_cast<std::uint64_t>(value), order);
  }
  // Whether both words have that number.
  bool holds(T value) const { return first_ == static_cast<std::uint64_t>(value) && ~inverse_ == first_; }
  operator T() const { return load(); }  // NOLINT(google-explicit-constructor): as std::atomic.

 private:
  Mark first_;
  std::atomic<std::uint64_t> inverse_{UINT64_MAX};
};

}  // namespace tidecast::table
