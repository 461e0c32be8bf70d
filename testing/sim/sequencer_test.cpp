#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

TEST_F(Directed, APrimaryWhoseSequencerIsStuckStepsDown) {
  scenario.has_sequencer_threads = true;
  start();
  const Epoch epoch = process(0).peer().epoch();
  run(60);
  ASSERT_EQ(process(0).peer().epoch(), epoch);
  scenario.has_sequencer_threads = false;  // So nothing runs them.
  run_until([&] { return !process(0).peer().is_primary(); });
  scenario.has_sequencer_threads = true;
  trial->settle();
}

}  // namespace
}  // namespace tidecast::sim
