#include "layouts/record.hpp"

#include <simdjson.h>

#include <bitset>

#include "base/error.hpp"
#include "base/integer.hpp"
#include "base/numbers.hpp"
#include "base/types.hpp"

namespace tidecast::layouts {
namespace {

std::string_view start_of(std::string_view word) { return word.substr(0, Layout::kMostNameBytes); }

bool is_text(std::string_view bytes) {
  return bytes.find('\0') == std::string_view::npos && simdjson::validate_utf8(bytes);
}

std::string why_unfit(const Field& field, std::string_view range) {
  const Value value = *field.in_range(range);
  if (field.type == Type::integer && !is_integer(value.number))
    return fmt::format("its field {} is beyond 2^53 as an integer", field.name);
  if (field.type != Type::text) return {};
  const std::string_view padding = range.substr(value.bytes.size());
  const bool is_padded =
      field.takes_rest() ? padding.empty() : padding.find_first_not_of('\0') == std::string_view::npos;
  return is_padded && is_text(value.bytes) ? "" : fmt::format("its field {} is not UTF-8 text", field.name);
}

}  // namespace

const Field& field_of(const Layout& layout, std::string_view word) {
  const Field* const field = layout.find(word);
  if (!field) fail("the layout {:?} has no field {:?}", layout.pattern().text(), start_of(word));
  return *field;
}

std::int64_t to_integer(const Field& field, std::string_view word) {
  const std::optional<std::int64_t> number = parse_whole<std::int64_t>(word);
  if (!number || !is_integer(*number))
    fail("the field {} takes a whole number within 2^53, not {:?}", field.name, start_of(word));
  return *number;
}

void append_field(const Field& field, std::string_view word, std::string& to) {
  if (field.type == Type::integer) {
    to += to_text(bytes_of(to_integer(field, word)));
    return;
  }
  if (field.type == Type::text && !is_text(word))
    fail("the field {} takes UTF-8 text with no zero byte", field.name);
  const std::size_t size = field.takes_rest() ? word.size() : field.size;
  if (field.type == Type::text ? word.size() > size : word.size() != size) {
    fail("the field {} takes {} {} bytes, not {}", field.name,
         field.type == Type::text ? "at most" : "exactly", size, word.size());
  }
  if (field.offset + size > kMaxValueBytes) fail("a record may have {} bytes at most", kMaxValueBytes);
  to.append(word).append(size - word.size(), '\0');
}

void make_record(const Layout& layout, Words names_and_values, std::string& record) {
  require(names_and_values.size() % 2 == 0, "each name has its value");
  const std::span<const Field> fields = layout.fields();
  std::bitset<Layout::kMostFields> is_given;
  std::array<std::uint16_t, Layout::kMostFields> value_at;
  std::size_t count = layout.required;
  for (std::size_t at = 0; at < names_and_values.size(); at += 2) {
    const std::string_view name = names_and_values[at];
    const bool is_in_order = at / 2 < fields.size() && fields[at / 2].name == name;
    const std::size_t index = is_in_order ? at / 2 : &field_of(layout, name) - fields.data();
    if (is_given[index]) fail("the field {} is given twice", fields[index].name);
    is_given[index] = true;
    value_at[index] = at + 1;
    count = std::max(count, index + 1);
  }
  record.clear();
  for (std::size_t index = 0; index < count; ++index) {
    if (!is_given[index])
      fail("a record of the layout {:?} needs its field {}", layout.pattern().text(), fields[index].name);
    append_field(fields[index], names_and_values[value_at[index]], record);
  }
}

std::string why_unfit(const Layout& layout, std::string_view value) {
  std::size_t end = 0, count = 0;
  for (const Field& field : layout.fields()) {
    if (value.size() < field.least_end()) break;
    const std::string_view range = value.substr(field.offset, field.size);
    if (std::string why = why_unfit(field, range); !why.empty()) return why;
    end += range.size();
    ++count;
  }
  if (count >= layout.required && end == value.size()) return {};
  if (count == layout.fields().size()) return fmt::format("it has {} bytes, not {}", value.size(), end);
  return fmt::format("its {} bytes do not hold all of the field {}", value.size(),
                     layout.fields()[count].name);
}

}  // namespace tidecast::layouts
