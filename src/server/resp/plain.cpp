#include "resp/plain.hpp"

#include <simdjson.h>

#include "base/integer.hpp"
#include "resp/words.hpp"

namespace tidecast::resp::plain {
namespace {

// Before version 6, node-redis adds each digit's ASCII code to a double, and takes 48 off afterwards.
constexpr std::int64_t kMostExact = kMaxInteger - '0';

// Every integer that a field can hold has a byte 0 or 255, so none is text.
bool is_text(std::string_view bytes) {
  return bytes.find('\0') == std::string_view::npos && simdjson::validate_utf8(bytes);
}

void check_text(std::string_view key, std::string_view bytes) {
  if (!is_text(bytes))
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

// Takes an Encoder's place, and adds up the most that it would append.
struct Measure {
  void array(std::size_t /*elements*/) { size += Encoder::kMostFraming; }
  void map(std::size_t /*pairs*/) { size += Encoder::kMostFraming; }
  void integer(std::int64_t /*number*/) { size += Encoder::kMostFraming; }
  void nil() { size += Encoder::kMostFraming; }
  void bulk(std::string_view bytes) { size += Encoder::kMostFraming + bytes.size(); }
  void byte_values(std::string_view bytes) {
    size += Encoder::kMostFraming + Encoder::kMostPerByteValue * bytes.size();
  }

  std::size_t size = 0;
};

// Not as a big number of RESP3, which redis-cli cannot print.
void put_integer(std::int64_t number, auto& out) {
  std::clamp(number, -kMostExact, kMostExact) == number ? out.integer(number)
                                                        : out.bulk(std::to_string(number));
}

void put_string(std::string_view bytes, bool is_safe, auto& out) {
  is_safe ? out.bulk(bytes) : out.byte_values(bytes);
}

void encode_field(const FieldValue& field, auto& out) {
  out.bulk(field.name);
  switch (field.type) {
    case FieldValue::Type::missing: return out.nil();
    case FieldValue::Type::integer: return put_integer(field.number, out);
    case FieldValue::Type::part:
      out.array(2);
      out.integer(field.number);
      [[fallthrough]];
    case FieldValue::Type::text:
    case FieldValue::Type::bytes: return put_string(field.data, simdjson::validate_utf8(field.data), out);
  }
}

bool is_whole(const Range& range) { return range.offset == 0 && range.size == Range().size; }

// The places of the fields that it sets. It takes no time for the others.
std::pair<std::size_t, std::size_t> places_set_by(const Change& change, const layouts::Layout& layout) {
  const std::span<const layouts::Field> fields = layout.fields();
  const auto count = [&](auto holds) -> std::size_t {
    return std::ranges::partition_point(fields, holds) - fields.begin();
  };
  if (change.kind == Change::Kind::put)
    return {0, count([&](const layouts::Field& field) { return field.least_end() <= change.bytes.size(); })};
  if (change.bytes.empty()) return {};
  return {
      count([&](const layouts::Field& field) {
        return std::size_t{field.offset} + field.size <= change.offset;
      }),
      count([&](const layouts::Field& field) { return field.offset < change.offset + change.bytes.size(); })};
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

void encode_integer(std::int64_t number, Encoder& out) { put_integer(number, out); }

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

NamedChange::NamedChange(const layouts::Layouts& known, std::uint64_t write, const Change& change)
    : layouts_(known),
      change_(change),
      layout_(change.kind == Change::Kind::remove ? nullptr
                                                  : layouts::active_at(known, change.key, write - 1)) {}

void NamedChange::put(auto& out) const {
  const bool is_patch = change_.kind == Change::Kind::patch;
  const auto begin = [&](std::size_t elements, std::string_view kind) {
    out.array(elements);
    out.bulk(kind);
    put_string(change_.key, simdjson::validate_utf8(change_.key), out);
  };
  if (change_.kind == Change::Kind::remove) return begin(2, "remove");
  if (layout_) {
    begin(3, is_patch ? "patchfields" : "putfields");
    const Record record =
        is_patch ? Record::of_patch(layout_, change_.offset, change_.bytes) : Record(layout_, change_.bytes);
    const auto [first, end] = places_set_by(change_, *layout_);
    out.map(end - first);
    for (std::size_t place = first; place < end; ++place) encode_field(record.at(place), out);
    return;
  }
  is_patch ? begin(4, "patch") : begin(3, "put");
  if (is_patch) out.integer(change_.offset);
  // A patch from before the key's layout may hold one byte of an integer, which can pass for text.
  const bool may_cut_integer = is_patch && !change_.bytes.empty() && layouts_.of_key(change_.key);
  put_string(change_.bytes, !may_cut_integer && is_text(change_.bytes), out);
}

std::size_t NamedChange::encoded_size() const {
  Measure measure;
  put(measure);
  return measure.size;
}

void NamedChange::encode(Encoder& out) const { put(out); }

}  // namespace tidecast::resp::plain
