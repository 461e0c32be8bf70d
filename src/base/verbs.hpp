#pragma once

#include <string_view>

namespace tidecast {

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

}  // namespace tidecast
