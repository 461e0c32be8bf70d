// Reads while the primary is silent. The oracle checks every deadline that the voters' word gives.
#include "sim/site.hpp"
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

constexpr NodeId kReplica = kVoters, kOtherReplica = kVoters + 1;
constexpr Duration kStep = 20us, kStaleness = 1ms;

class VotersWord : public Directed {
 protected:
  void SetUp() override {
    scenario.nodes = kVoters + 2;
    scenario.timers = {};
    scenario.timers.election = scenario.timers.failover = 40ms;  // Longer than the voters' word lasts.
  }
  void start_serving() {
    start();
    run_until([&] { return refusing(fault::everyone(), kTimeout) == 0us; });
  }
  void start_idle() {
    start_serving();
    trial->stop_writing();
    run(5);
  }
  // For how long any of those nodes refuses, in the time that follows.
  Duration refusing(const fault::NodeSet& watched, Duration length) {
    Duration refused{};
    for (const Instant end = world.now() + length; world.now() < end;) {
      trial->run_for(kStep);
      const auto refuses = [&](const Machine& each) {
        return watched[each.node] && !each.process->is_serving();
      };
      if (std::ranges::any_of(cluster().machines, refuses)) refused += kStep;
    }
    return refused;
  }
  void expect_refusal_within_the_bound(NodeId node) {
    trial->run_for(kStaleness);
    EXPECT_EQ(refusing(nodes({node}), 10ms), 10ms);
  }
  void cut(const fault::NodeSet& from, const fault::NodeSet& to) {
    impose(fault::Rule{.from = from, .to = to, .drop = 1});
  }
  // Returns when the primary has applied it, or else when it has reached the others.
  Sequence write() {
    submit({.steps = {{writes::Verb::put, 0, {.size = 800}}}});
    trial->run_for(10 * kStep);
    return log(0).end().sequence;
  }

  const fault::NodeSet followers = ~nodes({0});
};

class Fault : public VotersWord, public testing::WithParamInterface<std::tuple<std::string, bool>> {};

TEST_P(Fault, OfThePrimaryRefusesNoRead) {
  const auto& [fault, confirms_reads] = GetParam();
  scenario.timers = {.confirm_reads = confirms_reads};
  scenario.timers.set_failover(true);
  scenario.send_gap = 50us;
  start_serving();
  const Epoch before = cluster().oracle.newest_epoch();
  if (fault == "stall") process(0).pause_until(world.now() + 3ms);
  if (fault == "freeze") process(0).pause_until(world.now() + 30ms);
  if (fault == "death") cluster().crash(machine(0), kForEver);
  if (fault == "loss") kill(0);
  if (fault == "cut") impose(fault::Partition{nodes({0})});
  EXPECT_EQ(refusing(followers, 50ms), 0us);
  EXPECT_EQ(cluster().oracle.newest_epoch() > before, fault != "stall");
  trial->settle();
}

INSTANTIATE_TEST_SUITE_P(VotersWord, Fault,
                         testing::Combine(testing::Values("stall", "freeze", "death", "loss", "cut"),
                                          testing::Bool()));

TEST_F(VotersWord, ConfirmsReadsThatBeginInTheSilence) {
  scenario.timers.confirm_reads = true;
  start_serving();
  kill(0);
  for (int read = 0; read < 20; read++) {
    const Instant began = process(kReplica).clock().now();
    trial->run_for(kStaleness);
    EXPECT_TRUE(process(kReplica).table().view().header().confirms(began));
  }
}

TEST_F(VotersWord, ANodeCanBeginToConfirmReadsWhileItRuns) {
  start_serving();
  for (const NodeId node : {NodeId{0}, NodeId{1}, kReplica}) {
    process(node).peer().confirm_reads();
    const table::Header& header = process(node).table().view().header();
    for (int read = 0; read < 20; read++) {
      const Instant began = process(node).clock().now();
      EXPECT_FALSE(header.confirms(began));
      run_until([&] { return header.confirms(began); });
    }
  }
  trial->settle();
}

