// More elections in a row than a history holds, none of whose epochs opens.
#include "sim/ailments.hpp"
#include "sim/test_directed.hpp"
#include "table/spans.hpp"

namespace tidecast::sim {
namespace {

constexpr std::uint64_t kElections = log::History::kMost + 2;

class UnopenedEpochs : public Directed {
 protected:
  void start_idle() {
    start();
    trial->stop_writing();
    run(5);
  }
  void drop(const fault::NodeSet& from, const fault::NodeSet& to, double share = 1) {
    impose(fault::Rule{from, to, share});
  }
  void cut(NodeId node) {
    drop(nodes({node}), fault::everyone());
    drop(fault::everyone(), nodes({node}));
  }
  void link(const fault::NodeSet& group) { drop(group, group, 0); }
  bool leads(NodeId node) { return process(node).peer().is_primary(); }
  bool warns_of_its_ring(NodeId node) {
    return std::ranges::any_of(
        process(node).peer().warnings(process(node).clock().now()),
        [](const auto& text) { return text.find("raise `retransmit_buffer`") != std::string::npos; });
  }

  // After a power cut, node 4 starts empty again and again, and lasts only until it has voted.
  void fail_elections_by_all_five(const std::function<bool()>& is_enough) {
    for (NodeId voter = 0; voter < kVoters; voter++) kill(voter);
    for (NodeId voter = 0; voter < 4; voter++) cluster().start(machine(voter));
    while (!is_enough()) {
      machine(4).folder = {};
      cluster().start(machine(4));
      at_next(Event::all_five_election, [&] { kill(4); });
      run_until([&] { return !cluster().primary(); });
    }
  }

  // Only nodes 0, 1 and 2 get it, and node 2 does not hear that it is committed. Returns its end.
  Position acknowledge_narrowly() {
    cut(3);
    cut(4);
    drop(nodes({1}), nodes({0}));
    const auto batch = submit({.steps = {{writes::Verb::put, 0, {.size = 1000, .fill = 'a'}}}});
    run_until([&] { return waiting() > 0 && log(2).synced() == log(0).end().position; });
    trial->run_for(2 * scenario.timers.heartbeat);
    drop(fault::everyone(), nodes({2}));
    link(nodes({0, 1}));
    run_until([&] { return batch->state == Batch::State::answered; });
    EXPECT_EQ(batch->outcomes.at(0).status, writes::Status::done);
    EXPECT_LT(log(2).applied().position, log(2).end().position);
    return log(2).end().position;
  }
};

TEST_F(UnopenedEpochs, AVoterThatWonThemKeepsAnAcknowledgedWriteUnderAPrimaryThatHasNotAppliedIt) {
  start_idle();
  const Position written = acknowledge_narrowly();
  cut(0);
  cut(2);
  impose(stifling(1));
  for (std::uint64_t won = 0; won < kElections; won++) {
    link(nodes({1, 3, 4}));
    run_until([&] { return leads(1); });
    drop(nodes({4}), nodes({1}));
    run_until([&] { return !leads(1); });
  }

  cut(1);
  impose(stifling(2));
  link(nodes({2, 3, 4}));
  run_until([&] { return leads(2); });
  impose(fault::Rule{.from = nodes({1}), .mtu = scenario.mtu});
  link(nodes({1, 2}));
  run(20);
  EXPECT_EQ(log(1).end().position, written);
  EXPECT_EQ(count(Event::snapshot_fetch), 0U);
  settle_idle();
}

TEST_F(UnopenedEpochs, AnEmptyVoterThatTheOpeningNeedsGetsItsSnapshot) {
  start_idle();
  fail_elections_by_all_five([&] { return count(Event::all_five_election) > kElections; });
  ASSERT_GT(log(0).end().history.entries().front().epoch, log(0).applied().epoch);
  settle_idle();
}

TEST_F(UnopenedEpochs, DoNotDiscardTheWritesBeforeThem) {
  start();
  restart_voters();
  run(2);
  trial->await_answers();
  trial->stop_writing();
  run(5);
  const Sequence written = log(0).applied().sequence;
  fail_elections_by_all_five([&] { return count(Event::all_five_election) > table::kMaxOldSpans + 10; });
  settle_idle();
  for (NodeId voter = 0; voter < kVoters; voter++) {
    EXPECT_FALSE(process(voter).table().is_discarded(written));
    EXPECT_TRUE(process(voter).table().is_discarded(written.next()));
    // One for each power cut, so no number of elections brings the limit nearer.
    const auto spans = process(voter).table().find({table::Space::system, table::kSpansKey});
    EXPECT_EQ(spans.value().value.size(), 2 * sizeof(table::Span));
  }
}

TEST_F(UnopenedEpochs, ComeEverMoreSlowlyAndLeaveRoomForTheOneThatOpens) {
  scenario.ring_bytes = 32 << 10;
  start_idle();
  const Instant end = world.now() + 2000 * kTimeout;
  fail_elections_by_all_five([&] { return world.now() > end || log(0).is_full(); });
  ASSERT_GT(count(Event::all_five_election), 80U);
  settle_idle();
}

TEST_F(UnopenedEpochs, AreWarnedOfBeforeTheyFillTheRing) {
  scenario.ring_bytes = 16 << 10;
  start_idle();
  fail_elections_by_all_five([&] { return warns_of_its_ring(0); });
  EXPECT_FALSE(log(0).is_full());
  cluster().start(machine(4));
  run(200);
  EXPECT_TRUE(process(0).is_serving());
  EXPECT_FALSE(warns_of_its_ring(0));
}

// As release 0.5.1 could leave one. This ring is so small that it is full before elections are slowed.
TEST_F(UnopenedEpochs, ARingThatIsFullOfThemIsWarnedOfAndALargerOneHelps) {
  scenario.ring_bytes = 8 << 10;
  start_idle();
  fail_elections_by_all_five([&] { return log(0).is_full(); });
  EXPECT_TRUE(warns_of_its_ring(0));
  cluster().doubled.set();
  restart_voters();
  run(2);
  settle_idle();
}

}  // namespace
}  // namespace tidecast::sim
