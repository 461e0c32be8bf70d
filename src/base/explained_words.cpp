#include "base/explained_words.hpp"

#include <charconv>

#include "base/error.hpp"

namespace tidecast::explained {

void append(std::string& words, std::string_view name, std::string_view value) {
  words.append(" ").append(name) += '=';
  for (const char byte : value) {
    if (byte > ' ' && byte <= '~' && byte != '%') {
      words += byte;
    } else {
      words += fmt::format("%{:02X}", static_cast<unsigned char>(byte));
    }
  }
}

std::optional<std::string> find(std::string_view words, std::string_view name) {
  while (!(words.starts_with(name) && words.substr(name.size()).starts_with('='))) {
    const std::size_t space = words.find(' ');
    if (space == std::string_view::npos) return std::nullopt;
    words.remove_prefix(space + 1);
  }
  words = words.substr(0, words.find(' ')).substr(name.size() + 1);
  std::string value;
  while (!words.empty()) {
    auto byte = static_cast<unsigned char>(words[0]);
    const bool is_escaped = byte == '%';
    if (is_escaped &&
        (words.size() < 3 || std::from_chars(&words[1], words.data() + 3, byte, 16).ptr != words.data() + 3))
      fail("a node's explanation of a guard is malformed");
    value += static_cast<char>(byte);
    words.remove_prefix(is_escaped ? 3 : 1);
  }
  return value;
}

}  // namespace tidecast::explained
