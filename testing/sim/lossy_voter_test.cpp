// A voter that loses most of its frames.
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

class LossyVoter : public Directed {};

// The log is kept for less time than one of its welcomes takes to arrive.
TEST_F(LossyVoter, FollowsAStandbysLogAndDoesNotKeepReloading) {
  scenario.send_gap = 100us;
  scenario.largest_value = 2000;
  scenario.ring_bytes = 32 * 1024;
  scenario.checkpoint_after = scenario.retain_log = scenario.history_bytes = 16 * 1024;
  start();
  impose(fault::Rule{.to = nodes({4}), .drop = 0.89});
  run(60);
  const std::uint64_t reloads = count(Event::reload);
  run(100);
  EXPECT_LE(count(Event::reload), reloads + 1);
  run_until([&] { return process(4).is_serving(); });
}

}  // namespace
}  // namespace tidecast::sim
