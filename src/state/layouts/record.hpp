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
const Field& field_of(const Layout& layout, std::string_view word);

struct Given {
  std::string_view name;
  binary::Word value;
};

// Room for one record. Each result is valid until a later call sets the same bytes.
class RecordMaker {
 public:
  // Returns the field's stored bytes, which lie at its offset in the room.
  [[gnu::always_inline]] std::string_view set(const Field& field, binary::Word word) {
    char* const to = room_.get() + field.offset;
    if (const std::int64_t number = word.number();
        word.is_number() && field.type == Type::integer && is_integer(number)) {
      std::memcpy(to, &number, sizeof number);
    } else if (!word.is_number() && field.type == Type::bytes && word.bytes().size() == field.size) {
      copy_short(to_bytes(word.bytes()), reinterpret_cast<std::byte*>(to));
    } else {
      return set_any(field, word);
    }
    return {to, field.size};
  }

  // The record that has these values, which come in any order. They must give every required field, and every
  // field before the last that they give.
  std::string_view make(const Layout& layout, std::span<const Given> values);

 private:
  std::string_view set_any(const Field& field, binary::Word value);

  std::unique_ptr<char[]> room_ = std::make_unique_for_overwrite<char[]>(kMaxValueBytes);
};

// Whether those bytes of a record hold part of an integer, but not all of it.
bool cuts_an_integer(const Layout& layout, std::uint32_t offset, std::size_t size);

// Why no words could have made that value. Empty if some could.
std::string why_unfit(const Layout& layout, std::string_view value);

}  // namespace tidecast::layouts
