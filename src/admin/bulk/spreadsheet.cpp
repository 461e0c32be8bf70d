#include "bulk/spreadsheet.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

namespace tidecast::bulk {
namespace {

constexpr std::size_t kKeptDigits = 15, kLongestForm = 32;

bool has_only(std::string_view text, std::string_view allowed) {
  return text.find_first_not_of(allowed) == std::string_view::npos;
}

// A pattern is slow, so usual keys must not reach one. Each form starts with a sign of its own, or has digits
// up to a separator, or is a month's name and a year.
bool may_be_a_form(std::string_view key) {
  if (key.empty() || key.size() > kLongestForm) return false;
  if (key[0] == '#' || key.starts_with("Err:") || (key.size() == 6 && key[3] == '-')) return true;
  const std::size_t start = key[0] == '-' ? 1 : 0;
  const std::size_t digits =
      std::find_if_not(key.begin() + start, key.end(), absl::ascii_isdigit) - key.begin();
  if (digits == start || digits == key.size()) return false;
  if (digits > start + 3) return key.substr(digits) == ".0" || key[digits] == '/';
  if (key.ends_with("日")) return true;
  switch (key[digits]) {
    case ':': return key.ends_with('M');
    case ' ':
    case '-': return key.size() > digits + 3 && absl::ascii_isupper(key[digits + 1]);
    case '/': return std::ranges::count(key, '/') == 2;
    default:
      return std::ranges::count(key, '.') == 2 || key.find_first_of("+-", digits) != std::string_view::npos;
  }
}

struct Form {
  std::regex pattern;
  std::string_view name;
  bool is_usual_text = true;
};

const Form* form_of(std::string_view key) {
  if (!may_be_a_form(key)) return nullptr;
  static const std::string month = "(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)";
  static const std::string time = R"(( \d\d?(:\d\d){1,2}( [AP]M)?)?)";
  static const Form forms[] = {
      {std::regex(R"(-?\d([.,]\d+)?E\+\d{2,3})"), "a rounded number", false},
      {std::regex(R"(\d\d?-)" + month + R"(|\d\d?月\d\d?日)"), "a date", false},
      {std::regex(R"(#(NAME\?|VALUE!|REF!|DIV/0!|NUM!|NULL!|N/A|ERROR!|####+)|Err:5\d\d)"), "an error",
       false},
      {std::regex(R"(-?\d([.,]\d+[Ee][+-]|[Ee]\+)\d{2,3})"), "a rounded number"},
      {std::regex(R"(-?\d{4,}\.0)"), "a number with a point"},
      {std::regex(R"([0-3]\d\.[01]\d\.(19|20)\d\d)"), "a date"},
      {std::regex(R"(\d\d?[- ])" + month + R"(([- ](19|20)?\d\d)?|)" + month + R"(-\d\d)"), "a date"},
      {std::regex(R"([0-3]?\d/[0-3]?\d/(19|20)?\d\d)" + time), "a date"},
      {std::regex(R"((19|20)\d\d/[01]?\d/[0-3]?\d)" + time), "a date"},
      {std::regex(R"(\d\d?(:\d\d){1,2} [AP]M)"), "a time"}};
  for (const Form& form : forms) {
    if (std::regex_match(key.begin(), key.end(), form.pattern)) return &form;
  }
  return nullptr;
}

}  // namespace

std::string_view spreadsheets_form(std::string_view key) {
  const Form* const form = form_of(key);
  return form ? form->name : "";
}

std::string_view spreadsheets_form_of_text(std::string_view text) {
  const Form* const form = form_of(text);
  return form && !form->is_usual_text ? form->name : "";
}

void Rounding::count(std::string_view digits, std::uint64_t line) {
  if (!has_only(digits.substr(kKeptDigits), "0")) {
    ++exact_;
  } else if (digits[kKeptDigits - 1] != '0') {
    if (rounded_++ == 0) example_ = fmt::format("{} on line {}", digits, line);
  }
}

bool has_too_many_digits(std::string_view key) {
  return key.size() > kKeptDigits && std::ranges::all_of(key, absl::ascii_isdigit);
}

bool may_alter(std::string_view key) {
  constexpr std::size_t kShownDigits = 11;
  if (key.empty()) return false;
  if (!absl::ascii_isdigit(key[0]) || !has_only(key, "0123456789.,:/-+Ee "))
    return !spreadsheets_form(key).empty();
  return !has_only(key, "0123456789") || key.size() > kShownDigits || (key[0] == '0' && key.size() > 1);
}

}  // namespace tidecast::bulk
