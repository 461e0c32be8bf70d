#include "groups/settings.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tidecast::groups {

void Settings::add_pattern(std::string_view text) {
  if (std::ranges::count(patterns, text, &Pattern::text) != 0) fail("{:?} is given twice", text);
  patterns.emplace_back(text, patterns.size());
}

// That is 16 bytes for each key that the table can hold.
std::uint64_t Settings::usual_memory(std::uint64_t capacity) const {
  return std::clamp<std::uint64_t>(capacity / 12 * patterns.size(), 1 << 20, 64ULL << 30);
}

}  // namespace tidecast::groups
