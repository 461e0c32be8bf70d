#include "client/value_map.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

#include <fstream>
#include <map>

#include "base/random.hpp"

namespace tidecast::client {
namespace {

TEST(ValueMap, EqualsAStandardMapAndListsALastingKeyOnceWhileItGrowsAndShrinks) {
  ValueMap values;
  std::map<std::string, std::string> model;
  Random random(1);
  const auto put = [&](const std::string& key) {
    const std::string& value = model[key] = std::string(random.next() % 40, static_cast<char>(random.next()));
    ASSERT_TRUE(values.apply(values.hash(key), {.key = key, .bytes = value}));
  };
  constexpr std::size_t kLasting = 3000, kOthers = 40'000;
  for (std::size_t key = 0; key < kLasting; ++key) put("lasting" + std::to_string(key));

  std::map<std::string, int> listed;
  const auto list = [&](const ValueMap::Entry& entry) {
    EXPECT_EQ(entry.value(), model.at(std::string(entry.key())));
    EXPECT_EQ(++listed[std::string(entry.key())], 1);
  };
  for (std::uint64_t from = 0; (from = values.scan(from, list)) != 0;) {
    for (int change = 0; change < 3000; ++change) {
      put(std::to_string(random.next() % kOthers));
      const std::string key = std::to_string(random.next() % kOthers);
      values.apply(values.hash(key), {.kind = Change::Kind::remove, .key = key});
      model.erase(key);
    }
  }
  EXPECT_EQ(std::distance(listed.lower_bound("lasting"), listed.end()), kLasting);
  for (std::size_t number = 0; number < kOthers; ++number) {
    const std::string key = std::to_string(number);
    ASSERT_EQ(values.value(key), model.contains(key) ? std::optional(model[key]) : std::nullopt);
  }
}

// A sanitizer's own heap would count too.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
TEST(ValueMap, KeepsNoMemoryForTheSizesThatItsValuesHaveOutgrown) {
  constexpr std::size_t kKeys = 20'000;
  const auto allocated = [] {
    std::size_t pages = 0;
    std::ifstream("/proc/self/statm") >> pages;
    return pages * kPageBytes - mallinfo2().fordblks;
  };
  const std::size_t before = allocated();
  ValueMap map;
  for (const std::size_t size : {40, 150, 280, 400, 700, 1000}) {
    const std::string value(size, 'v');
    for (std::size_t number = 0; number < kKeys; ++number) {
      const std::string key = std::to_string(number);
      map.apply(map.hash(key), {.key = key, .bytes = value});
    }
  }
  EXPECT_LE(allocated() - before, kKeys * (1005 + 140));
}
#endif

}  // namespace
}  // namespace tidecast::client
