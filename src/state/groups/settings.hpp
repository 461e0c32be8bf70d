#pragma once

#include "groups/pattern.hpp"

namespace tidecast::groups {

struct Settings {
  // Throws an Error that says what is wrong with it.
  void add_pattern(std::string_view text);
  // The default for `memory`, beside a table of that capacity.
  std::uint64_t usual_memory(std::uint64_t capacity) const;

  std::vector<Pattern> patterns;
  std::uint64_t memory = 0;
  std::uint64_t ceiling = 0;  // If it is higher, `memory` is the usual, and grows with the table.
};

}  // namespace tidecast::groups
