#include "bulk/duplicates.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tidecast::bulk {

void Duplicates::add(std::string_view key, std::uint64_t line) {
  constexpr std::size_t kMostExamples = 5;
  if (seen_.insert(XXH3_64bits(key.data(), key.size())).second) return;
  if (++count_ <= kMostExamples) first_few_.push_back({line, std::string(key)});
}

}  // namespace tidecast::bulk
