#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace tidecast {

// Whether `word` is `name`, which is in capitals, in any letter case.
// A name should be a constant. It is then compared four letters at a time.
[[gnu::always_inline]] inline bool is(std::string_view word, std::string_view name) {
  if (word.size() != name.size()) return false;
  const auto differ = [&]<class Unit>(std::size_t at, Unit /*type*/) __attribute__((always_inline)) {
    Unit capitals = 0, lower_case = 0;
#pragma GCC unroll 4
    for (std::size_t i = 0; i < sizeof(Unit); ++i) {
      capitals |= static_cast<Unit>(name[at + i]) << 8 * i;
      lower_case |= (name[at + i] >= 'A' && name[at + i] <= 'Z' ? 'a' - 'A' : 0) << 8 * i;
    }
    return (load<Unit>(to_bytes(word).data() + at) & ~lower_case) != capitals;
  };
#pragma GCC unroll 4
  for (std::size_t at = 0; at < name.size(); at += name.size() < 4 ? 1 : 4) {
    if (name.size() < 4 ? differ(at, std::uint8_t{}) : differ(std::min(at, name.size() - 4), std::uint32_t{}))
      return false;
  }
  return true;
}

}  // namespace tidecast
