#include "layouts/layout.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

#include "base/error.hpp"
#include "base/numbers.hpp"
#include "base/types.hpp"

namespace tidecast::layouts {
namespace {

constexpr std::array<std::string_view, 3> kTypeNames{"INT", "TEXT", "BYTES"};

std::optional<Type> to_type(std::string_view word) {
  const auto* const found = std::ranges::find_if(kTypeNames, [&](std::string_view name) {
    return std::ranges::equal(word, name,
                              [](char letter, char capital) { return (letter & ~0x20) == capital; });
  });
  return found == kTypeNames.end() ? std::nullopt : std::optional(Type(found - kTypeNames.begin()));
}

constexpr bool is_digit(char letter) { return letter >= '0' && letter <= '9'; }
bool starts_with_digit(std::string_view word) { return !word.empty() && is_digit(word[0]); }

bool is_name(std::string_view word) {
  const auto is_letter = [](char letter) {
    return is_digit(letter) || letter == '_' || ((letter | 0x20) >= 'a' && (letter | 0x20) <= 'z');
  };
  return !word.empty() && word.size() <= Layout::kMostNameBytes && !is_digit(word[0]) &&
         std::ranges::all_of(word, is_letter);
}

std::string_view start_of(std::string_view word) { return word.substr(0, Layout::kMostNameBytes); }

std::string_view pattern_in(Words words) {
  if (words.size() < 2) fail("a layout needs a pattern and fields, as in: account:? limit INT state TEXT 8");
  return words[0];
}

}  // namespace

[[gnu::flatten]] FieldId id_of_other_name(std::string_view name) {
  return FieldId{XXH3_64bits(name.data(), name.size()) | 1};
}

Layout::Layout(Words words) : pattern_(pattern_in(words)) {
  words = words.subspan(1);
  is_one_number_ = words.size() == 1 && to_type(words[0]) == Type::integer;
  if (is_one_number_) {
    fields_.push_back({std::string(kOnlyName), Type::integer, 0, sizeof(std::int64_t)});
  } else {
    while (!words.empty()) add_field(words);
  }
  required = fields_.size();
  make_index();
}

void Layout::make_index() {
  const std::size_t ids = 2 * fields_.size(), homes = std::bit_ceil(4 * ids);
  shift_ = 64 - std::countr_zero(homes);
  index_.resize(homes + ids);
  for (std::size_t place = 0; place < fields_.size(); ++place) {
    const Field& field = fields_[place];
    for (const FieldId id : {id_of_name(field.name), id_of_offset(field.offset)}) {
      if (find(id)) fail("the layout has two fields called {}", field.name);
      std::size_t at = static_cast<std::uint64_t>(id) >> shift_;
      while (index_[at].id != FieldId{}) ++at;
      index_[at] = {id, place};
    }
  }
}

void Layout::add_field(Words& words) {
  const std::string_view name = words[0];
  if (!is_name(name) || to_type(name)) {
    fail(
        "{:?} cannot name a field: use up to {} letters, digits and underscores, no digit first, and no type",
        start_of(name), kMostNameBytes);
  }
  if (fields_.size() == kMostFields) fail("a layout may have {} fields at most", kMostFields);
  if (!fields_.empty() && fields_.back().takes_rest())
    fail("the field {} needs a size, since it is not the last", fields_.back().name);
  const std::optional<Type> type = words.size() > 1 ? to_type(words[1]) : std::nullopt;
  if (!type) fail("the field {} needs a type: INT, TEXT size or BYTES size", name);
  words = words.subspan(2);

  Field field{std::string(name), *type, fields_.empty() ? 0 : fields_.back().least_end(), Field::kRest};
  const bool has_size = !words.empty() && starts_with_digit(words[0]);
  if (type == Type::integer) {
    if (has_size) fail("the field {} is an INT, which takes no size", name);
    field.size = sizeof(std::int64_t);
  } else if (has_size) {
    field.size = parse_whole<std::uint32_t>(words[0]).value_or(0);
    if (field.size == 0 || field.size > kMaxValueBytes)
      fail("the size of the field {} must be from 1 to {}", name, kMaxValueBytes);
    words = words.subspan(1);
  }
  if (field.least_end() > kMaxValueBytes) fail("a layout may have {} bytes at most", kMaxValueBytes);
  fields_.push_back(std::move(field));
}

std::vector<std::string> Layout::words(std::size_t count) const {
  std::vector<std::string> words{pattern_.text()};
  for (const Field& field : fields().first(std::min(count, fields_.size()))) {
    if (!is_one_number_) words.push_back(field.name);
    words.emplace_back(kTypeNames[static_cast<std::size_t>(field.type)]);
    if (field.type != Type::integer && !field.takes_rest()) words.push_back(std::to_string(field.size));
  }
  return words;
}

const Field* Layout::find(std::string_view word) const {
  if (!starts_with_digit(word)) return find(id_of_name(word));
  const std::optional<std::uint32_t> offset = parse_whole<std::uint32_t>(word);
  return offset ? find(id_of_offset(*offset)) : nullptr;
}

const Field* Layout::field_over(std::uint32_t offset) const {
  const Field& field = *std::prev(std::ranges::upper_bound(fields_, offset, {}, &Field::offset));
  return offset - field.offset < field.size ? &field : nullptr;
}

bool Layout::is_start_of(const Layout& later) const {
  return pattern_.text() == later.pattern_.text() && is_one_number_ == later.is_one_number_ &&
         std::ranges::mismatch(fields_, later.fields_).in1 == fields_.end();
}

}  // namespace tidecast::layouts
