#include "frame/replay_window.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/random.hpp"

namespace tidecast::frame {
namespace {

TEST(ReplayWindowTest, NeverAdmitsTwiceAndRefusesOnlyRepeatsWithinItsWidth) {
  constexpr std::uint64_t kWidth = ReplayWindow::kWidth;
  for (const std::uint64_t stride : {std::uint64_t{3}, std::uint64_t{200}, 3 * kWidth}) {
    Random random(stride);
    ReplayWindow window;
    std::set<std::uint64_t> admitted;
    std::uint64_t highest = 0;
    for (int step = 0; step < 50'000; ++step) {
      const std::uint64_t back = random.below(std::min(highest, random.chance(0.5) ? 100 : 2 * kWidth) + 1);
      const std::uint64_t counter = random.chance(0.3) ? highest + random.below(stride) : highest - back;
      highest = std::max(highest, counter);
      if (window.admit(counter)) {
        ASSERT_TRUE(admitted.insert(counter).second) << counter;
      } else {
        ASSERT_TRUE(admitted.contains(counter) || highest - counter > kWidth) << counter;
      }
    }
  }
}

}  // namespace
}  // namespace tidecast::frame
