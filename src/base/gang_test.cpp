#include "base/gang.hpp"

#include <gtest/gtest.h>
#include <sched.h>

#include "base/error.hpp"

namespace tidecast {
namespace {

TEST(Gang, RunsEachTaskOnceBeforeItReturns) {
  for (const std::size_t helpers : {0, 1, 5}) {
    Gang gang("test", {.count = helpers});
    for (std::size_t list = 0; list < 2000; ++list) {
      std::vector<int> runs(list % 9);
      gang.run(runs.size(), [&](std::size_t task) { ++runs[task]; });
      ASSERT_EQ(runs, std::vector<int>(runs.size(), 1));
    }
  }
}

TEST(Gang, WorksThoughTheProcessHasLostItsHelpersCores) {
  Gang gang("test", {.count = 2, .cores = {CPU_SETSIZE - 1}});
  std::vector<int> runs(8);
  gang.run(runs.size(), [&](std::size_t task) { ++runs[task]; });
  EXPECT_EQ(runs, std::vector<int>(8, 1));
}

TEST(Gang, ThrowsAHelpersErrorAndThenWorksOn) {
  Gang gang("test", {.count = 1});
  std::atomic<bool> has_begun = false;
  const auto task = [&](std::size_t number) {
    if (number == 0) return has_begun.wait(false);
    has_begun = true;
    has_begun.notify_one();
    fail("on the helper");
  };
  EXPECT_THROW(gang.run(2, task), Error);
  EXPECT_NO_THROW(gang.run(2, [](std::size_t) {}));
}

TEST(Gang, ItsOwnerWorksAloneAfterWaitingForAHelper) {
  Gang gang("test", {.count = 1});
  std::atomic<bool> has_begun = false;
  const Instant began = Clock::now();
  gang.run(2, [&](std::size_t number) {
    if (number == 0) return has_begun.wait(false);
    has_begun = true;
    has_begun.notify_one();
    std::this_thread::sleep_for(4 * (Clock::now() - began) + 500ms);
  });
  EXPECT_TRUE(gang.is_resting());
  const std::thread::id owner = std::this_thread::get_id();
  gang.run(50, [&](std::size_t) { EXPECT_EQ(std::this_thread::get_id(), owner); });
}

}  // namespace
}  // namespace tidecast
