// The words of a request: its verb and arguments.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/error.hpp"
#include "base/numbers.hpp"

namespace tidecast::resp {

using Words = std::span<const std::string_view>;

// Whether `word` is `name`, which is in capitals, in any letter case.
[[gnu::always_inline]] constexpr bool is(std::string_view word, std::string_view name) {
  if (word.size() != name.size()) return false;
#pragma GCC unroll 8
  for (std::size_t i = 0; i < name.size(); ++i) {
    const char lower_case = name[i] >= 'A' && name[i] <= 'Z' ? 'a' - 'A' : 0;
    if ((word[i] & ~lower_case) != name[i]) return false;
  }
  return true;
}

// The start of a client's word, escaped and in quotes, for an error's text.
std::string quote(std::string_view word);

// An error's text as a reply: "ERR " is put before it unless it starts with a code.
std::string with_code(std::string_view text);

// Throws an Error for the client that names `what`.
std::int64_t to_number(std::string_view word, std::string_view what, std::int64_t least, std::int64_t most);

}  // namespace tidecast::resp
