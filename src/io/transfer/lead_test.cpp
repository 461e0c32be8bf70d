#include "transfer/lead.hpp"

#include <gtest/gtest.h>

namespace tidecast::transfer {
namespace {

class Leads : public testing::Test {
 protected:
  std::uint64_t after_taking(std::uint64_t bytes_a_millisecond, Duration length) {
    std::uint64_t bytes = 0;
    for (const Instant end = now_ + length; now_ < end;)
      bytes = lead_.bytes(now_ += 1ms, taken_ = taken_ + bytes_a_millisecond);
    return bytes;
  }

 private:
  Lead lead_;
  Instant now_{1000s};
  Position taken_;
};

TEST_F(Leads, StartWithWhatHasBeenTaken) { EXPECT_EQ(after_taking(1000, 4ms), 3000); }

TEST_F(Leads, FollowTheRateOfTheNextStage) {
  EXPECT_EQ(after_taking(1'000'000, 50ms), 10'000'000);
  EXPECT_EQ(after_taking(4000, 20ms), 40'000);
  EXPECT_EQ(after_taking(0, 20ms), 0);
}

}  // namespace
}  // namespace tidecast::transfer
