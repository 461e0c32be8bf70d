// What a spreadsheet does to a cell that it takes for a number, a date, a time or a formula.
#pragma once

#include <cstdint>
#include <string>

namespace tidecast::bulk {

// What it has made of some key, as in "a date". Empty unless people seldom choose such a key.
std::string_view spreadsheets_form(std::string_view key);

// The same for other text, in which a whole date, a time or a number with a point is usual.
std::string_view spreadsheets_form_of_text(std::string_view text);

// Only digits, and more than a spreadsheet keeps.
bool has_too_many_digits(std::string_view key);

// Whether it may save this as other text, or it is one of its forms.
bool may_alter(std::string_view key);

// The cells of one column that have more digits than a spreadsheet keeps. Each that it rounds ends in 0, as
// one sound number in ten does. More zeros than it would leave show nothing, since round amounts and coarse
// clocks have them.
class Rounding {
 public:
  void count(std::string_view digits, std::uint64_t line);
  bool is_likely() const { return rounded_ > 0 && rounded_ >= exact_; }
  const std::string& example() const { return example_; }

 private:
  std::uint64_t rounded_ = 0, exact_ = 0;
  std::string example_;
};

}  // namespace tidecast::bulk
