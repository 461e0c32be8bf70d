#include "bulk/text.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <openssl/evp.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/text_number.hpp"

namespace tidecast::bulk {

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

std::string_view decode_int64(std::string_view text, std::string& room) {
  std::int64_t number = 0;
  if (!absl::SimpleAtoi({text.data(), text.size()}, &number))
    fail("{} is not an int64: write plain digits, with no separator, fraction or exponent", excerpt(text));
  if (is_text(number)) fail("the eight bytes of {} read as text, which guards and ADD refuse", number);
  return room = to_text(bytes_of(number));
}

}  // namespace tidecast::bulk
