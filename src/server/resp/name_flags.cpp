#include "resp/name_flags.hpp"

#include "resp/words.hpp"

namespace tidecast::resp {

NameFlags NameFlags::of(std::string_view name) {
  constexpr std::size_t kMaxNameBytes = 256;
  if (name.size() > kMaxNameBytes) fail("ERR a connection's name is limited to {} bytes", kMaxNameBytes);
  NameFlags flags{.bytes = name.find("+bytes") != std::string_view::npos};
  for (std::size_t plus = name.find('+'); plus != std::string_view::npos; plus = name.find('+', plus + 1)) {
    const std::string_view flag = name.substr(plus + 1, name.find('+', plus + 1) - plus - 1);
    const auto starts = [&](std::string_view word) { return is(flag.substr(0, word.size()), word); };
    flags.ages |= starts("AGES");
    flags.explain |= starts("EXPLAIN");
    if (starts("MAXAGE=")) {
      flags.max_age_us =
          to_number(flag.substr(flag.find('=') + 1), "+maxage, in microseconds,", 0, INT64_MAX);
    } else if (starts("MAXAGE") || starts("MAX_AGE") || starts("MAX-AGE")) {
      fail("ERR {} in a connection's name sets no limit: write +maxage=microseconds", quote(flag));
    }
  }
  return flags;
}

}  // namespace tidecast::resp
