// Reads up to 16 digits at once: std::from_chars took a sixth of the time to parse a trade.
#pragma once

#include <immintrin.h>

#include "base/bytes.hpp"

namespace tidecast {
namespace short_numbers {

constexpr std::uint64_t kZeros = '0' * std::uint64_t{0x0101010101010101};

// The number that sixteen digits make, given as their characters ^ kZeros. Negative if one is no digit.
inline std::int64_t sixteen_digits(std::uint64_t high, std::uint64_t low) {
  const __m128i digits = _mm_set_epi64x(static_cast<std::int64_t>(low), static_cast<std::int64_t>(high));
  if (_mm_movemask_epi8(_mm_adds_epu8(digits, _mm_set1_epi8(127 - 9))) != 0) return -1;
  const __m128i twos = _mm_maddubs_epi16(digits, _mm_set1_epi16(1 << 8 | 10));
  const __m128i fours = _mm_madd_epi16(twos, _mm_set1_epi32(1 << 16 | 100));
  const __m128i eights = _mm_madd_epi16(_mm_packus_epi32(fours, fours), _mm_set1_epi32(1 << 16 | 10'000));
  return _mm_cvtsi128_si32(eights) * std::int64_t{100'000'000} + _mm_extract_epi32(eights, 1);
}

// The same for 1 to 16 characters.
inline std::int64_t read_digits(const std::byte* text, std::size_t size) {
  if (size > 8) {
    return sixteen_digits((load<std::uint64_t>(text) ^ kZeros) << 8 * (16 - size),
                          load<std::uint64_t>(text + size - 8) ^ kZeros);
  }
  const auto byte = [&](std::size_t at) { return std::to_integer<std::uint64_t>(text[at]) << 8 * at; };
  const std::uint64_t characters =
      size < 4
          ? byte(0) | byte(size / 2) | byte(size - 1)
          : load<std::uint32_t>(text) | std::uint64_t{load<std::uint32_t>(text + size - 4)} << 8 * (size - 4);
  return sixteen_digits(0, (characters ^ kZeros) << 8 * (8 - size));
}

}  // namespace short_numbers

// False if `word` is no whole number, or has over 16 digits. It agrees with parse_whole() on the others.
[[gnu::always_inline]] inline bool parse_short(std::string_view word, std::int64_t& number) {
  const bool is_negative = word.starts_with('-');
  const Bytes digits = to_bytes(word).subspan(is_negative);
  if (digits.empty() || digits.size() > 16) return false;
  const std::int64_t size = short_numbers::read_digits(digits.data(), digits.size());
  number = size * (1 - 2 * is_negative);
  return size >= 0;
}

}  // namespace tidecast
