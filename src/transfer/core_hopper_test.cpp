#include "transfer/core_hopper.hpp"

#include <gtest/gtest.h>
#include <sched.h>

#include <filesystem>

#include "base/start_thread.hpp"

namespace tidecast::transfer {
namespace {

TEST(CoreHopper, LeavesACrowdedCoreAndGivesTheOthersBack) {
  std::vector<int> cores = allowed_cores();
  if (cores.size() < 2 || !std::filesystem::exists("/proc/thread-self/schedstat")) GTEST_SKIP();
  cores.resize(2);
  const std::span<const int> crowded = std::span(cores).first(1);
  const std::jthread rival = start_thread("rival", crowded, [](const std::stop_token& stop) {
    while (!stop.stop_requested()) continue;
  });
  // Pinned, so that only the hopper can move it.
  start_thread("hopper", crowded, [&](const std::stop_token&) {
    {
      CoreHopper hopper(cores);
      for (const Instant end = Clock::now() + 60s; sched_getcpu() == cores[0] && Clock::now() < end;)
        hopper.check();
      EXPECT_EQ(sched_getcpu(), cores[1]);
    }
    EXPECT_EQ(allowed_cores(), cores);
  }).join();
}

}  // namespace
}  // namespace tidecast::transfer
