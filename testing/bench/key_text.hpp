// The names of the benchmark's keys.
#pragma once

#include <immintrin.h>

#include <array>
#include <string_view>

#include "base/random.hpp"
#include "bench/record_layout.hpp"
#include "bench/trading_day.hpp"

namespace tidecast::bench {

// Bits that follow from a key and one of its writes. With index 0, from the key alone.
inline std::uint64_t noise(KeyNumber key, std::uint64_t index) { return Random((index << 31) + key).next(); }

inline const RecordLayout& simple_layout(KeyNumber key) { return kSimpleLayouts[noise(key, 0) % 4]; }
inline const RecordLayout& trading_layout(KeyNumber key) {
  return kTradingLayouts[TradingDay::is_very_hot(key) ? 3 : (noise(key, 0) & 0xff) * 3 / 256];
}

class KeyText {
 public:
  KeyText() = default;
  // Its layout's prefix, and eight hexadecimal digits.
  explicit KeyText(KeyNumber key) : size_(16) {
    std::memcpy(text_.data(), simple_layout(key).prefix.data(), 8);
    put_digits(8, key);
  }
  // The prefix, the digits, and a tail that makes 12 to 42 bytes in all, and about 19 on average.
  static KeyText varied(KeyNumber key) {
    KeyText name;
    std::memcpy(name.text_.data(), "tc0:00000000:position:XNAS:US0378331005:USD:T+1", name.text_.size());
    std::memcpy(name.text_.data(), trading_layout(key).prefix.data(), 4);
    name.put_digits(4, key);
    const std::uint64_t bits = noise(key, 0);
    name.size_ = 12 + (bits >> 8 & 31) * (bits >> 13 & 31) / 32;
    return name;
  }

  std::string_view view() const { return {text_.data(), size_}; }

 private:
  void put_digits(std::size_t at, KeyNumber key) {
    constexpr std::uint64_t kEachByte = 0x0101010101010101;
    const std::uint64_t digits = __builtin_bswap64(_pdep_u64(key, 0x0f * kEachByte));
    const std::uint64_t letters = ((digits + 6 * kEachByte) >> 4) & kEachByte;
    const std::uint64_t text = digits + '0' * kEachByte + letters * ('a' - '0' - 10);
    std::memcpy(text_.data() + at, &text, sizeof text);
  }

  std::array<char, 48> text_;
  std::size_t size_ = 0;
};

}  // namespace tidecast::bench
