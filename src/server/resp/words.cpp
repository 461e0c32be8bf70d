#include "resp/words.hpp"

#include <algorithm>

namespace tidecast::resp {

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
