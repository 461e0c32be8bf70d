#include "bulk/text.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <openssl/evp.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.hpp"
#include "base/integer.hpp"
#include "base/text.hpp"

namespace tidecast::bulk {

bool is_blank(std::string_view text) {
  while (!text.empty()) {
    if (!is_unseen(take_character(text))) return false;
  }
  return true;
}

std::optional<char32_t> unseen_edge(std::string_view text) {
  const std::size_t first = text.find_first_not_of(' ');
  if (first == std::string_view::npos) return std::nullopt;
  std::size_t last = text.find_last_not_of(' ');
  while (last > first && continues_character(text[last])) --last;
  for (std::string_view edge : {text.substr(first), text.substr(last)}) {
    if (const char32_t character = take_character(edge); is_unseen(character)) return character;
  }
  return std::nullopt;
}

bool starts_unseen(std::string_view text) { return !text.empty() && is_unseen(take_character(text)); }

void check_edges(std::string_view key) {
  if (const auto character = unseen_edge(key)) {
    fail(
        "the key {} starts or ends with U+{:04X}, an invisible character or a space such as a no-break "
        "space, "
        "so it only looks like another key: remove that, or give --spaces keep",
        excerpt(key), static_cast<std::uint32_t>(*character));
  }
}

bool is_printable(std::string_view bytes) {
  const auto is_control = [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; };
  return std::ranges::none_of(bytes, is_control) && simdjson::validate_utf8(bytes);
}

std::string quote(std::string_view bytes) {
  struct Escape {
    std::array<char, 4> text{};
    std::size_t size = 0;
  };
  // From a table, because a branch for each byte of a binary value is mispredicted.
  static const auto escapes = [] {
    std::array<Escape, 256> table;
    for (int byte = 0; byte < 256; ++byte) {
      const std::string text = byte == '"' || byte == '\\'  ? fmt::format("\\{:c}", byte)
                               : byte >= ' ' && byte <= '~' ? fmt::format("{:c}", byte)
                                                            : fmt::format("\\x{:02x}", byte);
      table[byte].size = text.copy(table[byte].text.data(), text.size());
    }
    return table;
  }();
  std::string quoted(4 * bytes.size() + 1, '"');
  char* end = quoted.data() + 1;
  for (const unsigned char byte : bytes) {
    std::memcpy(end, escapes[byte].text.data(), 4);
    end += escapes[byte].size;
  }
  quoted.resize(end - quoted.data());
  quoted += '"';
  return quoted;
}

std::string excerpt(std::string_view bytes) {
  constexpr std::size_t kMost = 40;
  return quote(bytes.substr(0, kMost)) + (bytes.size() > kMost ? "..." : "");
}

void append_number(std::string& to, std::int64_t number) {
  const fmt::format_int digits(number);
  to.append(digits.data(), digits.size());
}

void append_base64(std::string& to, std::string_view bytes) {
  const std::size_t start = to.size();
  to.resize(start + (bytes.size() + 2) / 3 * 4);
  // It also writes the string's own closing zero.
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(to.data() + start),
                  reinterpret_cast<const unsigned char*>(bytes.data()), static_cast<int>(bytes.size()));
}

std::string_view decode_base64(std::string_view text, std::string& room) {
  // OpenSSL's decoder would take padding in the middle for zeros.
  if (!absl::Base64Unescape({text.data(), text.size()}, &room)) fail("{} is not base64", excerpt(text));
  return room;
}

std::int64_t decode_int64(std::string_view text) {
  std::int64_t number = 0;
  if (!absl::SimpleAtoi({text.data(), text.size()}, &number))
    fail("{} is not an int64: write plain digits, with no separator, fraction or exponent", excerpt(text));
  if (!is_integer(number)) fail("{} is 2^53 or more from zero, which is too large for an INT", number);
  return number;
}

}  // namespace tidecast::bulk
