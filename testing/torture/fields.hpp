// The layouts that all runs share. The checker packs their fields itself.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "torture/keys.hpp"

namespace tidecast::torture {

struct Field {
  enum class Type : std::uint8_t { integer, text, bytes };

  std::string_view name;
  Type type;
  std::uint32_t offset;
  std::uint32_t size;

  std::uint32_t end() const { return offset + size; }
};

struct Layout {
  // The command that declares its first `count` fields.
  std::vector<std::string> declaration(std::size_t count) const;
  const Field& field_at(std::uint32_t offset) const;

  std::string_view name;  // The last part of its keys.
  std::span<const Field> fields;
  std::uint32_t required;  // The other fields are added while a run goes on.
};

extern const Layout kAccountLayout, kNumberLayout, kOrderLayout;

// Null if the key holds raw bytes.
const Layout* layout_of(Key key);

// A set of a layout's fields has one bit for each.
constexpr std::uint32_t first_fields(std::uint32_t count) { return (1U << count) - 1; }
std::vector<Field> fields_in(Key key, std::uint32_t set);

constexpr std::int64_t kLargestInteger = (std::int64_t{1} << 53) - 1;
constexpr bool is_in_range(std::int64_t number) {
  return -kLargestInteger <= number && number <= kLargestInteger;
}

// The field's stored bytes. An integer is the seed itself if that is in range, and is otherwise drawn from
// it.
std::string field_from(const Field& field, std::int64_t seed);

}  // namespace tidecast::torture
