// What the values of some keys hold: named fields, packed in order with no padding.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/key_pattern.hpp"

namespace tidecast::layouts {

using Words = std::span<const std::string_view>;

enum class Type : std::uint8_t {
  integer,  // A little-endian int64 within kMaxInteger.
  text,     // UTF-8 with no zero byte. A sized field is padded with zeros.
  bytes
};

// What a record holds in one field.
struct Value {
  Type type{};
  std::int64_t number = 0;  // Of an integer.
  std::string_view bytes;   // Of the others. Text has no padding.
  bool operator==(const Value&) const = default;
};

struct Field {
  static constexpr std::uint32_t kRest = UINT32_MAX;

  std::string name;
  Type type{};
  std::uint32_t offset = 0;
  std::uint32_t size = 0;  // Only the last field may take the rest of the value.

  bool takes_rest() const { return size == kRest; }
  // Where the shortest record that has this field ends.
  std::uint32_t least_end() const { return takes_rest() ? offset : offset + size; }

  // Nothing if the record ends before this field does, as one may that is older than the field.
  std::optional<Value> in_record(std::string_view record) const {
    return record.size() < offset ? std::nullopt : in_range(record.substr(offset, size));
  }
  // The same from the bytes that a read of `offset` and `size` gave.
  std::optional<Value> in_range(std::string_view range) const {
    if (!takes_rest() && range.size() != size) return std::nullopt;
    if (type == Type::integer) return Value{type, load<std::int64_t>(to_bytes(range).data())};
    return Value{type, 0, type == Type::text ? range.substr(0, range.find('\0')) : range};
  }

  bool operator==(const Field&) const = default;
};

// A name or an offset, hashed.
enum class FieldId : std::uint64_t {};  // Zero is none.
FieldId id_of_other_name(std::string_view name);
// Four to eight bytes are their own hash, once they are spread.
[[gnu::always_inline]] inline FieldId id_of_name(std::string_view name) {
  const std::size_t last = name.size() - 4;
  if (last > 4) return id_of_other_name(name);
  const std::byte* const start = to_bytes(name).data();
  const std::uint64_t word = load<std::uint32_t>(start) | std::uint64_t{load<std::uint32_t>(start + last)}
                                                              << 32;
  return FieldId{(word + last * 0x94d049bb133111eb) * 0xbf58476d1ce4e5b9 | 1};
}
constexpr FieldId id_of_offset(std::uint32_t offset) { return FieldId{(offset + 1ULL) * 0x9e3779b97f4a7c15}; }

class Layout {
 public:
  static constexpr std::size_t kMostFields = 256, kMostNameBytes = 64;
  // The name of the field in a layout that is one number.
  static constexpr std::string_view kOnlyName = "value";

  // From the words of LAYOUT: a pattern, and then INT alone, or `name type [size]` for each field. Throws an
  // Error that says what is wrong with them.
  explicit Layout(Words words);

  const KeyPattern& pattern() const { return pattern_; }
  std::span<const Field> fields() const { return fields_; }
  // Whether clients see its records as bare integers. It can never gain a field, which would change that.
  bool is_one_number() const { return is_one_number_; }
  // The words that declare it, or its first `count` fields.
  std::vector<std::string> words(std::size_t count = kMostFields) const;

  // By its name, or by its exact offset in decimal digits. Null if there is none.
  const Field* find(std::string_view word) const;
  [[gnu::always_inline]] const Field* find(FieldId id) const {
    for (std::size_t at = static_cast<std::uint64_t>(id) >> shift_;; ++at) {
      if (index_[at].id == id) return &fields_[index_[at].field];
      if (index_[at].id == FieldId{}) return nullptr;
    }
  }
  // The field that has that byte of a record, or null.
  const Field* field_over(std::uint32_t offset) const;

  // Whether those bytes of a record lie within one BYTES field, so that any may be written there.
  [[gnu::always_inline]] bool takes_any_bytes(std::uint32_t offset, std::size_t size) const {
    const Field* field = find(id_of_offset(offset));
    if (!field) field = field_over(offset);
    return field && field->type == Type::bytes && offset - field->offset + size <= field->size;
  }

  // Whether `later` has the same pattern and these fields, and perhaps more after them.
  bool is_start_of(const Layout& later) const;

  // Every record has so many fields. The others were added later, and a record may end before any of them.
  std::size_t required = 0;
  // While it is pending, its keys take no raw bytes, but older values have not yet been found to fit.
  bool is_active = false;
  // If it is active: every write after this number has left a record of this layout.
  std::uint64_t since = 0;

 private:
  struct Indexed {
    FieldId id{};
    std::size_t field = 0;
  };

  void add_field(Words& words);
  void make_index();

  KeyPattern pattern_;
  std::vector<Field> fields_;
  std::vector<Indexed>
      index_;  // Each id lies at or after the place that its top bits name. The last is empty.
  unsigned shift_ = 0;
  bool is_one_number_ = false;
};

}  // namespace tidecast::layouts
