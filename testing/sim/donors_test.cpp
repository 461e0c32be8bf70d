// Which donors a primary names for snapshots.
#include "sim/test_directed.hpp"

namespace tidecast::sim {
namespace {

class ChoiceOfDonors : public Directed {
 protected:
  // A snapshot takes several of the spans over which its rate is measured.
  void start_with(NodeId plain_replicas) {
    scenario.nodes = kVoters + plain_replicas;
    scenario.timers.transfer_idle = 16 * kTimeout;
    start();
    trial->stop_writing();
    run(5);
    for (std::uint8_t key = 0; key < static_cast<std::uint8_t>(kKeys.size()); key++) {
      const auto batch = submit({.steps = {{writes::Verb::put, key, {.size = 40'000, .fill = 'x'}}}});
      run_until([&] { return batch->state == Batch::State::answered; });
    }
    run(10);
    cluster().transfer_step = 3 * kTimeout / 2;
  }
  Fetch* fetch(NodeId node) {
    return machine(node).process ? process(node).transfer(log::Transfer::snapshot) : nullptr;
  }
  NodeId donor_of(NodeId node) {
    NodeId donor = 0;
    while (!machine(donor).process || !fetch(node)->is_from(process(donor))) donor++;
    return donor;
  }
  // Its snapshot lasts until the test ends. Returns the donor, once that has reported.
  NodeId begin_lasting_snapshot(NodeId node) {
    lose_table(node);
    run_until([&] { return fetch(node) != nullptr; });
    fetch(node)->slow_down(10);
    const NodeId donor = donor_of(node);
    run(3);
    return donor;
  }
};

TEST_F(ChoiceOfDonors, EachGetsItsOwnWhileAnyIsIdle) {
  start_with(6);
  std::set<NodeId> donors;
  for (NodeId node = kVoters; node < kVoters + 3; node++) donors.insert(begin_lasting_snapshot(node));
  EXPECT_EQ(donors, (std::set<NodeId>{kVoters + 3, kVoters + 4, kVoters + 5}));
}

TEST_F(ChoiceOfDonors, AVoterSharesItsDonorWithNobody) {
  start_with(3);
  const NodeId of_voter = begin_lasting_snapshot(1);
  // The last finds no idle donor.
  for (NodeId node = kVoters; node < kVoters + 3; node++) cluster().kill(machine(node), 0s);
  for (NodeId node = kVoters; node < kVoters + 3; node++) {
    run_until([&] { return fetch(node) != nullptr; });
    EXPECT_NE(donor_of(node), of_voter);
  }
}

TEST_F(ChoiceOfDonors, ASlowOneIsLeft) {
  start_with(4);
  lose_table(kVoters);
  run_until([&] { return count(Event::reload) == 1; });
  const NodeId slow = begin_lasting_snapshot(kVoters + 1);
  run_until([&] { return !fetch(kVoters + 1) || donor_of(kVoters + 1) != slow; });
  EXPECT_EQ(count(Event::reload), 1U);
  run_until([&] { return count(Event::reload) == 2; });
  EXPECT_GE(count(Event::snapshot_fetch), 3U);
  EXPECT_EQ(count(Event::failed_transfer), 0U);
}

TEST_F(ChoiceOfDonors, ALoneSlowTransferGoesOn) {
  start_with(4);
  begin_lasting_snapshot(kVoters);
  run(80);
  EXPECT_EQ(count(Event::snapshot_fetch), 1U);
}

}  // namespace
}  // namespace tidecast::sim
