// Which primaries an answer binds. Node 0 makes one write in epoch 1, which three disks hold.
#include "sim/oracle.hpp"

#include <gtest/gtest.h>

namespace tidecast::sim {
namespace {

class Answered : public testing::Test {
 protected:
  Version& elect(std::uint64_t epoch, const Version& last) {
    oracle.on_elected(0, {.epoch = {epoch}, .previous_epoch = last.epoch, .previous = last.sequence});
    return oracle.last_of({epoch});
  }
  static Version& sync(Version& version, NodeId voters) {
    for (NodeId voter = 0; voter < voters; voter++) {
      Oracle::on_held(voter, version);
      Oracle::on_synced(voter, version);
    }
    return version;
  }
  void answer(bool is_inherited) {
    oracle.on_applied(1, write);
    oracle.on_answered(0, write, first, is_inherited);
  }

  World world{1};
  Oracle oracle{world, 1ms};
  Version& first = elect(1, oracle.newest());
  Version& write = sync(oracle.on_decided({1}, {.steps = {{writes::Verb::put, 0, {.size = 16}}}},
                                          {.status = writes::Status::done, .number = 1}),
                        3);
};

TEST_F(Answered, InItsOwnEpochItBindsEveryLaterPrimary) {
  sync(elect(3, write), 3);
  answer(false);
  EXPECT_THROW(elect(2, first), Violation);
}

TEST_F(Answered, ALaterEmptyOpeningEndsItsPrimarysProofsButNotTheVotersWord) {
  answer(false);
  oracle.on_applied(1, sync(elect(2, write), 3));
  world.run_until(world.now() + 1ms);
  oracle.check_current_at(5, write, world.now());
  EXPECT_THROW(oracle.check_proof(5, write, world.now()), Violation);
  EXPECT_THROW(oracle.check_current_at(5, first, world.now()), Violation);
}

TEST_F(Answered, SoItDoesIfNoLaterOpeningIsOnThreeDisks) {
  sync(elect(3, write), 2);
  answer(true);
  EXPECT_THROW(elect(2, first), Violation);
}

TEST_F(Answered, ByALaterEpochItBindsThePrimariesAfterThat) {
  sync(elect(3, write), 3);
  sync(elect(5, oracle.last_of({3})), 3);
  answer(true);
  EXPECT_THROW(elect(4, first), Violation);
}

TEST_F(Answered, ALateWinnerBeforeThatMayLackItAndMustCommitNothing) {
  sync(elect(3, write), 3);
  answer(true);
  Version& late = sync(elect(2, first), 3);
  EXPECT_THROW(oracle.on_applied(1, late), Violation);
}

}  // namespace
}  // namespace tidecast::sim
