#include "lab/numbers.hpp"

#include <charconv>
#include <set>

#include "base/error.hpp"

namespace tidecast::lab {

std::vector<int> parse_numbers(std::string_view text, int limit, std::string_view what) {
  const char* at = text.begin();
  const auto refuse = [&] { fail("'{}' is not a list of {}s: write it like 3 or 5-9,12", text, what); };
  const auto skip = [&](char mark) {
    const bool is_next = at != text.end() && *at == mark;
    if (is_next) ++at;
    return is_next;
  };
  const auto number = [&] {
    int value = 0;
    const auto [rest, error] = std::from_chars(at, text.end(), value);
    if (error != std::errc{} || value < 0) refuse();
    if (value >= limit) fail("there is no {} {}: the highest is {}", what, value, limit - 1);
    at = rest;
    return value;
  };

  std::set<int> numbers;
  do {
    const int first = number();
    const int last = skip('-') ? number() : first;
    if (last < first) refuse();
    for (int each = first; each <= last; ++each) numbers.insert(each);
  } while (skip(','));
  if (at != text.end()) refuse();
  return {numbers.begin(), numbers.end()};
}

}  // namespace tidecast::lab
