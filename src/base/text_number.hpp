// Tells an int64 from eight bytes of text, which would otherwise be read as a number near 10^18.
#pragma once

#include <cstdint>
#include <string_view>

namespace tidecast {

// Whether its bytes are all digits and signs that amounts have in Windows-1252, which is not UTF-8: the euro,
// a curly apostrophe, a no-break space, the pound and the yen. Or each has a zero before it, as in big-endian
// UTF-16.
constexpr bool is_amount_in_code_page(std::int64_t number) {
  constexpr std::string_view kBytes = "0123456789 +-.,'\x80\x92\xa0\xa3\xa5";
  const int width = (number & 0x00ff00ff00ff00ff) == 0 ? 16 : 8;
  for (int shift = width - 8; shift < 64; shift += width)
    if (kBytes.find(static_cast<char>(number >> shift)) == std::string_view::npos) return false;
  return true;
}

// Whether the little-endian bytes of `number` are UTF-8 with no control character but tab, CR and LF, or such
// an amount. The last character may be cut short. No number from -7.9e17 to 6.4e17 is text, since its last
// byte is not.
constexpr bool is_text(std::int64_t number) {
  if (number >> 56 == number >> 63) [[likely]]
    return false;
  if (is_amount_in_code_page(number)) return true;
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

}  // namespace tidecast
