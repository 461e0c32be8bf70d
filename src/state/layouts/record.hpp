// Makes records from clients' words, and judges stored ones. Each call that is given a bad word throws an
// Error that says what is wrong.
#pragma once

#include "layouts/layout.hpp"

namespace tidecast::layouts {

// The field that a name or an exact offset stands for.
const Field& field_of(const Layout& layout, std::string_view word);

// From decimal digits.
std::int64_t to_integer(const Field& field, std::string_view word);

// Appends the field's stored bytes.
void append_field(const Field& field, std::string_view word, std::string& to);

// Replaces `record` with the one that has these names and values, which come in turns and in any order. They
// must give every required field, and every field before the last that they give.
void make_record(const Layout& layout, Words names_and_values, std::string& record);

// Why no words could have made that value. Empty if some could.
std::string why_unfit(const Layout& layout, std::string_view value);

}  // namespace tidecast::layouts
