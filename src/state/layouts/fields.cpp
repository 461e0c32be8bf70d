#include "tidecast/fields.hpp"

#include <fmt/format.h>

#include <array>
#include <stdexcept>

#include "layouts/field_reader.hpp"

namespace tidecast {
namespace {

// The sequencer logs whole integers and text, so only bytes come in parts.
FieldValue in_patch(const layouts::Field& field, std::uint32_t offset, std::string_view bytes) {
  const std::size_t from = std::max(offset, field.offset);
  const std::size_t end = std::min(offset + bytes.size(), std::size_t{field.offset} + field.size);
  if (from >= end) return {.name = field.name};
  const std::string_view range = bytes.substr(from - offset, end - from);
  const bool is_whole = field.takes_rest() ? field.type == layouts::Type::text && from == field.offset
                                           : range.size() == field.size;
  if (is_whole) return layouts::to_field_value(field, field.in_range(range));
  return {FieldValue::Type::part, field.name, static_cast<std::int64_t>(from - field.offset), range};
}

}  // namespace

void FieldValue::reject(Type wanted) const {
  constexpr std::array kWords{"missing", "an integer", "text", "bytes", "patched in part"};
  throw std::invalid_argument(fmt::format("the field {} is {}, and not {}", name,
                                          kWords.at(static_cast<int>(type)),
                                          kWords.at(static_cast<int>(wanted))));
}

Record Record::of_patch(const layouts::Layout* layout, std::uint32_t offset, std::string_view bytes) {
  Record record(layout, bytes);
  record.patched_at_ = offset;
  return record;
}

std::size_t Record::size() const { return layout_ ? layout_->fields().size() : 0; }

FieldValue Record::at(std::size_t place) const {
  if (place >= size()) throw std::out_of_range(fmt::format("the record has {} fields", size()));
  const layouts::Field& field = layout_->fields()[place];
  if (!bytes_) return {.name = field.name};
  return patched_at_ ? in_patch(field, *patched_at_, *bytes_)
                     : layouts::to_field_value(field, field.in_record(*bytes_));
}

FieldValue Record::operator[](std::string_view name) const {
  if (!layout_) throw std::invalid_argument(fmt::format("the key has no layout, and so no field {:?}", name));
  const layouts::Field* const field = layout_->find(name);
  if (!field) {
    throw std::invalid_argument(
        fmt::format("the layout {:?} has no field {:?}", layout_->pattern().text(), name));
  }
  return at(field - layout_->fields().data());
}

}  // namespace tidecast
