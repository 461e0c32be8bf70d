#include "node/long_task.hpp"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace tidecast::node {
namespace {

TEST(LongTask, GetsOnOnlyWhileItsThreadRunsInIt) {
  LongTask task;
  EXPECT_FALSE(task.has_got_on());
  std::atomic<bool> is_busy{true};
  std::promise<void> unstuck;
  const std::future<void> stuck = unstuck.get_future();
  std::jthread thread([&] {
    task.run([&] {
      while (is_busy) std::this_thread::yield();
      stuck.wait();
    });
  });
  const auto await = [&](bool has_got_on) {
    for (const Instant limit = Clock::now() + 30s; Clock::now() < limit; std::this_thread::sleep_for(1ms)) {
      if (task.has_got_on() == has_got_on) return true;
    }
    return false;
  };
  EXPECT_TRUE(await(true) && await(true));
  is_busy = false;
  EXPECT_TRUE(await(false));
  unstuck.set_value();
  thread.join();
  task.run([] {});
  EXPECT_FALSE(task.has_got_on());
}

}  // namespace
}  // namespace tidecast::node
