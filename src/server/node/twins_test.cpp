#include "node/twins.hpp"

#include <gtest/gtest.h>

namespace tidecast::node {
namespace {

class TwinsTest : public testing::Test {
 protected:
  // Those runs of node 5 report for so long. Each has its number for a port.
  void run(std::initializer_list<std::uint16_t> runs, Duration time) {
    for (const Instant end = now + time; now < end; now += kPeriod) {
      for (const std::uint16_t each : runs) twins.on_report(now, 5, {each, 0}, {.port = each}, kPeriod);
    }
  }
  std::vector<int> named() {
    std::vector<int> ports;
    for (const auto& [node, addresses] : twins.found(now)) {
      for (const Address& address : addresses) ports.push_back(address.port);
    }
    return ports;
  }

  static constexpr Duration kPeriod = 100ms;
  Instant now{1h};
  Twins twins;
};

TEST_F(TwinsTest, RestartsWhoseLastReportsComeLateAreNone) {
  for (std::uint16_t each = 1; each < 30; ++each) {
    run({each, static_cast<std::uint16_t>(each + 1)}, 300ms);
    EXPECT_EQ(named(), std::vector<int>{});
  }
}

TEST_F(TwinsTest, AllThatRunSideBySideAreNamedUntilOneIsLeft) {
  run({1}, 10s);
  run({1, 2, 3}, 2s);
  EXPECT_EQ(named(), (std::vector{1, 2, 3}));
  run({2, 3}, 2s);
  EXPECT_EQ(named(), (std::vector{2, 3}));
  run({3}, 2s);
  EXPECT_EQ(named(), std::vector<int>{});
}

}  // namespace
}  // namespace tidecast::node
