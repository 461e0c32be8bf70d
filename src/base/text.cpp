#include "base/text.hpp"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>

#include "base/error.hpp"

namespace tidecast {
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

}  // namespace

bool is_unseen(char32_t character) {
  const auto* range =
      std::ranges::find_if(kUnseen, [&](const auto& each) { return character <= each.second; });
  return range != std::end(kUnseen) && range->first <= character;
}

char32_t take_character(std::string_view& text) {
  const auto lead = static_cast<unsigned char>(text.front());
  text.remove_prefix(1);
  const std::size_t size = std::countl_one(lead);
  if (size < 2 || size > 4) return lead;
  const std::string_view rest = text.substr(0, size - 1);
  if (rest.size() < size - 1 || !std::ranges::all_of(rest, continues_character)) return lead;
  text.remove_prefix(rest.size());
  char32_t character = lead & (0x7f >> size);
  for (const char byte : rest) character = character << 6 | (byte & 0x3f);
  return character;
}

void require_visible(std::string_view line) {
  if (line.find('\0') != std::string_view::npos)
    fail("the line has a zero byte, as UTF-16 does: save the file as UTF-8");
  while (!line.empty()) {
    const char32_t character = take_character(line);
    if (character == ' ' || character == '\t' || character == '\r' || !is_unseen(character)) continue;
    fail(
        "the line has U+{:04X}, which is invisible or only looks like a space: remove it, or type a plain "
        "space",
        static_cast<std::uint32_t>(character));
  }
}

}  // namespace tidecast
