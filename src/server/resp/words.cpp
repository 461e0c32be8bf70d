#include "resp/words.hpp"

#include <immintrin.h>

#include <algorithm>

#include "base/bytes.hpp"

namespace tidecast::resp {
namespace {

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
std::int64_t read_digits(const std::byte* text, std::size_t size) {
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

[[gnu::cold, gnu::noinline]] std::int64_t to_any_number(std::string_view word, std::string_view what,
                                                        std::int64_t least, std::int64_t most) {
  const auto number = parse_whole<std::int64_t>(word);
  if (!number || *number < least || *number > most)
    fail("ERR {} must be a whole number from {} to {}, not {}", what, least, most, quote(word));
  return *number;
}

}  // namespace

// Up to 16 digits are read at once: std::from_chars took a sixth of the time to parse a trade.
std::int64_t to_number(std::string_view word, std::string_view what, std::int64_t least, std::int64_t most) {
  const bool is_negative = word.starts_with('-');
  const Bytes digits = to_bytes(word).subspan(is_negative);
  if (digits.empty() || digits.size() > 16) return to_any_number(word, what, least, most);
  const std::int64_t size = read_digits(digits.data(), digits.size());
  const std::int64_t number = size * (1 - 2 * is_negative);
  return size >= 0 && number >= least && number <= most ? number : to_any_number(word, what, least, most);
}

std::string quote(std::string_view word) {
  constexpr std::size_t kShown = 48;
  std::string text = "'";
  for (const unsigned char byte : word.substr(0, kShown)) {
    if (byte >= ' ' && byte <= '~' && byte != '\'' && byte != '\\') {
      text += static_cast<char>(byte);
    } else {
      text += fmt::format("\\x{:02x}", byte);
    }
  }
  return text + (word.size() > kShown ? "...'" : "'");
}

std::string with_code(std::string_view text) {
  const std::string_view first = text.substr(0, text.find(' '));
  const auto is_capital = [](char letter) { return letter >= 'A' && letter <= 'Z'; };
  return fmt::format("{}{}", first.size() > 1 && std::ranges::all_of(first, is_capital) ? "" : "ERR ", text);
}

}  // namespace tidecast::resp
