#include "layouts/record.hpp"

#include <simdjson.h>

#include <bitset>

#include "base/error.hpp"
#include "base/numbers.hpp"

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

const Field& field_of_any(const Layout& layout, std::string_view word) {
  const Field* const field = layout.find(word);
  if (!field) fail("the layout {:?} has no field {:?}", layout.pattern().text(), start_of(word));
  return *field;
}

std::size_t store_any(const Field& field, binary::Word value, std::byte* to) {
  binary::Word::Digits digits;
  const std::string_view word = value.text(digits);
  if (field.type == Type::integer) {
    const std::optional<std::int64_t> number = parse_whole<std::int64_t>(word);
    if (!number || !is_integer(*number))
      fail("the field {} takes a whole number less than 2^53 from zero, not {:?}", field.name,
           start_of(word));
    std::memcpy(to, &*number, sizeof *number);
    return field.size;
  }
  if (field.type == Type::text && !is_text(word))
    fail("the field {} takes UTF-8 text with no zero byte", field.name);
  const std::size_t size = field.takes_rest() ? word.size() : field.size;
  if (field.type == Type::text ? word.size() > size : word.size() != size) {
    fail("the field {} takes {} {} bytes, not {}", field.name,
         field.type == Type::text ? "at most" : "exactly", size, word.size());
  }
  if (field.offset + size > kMaxValueBytes) fail("a record may have {} bytes at most", kMaxValueBytes);
  std::copy_n(to_bytes(word).data(), word.size(), to);
  std::memset(to + word.size(), 0, size - word.size());
  return size;
}

std::size_t make_record(const Layout& layout, std::span<const Given> values, std::byte* room) {
  const std::span<const Field> fields = layout.fields();
  std::bitset<Layout::kMostFields> is_given;
  std::size_t count = layout.required;
  std::size_t end = 0;
  for (const auto& [name, value] : values) {
    const Field& field = field_of(layout, name);
    const std::size_t index = &field - fields.data();
    if (is_given[index]) fail("the field {} is given twice", field.name);
    is_given[index] = true;
    count = std::max(count, index + 1);
    end = std::max(end, field.offset + store(field, value, room + field.offset));
  }
  for (std::size_t index = 0; count != values.size(); ++index) {
    if (!is_given[index])
      fail("a record of the layout {:?} needs its field {}", layout.pattern().text(), fields[index].name);
  }
  return end;
}

bool misreads_an_integer(const Layout& layout, std::uint32_t offset, std::string_view bytes) {
  for (std::size_t at = 0; at < bytes.size();) {
    const Field* const field = layout.field_over(offset + at);
    if (!field) break;
    if (field->type == Type::integer) {
      const std::optional<Value> given = field->in_range(bytes.substr(at, field->size));
      if (field->offset != offset + at || !given || !is_integer(given->number)) return true;
    }
    at = std::size_t{field->offset} + field->size - offset;
  }
  return false;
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
