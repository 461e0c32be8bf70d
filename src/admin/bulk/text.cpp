#include "bulk/text.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <openssl/evp.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/text_number.hpp"

namespace tidecast::bulk {
namespace {

// White_Space, Default_Ignorable_Code_Point, Cc and Cf in Unicode 15, and the blank Braille cell. ICU would
// add 30 MB to what every node locks in memory.
constexpr std::pair<char32_t, char32_t> kUnseen[] = {
    {0x0, 0x20},        {0x7f, 0xa0},       {0xad, 0xad},       {0x34f, 0x34f},     {0x600, 0x605},
    {0x61c, 0x61c},     {0x6dd, 0x6dd},     {0x70f, 0x70f},     {0x890, 0x891},     {0x8e2, 0x8e2},
    {0x115f, 0x1160},   {0x1680, 0x1680},   {0x17b4, 0x17b5},   {0x180b, 0x180f},   {0x2000, 0x200f},
    {0x2028, 0x202f},   {0x205f, 0x206f},   {0x2800, 0x2800},   {0x3000, 0x3000},   {0x3164, 0x3164},
    {0xfe00, 0xfe0f},   {0xfeff, 0xfeff},   {0xffa0, 0xffa0},   {0xfff0, 0xfffb},   {0x110bd, 0x110bd},
    {0x110cd, 0x110cd}, {0x13430, 0x1343f}, {0x1bca0, 0x1bca3}, {0x1d173, 0x1d17a}, {0xe0000, 0xe0fff}};

bool is_unseen(char32_t character) {
  const auto* range =
      std::ranges::find_if(kUnseen, [&](const auto& each) { return character <= each.second; });
  return range != std::end(kUnseen) && range->first <= character;
}

bool continues_character(char byte) { return (byte & 0xc0) == 0x80; }

char32_t take_character(std::string_view& text) {
  const auto lead = static_cast<unsigned char>(text.front());
  char32_t character = lead & (0x7f >> std::countl_one(lead));
  for (text.remove_prefix(1); !text.empty() && continues_character(text.front()); text.remove_prefix(1))
    character = character << 6 | (text.front() & 0x3f);
  return character;
}

}  // namespace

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
