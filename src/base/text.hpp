#pragma once

#include <string_view>

namespace tidecast {

// Some editors put one before the first line of a UTF-8 file.
constexpr std::string_view without_byte_order_mark(std::string_view text) {
  constexpr std::string_view kMark = "\xef\xbb\xbf";
  return text.starts_with(kMark) ? text.substr(kMark.size()) : text;
}

constexpr bool continues_character(char byte) { return (byte & 0xc0) == 0x80; }
// Removes the first character of UTF-8 text that is not empty. A stray byte stands for itself, as in Latin-1.
char32_t take_character(std::string_view& text);
// Unicode's spaces, controls, format characters and others that it says to draw as nothing.
bool is_unseen(char32_t character);

// For a typed line of words. Throws if it has an unseen character other than a space, a tab or a carriage
// return, since its words are then not those that its author sees. The message shows none of them.
void require_visible(std::string_view line);

}  // namespace tidecast