TEST_F(VotersWord, LastsFor25msAndNoLonger) {
  start_serving();
  kill(0);
  EXPECT_EQ(refusing(followers, 24ms), 0us);
  expect_refusal_within_the_bound(kReplica);
  const std::uint64_t asked = process(kReplica).peer().counters().inquiries;
  run(1);
  EXPECT_EQ(process(kReplica).peer().counters().inquiries, asked);
}

TEST_F(VotersWord, IsNotAskedForWhileThePrimaryIsHeard) {
  start_serving();
  const std::uint64_t asked = process(kReplica).peer().counters().inquiries;
  run(50);
  EXPECT_EQ(process(kReplica).peer().counters().inquiries, asked);
}

TEST_F(VotersWord, IsSeldomAskedForOnceSilencesKeepComing) {
  start_idle();
  const auto inquiries_in_stalls = [&](int stalls) {
    const std::uint64_t before = process(kReplica).peer().counters().inquiries;
    for (int stall = 0; stall < stalls; stall++) {
      process(0).pause_until(world.now() + kStaleness);
      trial->run_for(2 * kStaleness);
    }
    return process(kReplica).peer().counters().inquiries - before;
  };
  EXPECT_GT(inquiries_in_stalls(100), 100U);
  EXPECT_LE(inquiries_in_stalls(100), 21U);
}

TEST_F(VotersWord, CountsFromTheAskingHoweverLateTheAnswers) {
  start_idle();
  cut(nodes({0}), nodes({kReplica}));
  impose(fault::Rule{.to = nodes({kReplica}), .delay = 800us});
  run(2);
  write();
  expect_refusal_within_the_bound(kReplica);
}

TEST_F(VotersWord, OfTwoThatLackACommittedWriteIsNotEnough) {
  start_idle();
  cut(nodes({0}), nodes({3, 4, kReplica}));
  const Sequence written = write();
  ASSERT_EQ(log(0).applied().sequence, written);
  expect_refusal_within_the_bound(kReplica);
}

TEST_F(VotersWord, OfAVoterThatRestartedWithAnOldFolderDoesNotCount) {
  start_idle();
  cut(nodes({0}), nodes({3, 4, kReplica}));
  const Folder before = machine(1).folder;
  const Sequence written = write();
  ASSERT_EQ(log(0).applied().sequence, written);
  cut(nodes({0}), nodes({1}));
  cluster().kill(machine(1), kStaleness);
  machine(1).folder = before;
  expect_refusal_within_the_bound(kReplica);
  EXPECT_LT(log(1).end().sequence, written);
}

// The old process of node 1 lives on, and still thinks itself joined.
TEST_F(VotersWord, OfAReplacedVoterDoesNotCount) {
  start_idle();
  Process& replaced = process(1);
  replaced.pause_until(world.now() + kForEver);
  Machine& twin = cluster().add_machine(1, machine(1).folder);
  cluster().start(twin);
  run_until([&] { return twin.process && twin.process->is_serving(); });
  cut(nodes({0}), nodes({3, 4, kReplica}));
  const Sequence written = write();
  ASSERT_EQ(log(0).applied().sequence, written);
  cluster().kill(twin, kForEver);
  cut(nodes({0}), nodes({1}));
  replaced.drop_frames();
  replaced.pause_until(world.now());
  expect_refusal_within_the_bound(kReplica);
  EXPECT_TRUE(replaced.peer().log().joined());
}

TEST_F(VotersWord, CommitsWhatThreeStandbysHaveConfirmed) {
  start_idle();
  cut(fault::everyone(), nodes({0}));
  cut(nodes({0}), nodes({4}));
  const Sequence written = write();
  kill(0);
  EXPECT_EQ(refusing(nodes({1, 2, 3, kReplica}), 10ms), 0us);
  EXPECT_EQ(log(kReplica).applied().sequence, written);
}

