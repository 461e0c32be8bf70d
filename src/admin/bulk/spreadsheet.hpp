// What a spreadsheet does to a key that it takes for a number, a date, a time or a formula.
#pragma once

#include <string_view>

namespace tidecast::bulk {

// What it has made of some key, as in "a date". Empty unless people seldom choose such a key.
std::string_view spreadsheets_form(std::string_view key);

// Only digits, and more than a spreadsheet keeps.
bool has_too_many_digits(std::string_view key);

// Whether it may save this key as another, or the key is one of its forms.
bool may_alter(std::string_view key);

}  // namespace tidecast::bulk
