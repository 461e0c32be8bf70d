#include <gtest/gtest.h>

#include <thread>

#include "base/address.hpp"
#include "base/error.hpp"
#include "base/spsc_queue.hpp"
#include "base/units.hpp"

namespace tidecast {
namespace {

TEST(Units, ReadWhatPeopleWrite) {
  EXPECT_EQ(parse_size("32MiB"), 32U << 20);
  EXPECT_EQ(parse_size("12 GB"), 12'000'000'000U);
  EXPECT_EQ(parse_duration("1.5ms"), 1500us);
  for (const char* wrong : {"", "MiB", "-1", "3 parsecs", "nan"})
    EXPECT_THROW(parse_size(wrong), Error) << wrong;
  EXPECT_THROW(parse_duration("300"), Error);
}

TEST(Address, SurvivesTextAndKnowsLoopback) {
  for (const char* text : {"127.0.0.1:7400", "[::1]:1"}) {
    EXPECT_EQ(Address::parse(text).to_string(), text);
    EXPECT_TRUE(Address::parse(text).is_loopback());
  }
  EXPECT_TRUE(Address::parse("0.0.0.0:1").is_wildcard());
  for (const char* wrong : {"7400", "127.0.0.1:", "127.0.0.1:70000"})
    EXPECT_THROW(Address::parse(wrong), Error) << wrong;
}

TEST(SpscQueue, KeepsOrderBetweenTwoThreads) {
  constexpr int kCount = 20'000;
  SpscQueue<int, 256> queue;
  const std::jthread producer([&] {
    for (int i = 0; i < kCount; i++) {
      while (!queue.try_push(i)) std::this_thread::yield();
    }
  });
  for (int i = 0; i < kCount; i++) {
    while (!queue.front()) std::this_thread::yield();
    EXPECT_EQ(*queue.front(), i);
    queue.pop();
  }
}

}  // namespace
}  // namespace tidecast
