// Makes records from clients' words, and judges stored ones. Each call that is given a bad word throws an
// Error that says what is wrong.
#pragma once

#include <memory>

#include "base/binary_words.hpp"
#include "base/integer.hpp"
#include "base/types.hpp"
#include "layouts/layout.hpp"

namespace tidecast::layouts {

// The field that a name or an exact offset stands for.
const Field& field_of_any(const Layout& layout, std::string_view word);
[[gnu::always_inline]] inline const Field& field_of(const Layout& layout, std::string_view word) {
  const Field* const named = layout.find(id_of_name(word));
  return named ? *named : field_of_any(layout, word);
}

struct Given {
  std::string_view name;
  binary::Word value;
};

// Both write the field's stored bytes at `to`, and return how many those are. The first is the slow part.
std::size_t store_any(const Field& field, binary::Word value, std::byte* to);
[[gnu::always_inline]] inline std::size_t store(const Field& field, binary::Word value, std::byte* to) {
  if (value.is_number() && field.type == Type::integer && is_integer(value.number())) {
    store_at(to, value.number());
    return sizeof(std::int64_t);
  }
  const std::size_t size = value.bytes().size();
  if (value.is_number() || field.type != Type::bytes ||
      (field.takes_rest() ? field.offset + size > kMaxValueBytes : size != field.size))
    return store_any(field, value, to);
  copy_short(to_bytes(value.bytes()), to);
  return size;
}

// Writes the record that has these values, which come in any order, and returns its size. They must give
// every required field, and every field before the last that they give. `room` has kMaxValueBytes.
std::size_t make_record(const Layout& layout, std::span<const Given> values, std::byte* room);

// The same with a room of its own. Each result is valid until the next call.
class RecordMaker {
 public:
  std::string_view set(const Field& field, binary::Word value) {
    return to_text({room_.get(), store(field, value, room_.get())});
  }
  std::string_view make(const Layout& layout, std::span<const Given> values) {
    return to_text({room_.get(), make_record(layout, values, room_.get())});
  }

 private:
  std::unique_ptr<std::byte[]> room_ = std::make_unique_for_overwrite<std::byte[]>(kMaxValueBytes);
};

// Whether those bytes, at that place in a record, cover only part of an INT, or give one what no integer is.
// Digits always do one or the other.
bool misreads_an_integer(const Layout& layout, std::uint32_t offset, std::string_view bytes);

// Why no words could have made that value. Empty if some could.
std::string why_unfit(const Layout& layout, std::string_view value);

}  // namespace tidecast::layouts
