#include "sim/test_directed.hpp"
#include "snapshot/snapshot.hpp"

namespace tidecast::sim {
namespace {

constexpr NodeId kReplica = kVoters;

// Transfers are slow and writes are frequent, so every snapshot needs records.
class Loading : public Directed {
 protected:
  Loading() {
    scenario.nodes = kVoters + 1;
    scenario.send_gap = 30us;
    scenario.transfer_step = kTimeout / 2;
  }

  bool has_said(std::string_view text) {
    return std::ranges::any_of(world.diary, [&](const auto& line) {
      const auto& [time, said] = line;
      return said.find(text) != std::string::npos;
    });
  }
  void await_recovery(NodeId node) {
    cluster().network.heal();
    run_until([&] { return process(node).is_serving(); });
    trial->settle();
  }
  void deafen_in_snapshot(NodeId node) {
    damage(node);
    at_next(Event::snapshot_fetch, [&] { impose(fault::Rule{.to = nodes({node}), .drop = 1}); });
  }
};

TEST_F(Loading, ASnapshotIsGivenUpIfItsWritesDoNotArrive) {
  start();
  deafen_in_snapshot(kReplica);
  run_until([&] { return has_said("the writes that go with it do not arrive"); });
  EXPECT_EQ(count(Event::reload), 0U);
  await_recovery(kReplica);
}

TEST_F(Loading, WritesThatTheBroadcastLostComeFromAStandby) {
  scenario.ring_bytes = 64 * 1024;
  scenario.timers.transfer_idle = 80 * kTimeout;
  scenario.checkpoint_after = SIZE_MAX;
  start();
  deafen_in_snapshot(kReplica);
  run(30);
  cluster().network.heal();
  run_until([&] { return count(Event::reload) == 1; });
  EXPECT_EQ(count(Event::snapshot_fetch), 1U);
  EXPECT_GT(count(Event::log_fetch), 0U);
  await_recovery(kReplica);
}

TEST_F(Loading, ASnapshotIsGivenUpIfItsWritesAreGone) {
  scenario.ring_bytes = 64 * 1024;
  scenario.timers.transfer_idle = 80 * kTimeout;
  scenario.checkpoint_after = scenario.retain_log = 8192;
  start();
  deafen_in_snapshot(kReplica);
  run(40);
  await_recovery(kReplica);
  EXPECT_TRUE(has_said("the writes that go with it are gone"));
}

TEST_F(Loading, SnapshotsSpliceInTheWritesOfANewEpoch) {
  scenario.transfer_step = 2 * kTimeout;
  scenario.nodes = kVoters + 2;
  start();
  const Epoch first = process(0).peer().epoch();
  damage(3);
  const auto fetch = [&] { return process(3).transfer(log::Transfer::snapshot); };
  Position least;
  at_next(Event::snapshot_fetch, [&] {
    fetch()->holds_scan = true;  // So small a table might be written whole before the new epoch has a write.
    least = fetch()->fetched().position;
  });
  run_until([&] { return fetch() && fetch()->fetched().position > least + sizeof(log::Point); });
  process(0).hand_over(1);
  run_until(
      [&] { return std::min(log(kReplica).applied().epoch, log(kReplica + 1).applied().epoch) > first; });
  ASSERT_EQ(count(Event::snapshot_fetch), 1U);
  fetch()->holds_scan = false;
  run_until([&] { return count(Event::reload) == 1; });
  EXPECT_EQ(count(Event::snapshot_fetch), 1U);
  EXPECT_GT(log(3).applied().epoch, first);
  run_until([&] { return log(3).disk().commands_done(); });
  restart_voters();  // Its checkpoint is the snapshot with those writes in place.
  trial->settle();
}

TEST_F(Loading, AVoterThatStopsCleanlyInASnapshotDoesNotKeepItsTable) {
  start();
  damage(3);
  at_next(Event::snapshot_fetch, [&] { cluster().stop(machine(3), kTimeout); });
  trial->settle();
  EXPECT_EQ(count(Event::kept_table), 0U);
}

// Its damaged table stops applying with almost a ring of log waiting, and the new primary's log is longer
// still.
TEST_F(Directed, AVoterWithoutATableMakesRoomForTheOpening) {
  scenario.ring_bytes = 16384;
  scenario.mtu = 9000;
  scenario.frames_per_turn = 1000;  // The voter reads all its frames in the turn before it finds the damage.
  // Otherwise the voters' word would commit the last writes, and no opening would have to.
  scenario.timers.staleness = replication::kLongestSilence;
  start();
  trial->stop_writing();
  run(2);
  submit({.steps = {{writes::Verb::put, 0, {.size = 64}}}});
  run(2);
  kill(4);
  const Position ring_end = log(2).applied().position + scenario.ring_bytes;
  process(2).pause_until(world.now() + kForEver);
  // The first write that it misses then meets damage.
  table::Table& table = process(2).table();
  table.memory().data()[table.view().locate({table::Space::user, kKeys[0]}).offset + table::kKeyOffset] ^=
      std::byte{1};
  submit({.steps = {{writes::Verb::add, 0, {.number = 1}}}});
  run(0.1);
  char fill = 'a';
  const auto write_to = [&](Position end) {
    for (std::size_t key = 0; log(0).end().position < end; key++) {
      const Position before = log(0).end().position;
      submit({.steps = {{writes::Verb::put,
                         static_cast<std::uint8_t>(key % kKeys.size()),
                         {.size = 1800, .fill = fill++}}}});
      while (log(0).end().position == before) trial->run_for(1us);
    }
  };
  write_to(ring_end - 4000);
  while (log(0).acknowledged() < log(0).end().position) trial->run_for(1us);
  impose(fault::Rule{.to = nodes({0}), .drop = 1});
  write_to(ring_end + 1);
  run(0.1);
  kill(0);
  process(2).pause_until(world.now());
  run(0.1);
  ASSERT_FALSE(process(2).peer().table_is_whole());
  ASSERT_GT(log(2).end().position, log(1).applied().position);
  ASSERT_GT(log(1).end().position, log(2).window().to);
  cluster().network.heal();
  run_until([&] { return count(Event::reload) == 1; });
  EXPECT_EQ(count(Event::table_from_disk), 0U);
  EXPECT_EQ(log(2).applied().epoch, Epoch{2});
}

TEST_F(Directed, APrimaryWhoseTableAMajorityHoldsOutlastsTwoStandbysThatDiffer) {
  start();
  for (const NodeId standby : {3, 4}) ASSERT_TRUE(process(standby).make_stray_write());
  run_until([&] { return count(Event::reload) == 2; });
  trial->settle();
  EXPECT_EQ(count(Event::step_down), 0U);
  EXPECT_EQ(count(Event::reload), 2U);
}

TEST_F(Directed, AStandbyThatLosesMostFramesOfALightLoadServesOften) {
  start();
  impose(fault::Rule{.to = nodes({4}), .drop = 0.85});
  run(100);
  int serving = 0;
  for (int step = 0; step < 400; step++) {
    run(0.25);
    serving += process(4).is_serving();
  }
  EXPECT_GT(serving, 200);
  trial->settle();
}

TEST_F(Loading, AGapThatNeverFillsIsFetchedFromAStandby) {
  scenario.send_gap = 500us;
  start();
  impose(fault::Rule{nodes({kReplica}), nodes({0}), 1});
  impose(fault::Burst{.to = nodes({kReplica}), .frames = 2});
  run(4);
  const Position committed = log(0).committed();
  ASSERT_LT(log(kReplica).end().position, committed);
  EXPECT_EQ(count(Event::log_fetch), 0U);
  run_until([&] { return log(kReplica).applied().position >= committed; });
  EXPECT_EQ(count(Event::log_fetch), 1U);
  await_recovery(kReplica);
}

TEST_F(Directed, AFollowerWithAWrongHashNeverCallsItProvenAndCountsItsTableOnce) {
  start();
  stray(1);
  damage(1);
  while (process(1).peer().table_is_whole()) {
    const auto [sequence, hash] = log(1).proven().value();
    ASSERT_EQ(cluster().oracle.find(log(1).applied().epoch, sequence).fate.hash, hash);
    process(1).table().scrubber().run_for(kTimeout);
    trial->run_for(scenario.latency);
  }
  trial->settle();
  EXPECT_EQ(process(1).peer().counters().hash_mismatches, 1U);
}

TEST_F(Directed, AStandbyDoesNotObjectOnBehalfOfATableThatItHasReplaced) {
  start();
  stray(1);
  lose_table(1);
  std::optional<replication::Trust::State> loaded_as;
  world.on_moment = [&](Event event, NodeId) {
    if (event == Event::reload) loaded_as = process(1).peer().trust().state();
  };
  run_until([&] { return loaded_as.has_value(); });
  world.on_moment = nullptr;
  EXPECT_EQ(loaded_as, replication::Trust::State::unproven);
  trial->settle();
}

TEST_F(Loading, ANodeThatFindsDamageItselfSaysSoUntilItHasADonor) {
  start();
  impose(fault::Rule{nodes({kReplica}), nodes({0}), 1});
  lose_table(kReplica);
  run(1);
  EXPECT_EQ(name(process(kReplica).table().publisher().condition()), "damaged");
  cluster().network.heal();
  at_next(Event::snapshot_fetch,
          [&] { EXPECT_EQ(name(process(kReplica).table().publisher().condition()), "loading"); });
  await_recovery(kReplica);
}

TEST_F(Directed, ACleanRestartDoesNotMakeAWrongHashAProvenOne) {
  scenario.nodes = kVoters + 1;
  start();
  for (const NodeId node : {NodeId{1}, NodeId{kVoters}}) {
    const Epoch epoch = log(node).applied().epoch;
    const auto kept = count(Event::kept_table);
    ASSERT_TRUE(process(node).make_stray_write());
    cluster().stop(machine(node), kTimeout);
    cluster().start(machine(node));
    ASSERT_EQ(count(Event::kept_table), kept + 1);
    const auto [sequence, hash] = log(node).proven().value();
    EXPECT_EQ(cluster().oracle.find(epoch, sequence).fate.hash, hash);
    run_until([&] { return process(node).peer().counters().hash_mismatches > 0; });
  }
  trial->settle();
}

TEST_F(Directed, NorDoesAReignInWhichNoStandbyAgreed) {
  start();
  trial->stop_writing();
  run(5);
  const std::uint64_t right = process(1).table().hash();
  stray(1);
  process(0).hand_over(1);
  while (!process(1).peer().is_primary() && world.now() < Instant{1s}) trial->run_for(scenario.latency);
  ASSERT_TRUE(process(1).peer().is_primary());
  while (process(1).peer().is_primary() && world.now() < Instant{1s}) trial->run_for(scenario.latency);
  EXPECT_EQ(log(1).proven().value().hash, right);
  trial->resume_writing();
  trial->settle();
}

TEST_F(Directed, NorDoesAReignThatEndsBecauseWritesCannotBeTakenBack) {
  start();
  const Epoch epoch = log(0).applied().epoch;
  trial->stop_writing();
  run(5);
  Write leave_one_key{.steps = {{writes::Verb::put, 0, {.size = 64}}}};
  for (std::size_t key = 1; key < kKeys.size(); ++key)
    leave_one_key.steps.push_back({writes::Verb::remove, static_cast<std::uint8_t>(key)});
  submit(leave_one_key);
  run(2);
  impose(fault::Rule{.from = nodes({0}), .drop = 1});
  submit({.steps = {{writes::Verb::add, 0, {.number = 1}}}});
  run(0.3);
  table::Table& table = process(0).table();
  ASSERT_TRUE(table.has_unpublished());
  const std::uint64_t right = table.hash();
  damage(0);
  // As a primary does whose commits are stuck, if no scrub has found the damage by then.
  ASSERT_FALSE(table.rewind());
  ASSERT_NE(table.hash(), right);
  while (process(0).peer().is_primary() && world.now() < Instant{1s}) trial->run_for(scenario.latency);
  ASSERT_FALSE(process(0).peer().table_is_whole());
  const auto [sequence, hash] = log(0).proven().value();
  EXPECT_EQ(hash, cluster().oracle.find(epoch, sequence).fate.hash);
  trial->resume_writing();
  trial->settle();
}

// An idle node's hash has agreed at its position already, and a primary goes on showing that one.
TEST_F(Directed, ACopyOfATableWithAnEntryOutsideItsHashDoesNotEnd) {
  start();
  trial->stop_writing();
  run(5);
  for (const NodeId node : {0, 1}) {
    Pipe file;
    snapshot::SnapshotWriter writer(process(node).feed(), {}, 65536);
    // The primary's scan meets the entry, and the standby's has passed.
    for (run(0.1); node != 0 && !writer.has_scanned();) writer.step(file.sink());
    ASSERT_TRUE(process(node).make_stray_write());
    const auto finish = [&] {
      for (int tries = 0; tries < 100 && writer.step(file.sink()) != snapshot::SnapshotWriter::Step::done;
           tries++)
        run(0.1);
    };
    EXPECT_THROW(finish(), Error) << node;
  }
}

}  // namespace
}  // namespace tidecast::sim
