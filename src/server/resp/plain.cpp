#include "resp/plain.hpp"

#include <simdjson.h>

#include "base/integer.hpp"
#include "resp/words.hpp"

namespace tidecast::resp::plain {
namespace {

// Before version 6, node-redis adds each digit's ASCII code to a double, and takes 48 off afterwards.
constexpr std::int64_t kMostExact = kMaxInteger - '0';

// Every integer that a field can hold has a byte 0 or 255, so none is text.
void check_text(std::string_view key, std::string_view bytes) {
  if (bytes.find('\0') != std::string_view::npos || !simdjson::validate_utf8(bytes))
    refuse_bytes(fmt::format("{} has no layout, and holds something other than text", quote(key)));
}

void check_bytes(std::string_view key, std::string_view name, std::string_view bytes) {
  if (!simdjson::validate_utf8(bytes))
    refuse_bytes(fmt::format("the field {} of {} is not UTF-8", name, quote(key)));
}

void check_record(std::string_view key, const Record& record) {
  for (std::size_t place = 0; place < record.size(); ++place) {
    const FieldValue field = record.at(place);
    check_bytes(key, field.name, field.data);
  }
}

std::size_t overhead_of(const layouts::Layout* layout) {
  std::size_t size = 0;
  for (const layouts::Field& field : layout ? layout->fields() : std::span<const layouts::Field>())
    size += field.name.size() + 4 * Encoder::kMostFraming;
  return size;
}

void encode_field(const FieldValue& field, Encoder& out) {
  out.bulk(field.name);
  switch (field.type) {
    case FieldValue::Type::missing: return out.nil();
    case FieldValue::Type::integer: return encode_integer(field.number, out);
    case FieldValue::Type::part:
      out.array(2);
      out.integer(field.number);
      [[fallthrough]];
    case FieldValue::Type::text:
    case FieldValue::Type::bytes: return out.bulk(field.data);
  }
}

bool is_whole(const Range& range) { return range.offset == 0 && range.size == Range().size; }

Record fields_set_by(const layouts::Layouts& known, std::uint64_t write, const Change& change) {
  if (change.kind == Change::Kind::remove) return {};
  return layouts::record_of(known, write, change);
}

}  // namespace

void refuse_bytes(std::string_view what) {
  fail(
      "ERR {}, which a client may damage. For stored bytes, send CLIENT RAW or put +bytes in the "
      "connection's name",
      what);
}

void check_key(std::string_view key) {
  if (!simdjson::validate_utf8(key)) refuse_bytes(fmt::format("the key {} is not UTF-8", quote(key)));
}

void encode_integer(std::int64_t number, Encoder& out) {
  number >= -kMostExact&& number <= kMostExact ? out.integer(number) : out.big_number(number);
}

std::size_t Values::overhead(std::string_view key) const {
  return overhead_of(layouts::active_at(layouts_, key, number_));
}

void Values::check(const Range& range, Value value) const {
  if (value.value_or("").empty()) return;
  const layouts::Layout* const layout = layouts::active_at(layouts_, range.key, number_);
  if (!layout) return check_text(range.key, *value);
  if (is_whole(range)) return check_record(range.key, {layout, value});
  const layouts::Field* const field = layout->field_over(range.offset);
  if (!field || field->type == layouts::Type::integer ||
      range.offset - field->offset + value->size() > field->size)
    refuse_bytes(fmt::format("that range of {} is not within one TEXT or BYTES field", quote(range.key)));
  check_bytes(range.key, field->name, *value);
}

void Values::encode(const Range& range, Value value, Encoder& out) const {
  if (!value) return out.nil();
  const layouts::Layout* const layout =
      is_whole(range) ? layouts::active_at(layouts_, range.key, number_) : nullptr;
  if (!layout) return out.bulk(*value);
  const Record record(layout, value);
  if (layout->is_one_number()) {
    const FieldValue only = record.at(0);
    return only ? encode_integer(only.number, out) : out.nil();
  }
  out.map(record.size());
  for (std::size_t place = 0; place < record.size(); ++place) encode_field(record.at(place), out);
}

std::size_t check(const layouts::Layouts& known, std::uint64_t write, const Change& change) {
  check_key(change.key);
  const Record record = fields_set_by(known, write, change);
  if (record.has_layout()) {
    check_record(change.key, record);
    return overhead_of(known.of_key(change.key));
  }
  // It may hold one byte of an integer, which can pass for text.
  if (change.kind == Change::Kind::patch && !change.bytes.empty() && known.of_key(change.key))
    refuse_bytes(fmt::format("write {} is older than the layout of {}, so it has only bytes", write,
                             quote(change.key)));
  check_text(change.key, change.bytes);
  return 0;
}

bool encode_named(const layouts::Layouts& known, std::uint64_t write, const Change& change, Encoder& out) {
  const Record record = fields_set_by(known, write, change);
  if (!record.has_layout()) return false;
  std::size_t set = 0;
  for (std::size_t place = 0; place < record.size(); ++place) set += record.at(place) ? 1 : 0;
  out.array(3);
  out.bulk(change.kind == Change::Kind::put ? "putfields" : "patchfields");
  out.bulk(change.key);
  out.map(set);
  for (std::size_t place = 0; place < record.size(); ++place) {
    if (const FieldValue field = record.at(place)) encode_field(field, out);
  }
  return true;
}

}  // namespace tidecast::resp::plain
