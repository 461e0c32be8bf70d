// Makes records from clients' words, and judges stored ones. Each call that is given a bad word throws an
// Error that says what is wrong.
#pragma once

#include <memory>

#include "base/integer.hpp"
#include "base/short_bytes.hpp"
#include "base/short_numbers.hpp"
#include "base/types.hpp"
#include "layouts/layout.hpp"

namespace tidecast::layouts {

// The field that a name or an exact offset stands for.
const Field& field_of(const Layout& layout, std::string_view word);

// Room for one record. Each result is valid until a later call sets the same bytes.
class RecordMaker {
 public:
  // Returns the field's stored bytes, which lie at its offset in the room.
  [[gnu::always_inline]] std::string_view set(const Field& field, std::string_view word) {
    char* const to = room_.get() + field.offset;
    if (std::int64_t number = 0;
        field.type == Type::integer && parse_short(word, number) && is_integer(number)) {
      std::memcpy(to, &number, sizeof number);
    } else if (field.type == Type::bytes && word.size() == field.size) {
      copy_short(to_bytes(word), reinterpret_cast<std::byte*>(to));
    } else {
      return set_any(field, word);
    }
    return {to, field.size};
  }

  // The record that has these names and values, which come in turns and in any order. They must give every
  // required field, and every field before the last that they give.
  std::string_view make(const Layout& layout, Words names_and_values);

 private:
  std::string_view set_any(const Field& field, std::string_view word);

  std::unique_ptr<char[]> room_ = std::make_unique_for_overwrite<char[]>(kMaxValueBytes);
};

// Whether those bytes of a record hold part of an integer, but not all of it.
bool cuts_an_integer(const Layout& layout, std::uint32_t offset, std::size_t size);

// Why no words could have made that value. Empty if some could.
std::string why_unfit(const Layout& layout, std::string_view value);

}  // namespace tidecast::layouts
