#include "bulk/duplicates.hpp"

#include <gtest/gtest.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <ctime>

namespace tidecast::bulk {
namespace {

// In processor time, which other work on the machine hardly changes.
std::clock_t cost_of(const std::vector<std::string>& keys) {
  const std::clock_t start = std::clock();
  Duplicates duplicates;
  for (const std::string& key : keys) duplicates.add(key, 0);
  duplicates.finish();
  EXPECT_EQ(duplicates.count(), 0);
  return std::clock() - start;
}

// The first pages of a listing hold keys whose hashes are all close. One run of probes would cost these a
// thousand times as much as any others.
TEST(Duplicates, KeysWithNeighbouringHashesCostNoMoreThanOthers) {
  std::vector<std::string> plain, same_start, same_end;
  for (int number = 0; number < 3'200'000; ++number) {
    const std::string key = std::to_string(number);
    const std::uint64_t hash = XXH3_64bits(key.data(), key.size());
    if (number % 16 == 0) plain.push_back(key);
    if (hash >> 60 == 0) same_start.push_back(key);
    if (hash % (1 << 19) < 1 << 15) same_end.push_back(key);
  }
  const std::clock_t limit = 50 * cost_of(plain) + CLOCKS_PER_SEC;
  EXPECT_LT(cost_of(same_start), limit);
  EXPECT_LT(cost_of(same_end), limit);
}

}  // namespace
}  // namespace tidecast::bulk
