#include "base/threads.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

namespace tidecast {
namespace {

TEST(Priority, RisesForTheCallerAloneOrSaysWhyNot) {
  const int usual = nice(0);
  std::jthread([&] {
    const std::error_code refused = raise_priority();
    EXPECT_EQ(nice(0), refused ? usual : std::max(usual - 5, -20)) << refused.message();
    std::jthread([] { EXPECT_GE(nice(0), 0); }).join();
  }).join();
  EXPECT_EQ(nice(0), usual);
}

}  // namespace
}  // namespace tidecast
