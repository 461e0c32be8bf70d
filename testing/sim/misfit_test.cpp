// No write is answered before a second voter's table has applied it.
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

using writes::Status;
using writes::Verb;

class SecondTable : public Directed {
 protected:
  void SetUp() override {
    scenario.sync = 20us;
    start();
    trial->stop_writing();
    run(5);
  }
  // It patches a key that only node 0 has. The oracle cannot follow its leaving out, which comes much later.
  std::shared_ptr<Batch> submit_misfit() {
    EXPECT_TRUE(process(0).make_stray_write());
    auto batch = Batch::alone({}, cluster().oracle.newest());
    const writes::Clause patch{.verb = Verb::patch, .key = kStrayKey, .bytes = "x"};
    batch->requests.clear();
    writes::encode_write({&patch, 1}, batch->requests);
    process(0).submit(batch);
    return batch;
  }
  std::shared_ptr<Batch> put() { return submit({.steps = {{Verb::put, 0, {.size = 16, .fill = 'a'}}}}); }
  Status answer_to(const Batch& batch) {
    run_until([&] { return batch.state != Batch::State::sent; });
    return batch.outcomes.at(0).status;
  }
  void deafen() { impose(fault::Rule{.to = nodes({0}), .drop = 1}); }
};

TEST_F(SecondTable, AMisfitIsNotAcknowledged) { EXPECT_EQ(answer_to(*submit_misfit()), Status::unknown); }

// The next epoch opens with the misfit in its log, and the others lose their tables. Node 0 may then lead
// again, and give them its own.
TEST_F(SecondTable, ADeposedPrimaryAcknowledgesAMisfitOnlyIfOthersHaveTakenItsTable) {
  // A stray write that comes after a reign's first write would be found as the table is rewound.
  for (const NodeId next : {1, 0}) {
    cluster().primary()->hand_over(next);
    run(3);
  }
  deafen();
  const auto misfit = submit_misfit();
  run(0.2);
  impose(fault::Rule{.from = nodes({0}), .drop = 1});
  at_next(Event::candidacy, [&] { cluster().network.heal(); });
  const Status status = answer_to(*misfit);
  EXPECT_TRUE(status == Status::unknown || (status == Status::done && count(Event::reload) > 0));
  EXPECT_TRUE(process(0).peer().table_is_whole());
}

TEST_F(SecondTable, AWriteIsAnsweredThoughAllWhoHoldItLoseTheirTablesBeforeItCommits) {
  kill(3);
  kill(4);
  deafen();
  const auto write = put();
  run(0.2);
  for (const NodeId standby : {1, 2}) {
    ASSERT_EQ(log(standby).end().position, log(0).end().position);
    process(standby).table().store().on_damage();
  }
  run(0.2);
  ASSERT_FALSE(process(1).peer().table_is_whole() || process(2).peer().table_is_whole());
  cluster().network.heal();
  EXPECT_EQ(answer_to(*write), Status::done);
  EXPECT_GT(count(Event::reload), 0U);
  EXPECT_EQ(count(Event::step_down), 0U);
}

// As when its table is wrong. Only an open epoch could depose it.
TEST_F(SecondTable, VotersLoadTheirOwnDisksUnderAPrimaryWhoseSnapshotsAreBad) {
  kill(4);
  machine(0).garbles_snapshots = true;
  impose(fault::Partition{nodes({0})});
  for (const NodeId standby : {1, 2, 3}) process(standby).table().store().on_damage();
  run_until([&] { return !process(0).peer().is_primary(); });
  cluster().network.heal();
  run_until([&] { return process(1).peer().counters().snapshots_refused > 0; });
  ASSERT_TRUE(process(0).peer().is_primary());
  ASSERT_FALSE(log(0).is_epoch_open());
  run_until([&] { return process(1).is_serving(); });
  EXPECT_GT(count(Event::table_from_disk), 0U);
}

}  // namespace
}  // namespace tidecast::sim
