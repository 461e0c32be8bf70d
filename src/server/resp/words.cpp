#include "resp/words.hpp"

#include <algorithm>

#include "base/short_numbers.hpp"

namespace tidecast::resp {
namespace {

[[gnu::cold, gnu::noinline]] std::int64_t to_any_number(std::string_view word, std::string_view what,
                                                        std::int64_t least, std::int64_t most) {
  const auto number = parse_whole<std::int64_t>(word);
  if (!number || *number < least || *number > most)
    fail("ERR {} must be a whole number from {} to {}, not {}", what, least, most, quote(word));
  return *number;
}

}  // namespace

std::int64_t to_number(std::string_view word, std::string_view what, std::int64_t least, std::int64_t most) {
  std::int64_t number = 0;
  return parse_short(word, number) && number >= least && number <= most
             ? number
             : to_any_number(word, what, least, most);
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
