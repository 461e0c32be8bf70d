#include "torture/fields.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "base/random.hpp"

namespace tidecast::torture {
namespace {

using enum Field::Type;

// A cluster keeps these for all later runs, so a layout that changes needs a new name.
constexpr std::array<Field, 2> kAccountFields{{{"balance", integer, 0, 8}, {"memo", bytes, 8, 32}}};
constexpr std::array<Field, 1> kNumberFields{{{"value", integer, 0, 8}}};
constexpr std::array<Field, 15> kOrderFields{{
    {"quantity", integer, 0, 8},
    {"side", text, 8, 5},
    {"price", integer, 13, 8},
    {"tag", bytes, 21, 3},
    {"filled", integer, 24, 8},
    {"cap", integer, 32, 8},
    {"notes", bytes, 40, 300},
    {"stamp", integer, 340, 8},
    {"digest", bytes, 348, 64},
    {"fees", integer, 412, 8},
    {"route", bytes, 420, 13},
    {"rebate", integer, 433, 8},
    {"margin", integer, 441, 8},
    {"remark", text, 449, 40},
    {"expiry", integer, 489, 8},
}};

std::string text_from(Random& random, std::size_t most) {
  constexpr std::array<std::string_view, 8> kLetters{"a", "Z", "7", " ", "\"", "\n", "é", "€"};
  std::string letters;
  for (const std::size_t size = random.below(most + 1);;) {
    const std::string_view letter = kLetters.at(random.below(kLetters.size()));
    if (letters.size() + letter.size() > size) return letters;
    letters += letter;
  }
}

}  // namespace

constinit const Layout kAccountLayout{"account", kAccountFields, 2};
constinit const Layout kNumberLayout{"number", kNumberFields, 1};
constinit const Layout kOrderLayout{"order", kOrderFields, 9};

std::vector<std::string> Layout::declaration(std::size_t count) const {
  std::vector<std::string> words{"LAYOUT", fmt::format("{}:?:?:{}", kRoot, name)};
  for (const Field& field : fields.first(count)) {
    if (fields.size() > 1) words.emplace_back(field.name);
    words.emplace_back(field.type == integer ? "INT" : field.type == text ? "TEXT" : "BYTES");
    if (field.type != integer) words.push_back(std::to_string(field.size));
  }
  return words;
}

const Field& Layout::field_at(std::uint32_t offset) const {
  const auto field = std::ranges::find(fields, offset, &Field::offset);
  require(field != fields.end(), "a field begins there");
  return *field;
}

const Layout* layout_of(Key key) {
  if (key < kFirstLimit) return &kAccountLayout;
  if (key < kFirstBlob) return &kNumberLayout;
  return is_order(key) ? &kOrderLayout : nullptr;
}

std::vector<Field> fields_in(Key key, std::uint32_t set) {
  std::vector<Field> chosen;
  for (const Field& field : layout_of(key)->fields) {
    if ((set & 1) != 0) chosen.push_back(field);
    set >>= 1;
  }
  return chosen;
}

std::string field_from(const Field& field, std::int64_t seed) {
  Random random(static_cast<std::uint64_t>(seed) + field.offset);
  if (field.type == text) {
    std::string padded = text_from(random, field.size);
    padded.resize(field.size);
    return padded;
  }
  const auto drawn = static_cast<std::int64_t>(random.next());
  if (field.type == bytes) return value_from(drawn, field.size);
  if (is_in_range(seed)) return value_from(seed, field.size);
  return value_from(drawn % (random.chance(0.5) ? kLargestInteger : 1000), field.size);
}

}  // namespace tidecast::torture