TEST_F(VotersWord, CommitsNothingThatOneStandbyHasConfirmed) {
  start_idle();
  cut(nodes({0}), nodes({2, 3, 4}));
  const Sequence written = write();
  kill(0);
  run(5);
  ASSERT_EQ(log(kReplica).end().sequence, written);
  EXPECT_LT(log(kReplica).applied().sequence, written);
}

// The primary hears one standby that has the write, and one that gets its heartbeats but not the write.
TEST_F(VotersWord, ThatCommitsAWriteLeavesNoNodeServingWithoutIt) {
  start_idle();
  cut(nodes({2, 3}), nodes({0}));
  impose(fault::Rule{.from = nodes({0}), .to = nodes({4}), .mtu = 700});
  const Sequence written = write();
  cut(nodes({0}), nodes({kReplica}));
  run(0.5);
  ASSERT_EQ(log(kReplica).applied().sequence, written);
  ASSERT_LT(log(0).applied().sequence, written);
  expect_refusal_within_the_bound(kOtherReplica);
}

TEST_F(VotersWord, EndsWithAPowerCut) {
  start_serving();
  restart_voters();
  expect_refusal_within_the_bound(kReplica);
  trial->settle();
}

// The answers that it had before would still look recent.
TEST_F(VotersWord, EndsWithAHoldThatShows) {
  start_idle();
  cut(nodes({0}), nodes({kReplica}));
  run(1);
  ASSERT_TRUE(process(kReplica).is_serving());
  cluster().clock_faults.hold(process(kReplica), 2 * kStaleness, true);
  write();
  run(1);
  EXPECT_EQ(refusing(nodes({kReplica}), 10ms), 10ms);
}

// Whether the voters hear that their site has closed.
class StrictPair : public Directed, public testing::WithParamInterface<bool> {
 protected:
  void pass(Duration time) { world.run_until(world.now() + time); }
  void await(const std::function<bool()>& holds) {
    for (const Instant limit = world.now() + 5s; !holds(); pass(500us)) {
      if (world.now() > limit) fail("the scenario is stuck");
    }
  }
};

// Its own clock says that the lease has hardly begun, and no log shows that it has ended.
TEST_P(StrictPair, WhoseLeaseHasEndedConfirmsNoReadOfAHeldReplica) {
  scenario.nodes = kVoters + 1;
  scenario.timers.confirm_reads = true;
  const Duration lease = scenario.timers.site_lease = 200ms;
  SitesOracle oracle(world);
  Site live(world, scenario, oracle, 'A', nullptr);
  std::optional<Seed> seed;
  await([&] { return (seed = live.make_seed()).has_value(); });
  Site warm(world, scenario, oracle, 'B', &seed.value());
  live.connect(warm);
  warm.connect(live);
  live.heal();
  warm.heal();
  live.stop_writing();
  pass(lease / 2);
  const Process& primary = *live.cluster.primary();
  live.liaison()->begin(live.cluster.primary()->clock().now(), {site::Order::Kind::pair, true});
  pass(lease / 2);
  Process& replica = *live.cluster.machines[kReplica].process;
  const auto serves_a_read = [&] {
    const Instant began = replica.clock().now();
    pass(kStaleness);
    return replica.is_serving() && replica.table().view().header().confirms(began);
  };
  ASSERT_TRUE(live.record().strict);
  ASSERT_TRUE(serves_a_read());

  const auto cut = [&](const fault::NodeSet& from, const fault::NodeSet& to) {
    live.cluster.network.impose(fault::Rule{.from = from, .to = to, .drop = 1}, kForEver);
  };
  cut(nodes({primary.node}), nodes({kReplica}));
  if (!GetParam()) cut(~nodes({kReplica}), ~nodes({kReplica}));
  live.cut_link(kForEver);
  ASSERT_TRUE(live.cluster.clock_faults.hold(replica, 2 * lease));
  pass(2 * lease + kStep);
  for (int read = 0; read < 10; read++) EXPECT_FALSE(serves_a_read());
}

INSTANTIATE_TEST_SUITE_P(VotersWord, StrictPair, testing::Bool());

}  // namespace
}  // namespace tidecast::sim
