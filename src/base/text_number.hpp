// Tells an int64 from eight bytes of text, which would otherwise be read as a number near 10^18.
#pragma once

#include <cstdint>
#include <string_view>

namespace tidecast {

// Whether its characters of `width` bits are all digits and signs that amounts have. Those beyond ASCII are
// the euro, a curly apostrophe, no-break spaces, the pound and the yen, in Windows-1252 and in UTF-16, which
// may begin with a byte order mark.
constexpr bool is_amount(std::uint64_t bytes, int width) {
  constexpr std::u16string_view kSigns = u"0123456789 +-.,'$\x80\x92\xa0\xa3\xa5\u20ac\u2019\u202f";
  for (int shift = 0; shift < 64; shift += width) {
    const auto sign = static_cast<char16_t>((bytes >> shift) % (1U << width));
    if (kSigns.find(sign) == std::u16string_view::npos && (shift != 0 || sign != u'\ufeff')) return false;
  }
  return true;
}

// Whether the little-endian bytes of `number` are UTF-8 with no control character but tab, CR and LF, or such
// an amount, in either byte order. The last character may be cut short.
constexpr bool has_bytes_of_text(std::int64_t number) {
  constexpr std::uint64_t kEven = 0x00ff00ff00ff00ff;
  const auto bytes = static_cast<std::uint64_t>(number);
  const std::uint64_t swapped = (bytes & kEven) << 8 | (bytes >> 8 & kEven);
  if (is_amount(bytes, 8) || is_amount(bytes, 16) || is_amount(swapped, 16)) return true;
  int continuations = 0;  // That the current character still needs.
  for (int shift = 0; shift < 64; shift += 8) {
    const auto byte = static_cast<std::uint8_t>(number >> shift);
    if (continuations > 0) {
      if (byte < 0x80 || byte > 0xbf) return false;
      --continuations;
    } else if (byte >= 0xc2 && byte <= 0xf4) {
      continuations = byte < 0xe0 ? 1 : byte < 0xf0 ? 2 : 3;
    } else if ((byte < ' ' || byte > '~') && byte != '\t' && byte != '\n' && byte != '\r') {
      return false;
    }
  }
  return true;
}

// The same, but quick for a number within ±2^53, which is never text.
constexpr bool is_text(std::int64_t number) {
  if (number >> 53 == number >> 63) [[likely]]
    return false;
  return has_bytes_of_text(number);
}

}  // namespace tidecast
