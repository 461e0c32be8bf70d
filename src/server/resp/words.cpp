#include "resp/words.hpp"

#include <algorithm>

#include "base/bytes.hpp"

namespace tidecast::resp {
namespace {

constexpr std::uint64_t kEachByte = 0x0101010101010101;
constexpr std::uint64_t kZeros = '0' * kEachByte;

// The number that eight characters spell. `misfits` gains a bit if one is not a digit.
std::uint64_t eight_digits(std::uint64_t text, std::uint64_t& misfits) {
  std::uint64_t digits = text ^ kZeros;
  misfits |= (digits | (digits + 6 * kEachByte)) & 0xf0 * kEachByte;
  digits = (digits * 10 + (digits >> 8)) & 0x00ff00ff00ff00ff;
  digits = (digits * 100 + (digits >> 16)) & 0x0000ffff0000ffff;
  return (digits * 10000 + (digits >> 32)) & 0xffffffff;
}

// 1 to 8 characters, behind as many zeros as make them eight.
std::uint64_t padded(const std::byte* text, std::size_t size) {
  const auto byte = [&](std::size_t at) { return std::to_integer<std::uint64_t>(text[at]) << 8 * at; };
  const std::uint64_t characters =
      size < 4
          ? byte(0) | byte(size / 2) | byte(size - 1)
          : load<std::uint32_t>(text) | std::uint64_t{load<std::uint32_t>(text + size - 4)} << 8 * (size - 4);
  return ((characters ^ kZeros) << 8 * (8 - size)) ^ kZeros;
}

[[gnu::cold, gnu::noinline]] std::int64_t to_any_number(std::string_view word, std::string_view what,
                                                        std::int64_t least, std::int64_t most) {
  const auto number = parse_whole<std::int64_t>(word);
  if (!number || *number < least || *number > most)
    fail("ERR {} must be a whole number from {} to {}, not {}", what, least, most, quote(word));
  return *number;
}

}  // namespace

// Up to 16 digits are read eight at a time: std::from_chars took a sixth of the time to parse a trade.
std::int64_t to_number(std::string_view word, std::string_view what, std::int64_t least, std::int64_t most) {
  const bool is_negative = word.starts_with('-');
  const Bytes digits = to_bytes(word).subspan(is_negative);
  if (digits.empty() || digits.size() > 16) return to_any_number(word, what, least, most);
  std::uint64_t misfits = 0;
  const std::size_t head = digits.size() > 8 ? digits.size() - 8 : digits.size();
  std::uint64_t size = eight_digits(padded(digits.data(), head), misfits);
  if (digits.size() > 8)
    size = size * 100'000'000 + eight_digits(load<std::uint64_t>(&digits[head]), misfits);
  const auto number = static_cast<std::int64_t>((size ^ -std::uint64_t{is_negative}) + is_negative);
  return misfits == 0 && number >= least && number <= most ? number : to_any_number(word, what, least, most);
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
