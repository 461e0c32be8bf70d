#include "resp/name_flags.hpp"

#include "resp/words.hpp"

namespace tidecast::resp {

NameFlags NameFlags::of(std::string_view name) {
  constexpr std::size_t kMaxNameBytes = 256;
  if (name.size() > kMaxNameBytes) fail("ERR a connection's name is limited to {} bytes", kMaxNameBytes);
  NameFlags flags{.bytes = name.find("+bytes") != std::string_view::npos};
  for (std::size_t plus = name.find('+'); plus != std::string_view::npos; plus = name.find('+', plus + 1)) {
    const std::string_view flag = name.substr(plus + 1, name.find('+', plus + 1) - plus - 1);
    const std::string_view word = flag.substr(0, flag.find_first_of("=:0123456789"));
    flags.ages |= is(flag, "AGES");
    flags.explain |= is(flag, "EXPLAIN");
    if (is(flag.substr(0, word.size() + 1), "MAXAGE=")) {
      flags.max_age_us =
          to_number(flag.substr(flag.find('=') + 1), "+maxage, in microseconds,", 0, INT64_MAX);
    } else if (is(word, "MAXAGE") || is(word, "MAX_AGE") || is(word, "MAX-AGE")) {
      fail("ERR {} in a connection's name sets no limit: write +maxage=microseconds", quote(flag));
    }
  }
  return flags;
}

}  // namespace tidecast::resp
