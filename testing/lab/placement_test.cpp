#include "lab/placement.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "base/error.hpp"

namespace tidecast::lab {
namespace {

using testing::ElementsAre;

template <class T>
std::vector<T> first(std::size_t count) {
  std::vector<T> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

void expect_sound(const Placement& placement, const std::vector<NodeId>& nodes) {
  ASSERT_EQ(placement.nodes.size(), nodes.size());
  std::vector<NodeId> fed;
  std::vector<Seat> seats = placement.nodes;
  for (const Placement::Worker& worker : placement.workers) {
    EXPECT_FALSE(worker.nodes.empty());
    fed.insert(fed.end(), worker.nodes.begin(), worker.nodes.end());
    seats.push_back(worker.seat);
  }
  std::ranges::sort(fed);
  EXPECT_EQ(fed, nodes);

  std::multiset<std::optional<int>> used(placement.background_cores.begin(),
                                         placement.background_cores.end());
  used.insert(placement.client_cores.begin(), placement.client_cores.end());
  for (const int core : placement.sequencer_cores) seats.push_back({core, placement.idle});
  for (const int core : placement.sender_cores) seats.push_back({core, placement.idle});
  for (const Seat& seat : seats) used.insert(seat.core);
  for (const Seat& seat : seats) {
    EXPECT_TRUE(seat.idle != Idle::spin || used.count(seat.core) == 1) << "a spinning thread shares its core";
  }
  EXPECT_FALSE(placement.spare_cores.empty());
  EXPECT_FALSE(placement.background_cores.empty());
}

TEST(Placement, EveryLabFitsEveryMachine) {
  for (std::size_t cores = 1; cores <= 48; ++cores) {
    for (const auto& nodes : {first<NodeId>(5), first<NodeId>(17), first<NodeId>(65), {0}, {3, 9}, {40}}) {
      for (const std::optional<Idle> idle : {std::optional<Idle>(), {Idle::spin}, {Idle::sleep}}) {
        SCOPED_TRACE(fmt::format("{} cores, {} nodes", cores, nodes.size()));
        expect_sound(place(nodes, {.cores = first<int>(cores), .idle = idle}), nodes);
      }
    }
  }
}

TEST(Placement, ASmallMachineSleeps) {
  const Placement placement = place(first<NodeId>(7), {.cores = {0, 1}});
  EXPECT_EQ(placement.idle, Idle::sleep);
  ASSERT_EQ(placement.workers.size(), 2);
  EXPECT_THAT(placement.workers[0].nodes, ElementsAre(1, 3, 0, 6));
  EXPECT_THAT(placement.workers[1].nodes, ElementsAre(2, 4, 5));
}

TEST(Placement, StandbysLeaveThreeMoreCoresToACrowd) {
  const Placement placement = place(first<NodeId>(65), {.cores = first<int>(32)});
  EXPECT_EQ(placement.nodes[0].idle, Idle::spin);
  ASSERT_EQ(placement.workers.size(), 2 + 23);
  EXPECT_THAT(placement.workers[0].nodes, ElementsAre(1, 0));
  EXPECT_THAT(placement.workers[1].nodes, ElementsAre(2));
  EXPECT_THAT(placement.workers.back().nodes, ElementsAre(4, 48));
  for (const Placement::Worker& worker : placement.workers) {
    for (const NodeId node : worker.nodes)
      EXPECT_EQ(placement.nodes[node].core == worker.seat.core, node != 0);
  }
}

TEST(Placement, ForFailOverALargeMachineGivesVotersTheirOwnCoresAndWorkers) {
  const Placement placement = place(first<NodeId>(65), {.cores = first<int>(32), .for_fail_over = true});
  EXPECT_THAT(placement.workers[0].nodes, ElementsAre(1, 2, 3, 4, 0));
  EXPECT_EQ(placement.spare_cores.size(), 4);
  for (NodeId voter = 0; voter < kVoters; ++voter) EXPECT_EQ(placement.nodes[voter].idle, Idle::spin);
  for (const Placement::Worker& worker : std::span(placement.workers).subspan(1)) {
    EXPECT_EQ(worker.nodes.size(), 3);
    for (const NodeId node : worker.nodes) EXPECT_EQ(placement.nodes[node].core, worker.seat.core);
  }
}

TEST(Placement, WithEightReplicasEveryNodeAndEveryWorkerHasACore) {
  const Placement placement = place(first<NodeId>(9), {.cores = first<int>(32)});
  for (const Seat& seat : placement.nodes) EXPECT_EQ(seat.idle, Idle::spin);
  for (const Placement::Worker& worker : placement.workers) {
    EXPECT_EQ(worker.seat.idle, Idle::spin);
    EXPECT_LE(worker.nodes.size(), 2);
  }
  expect_sound(placement, first<NodeId>(9));
}

TEST(Placement, CatchUpTakesTheLogsCoreOnlyWhereItIsShortOfOthers) {
  const Placement large = place(first<NodeId>(65), {.cores = first<int>(32)});
  EXPECT_THAT(large.log_cores, ElementsAre(0));
  EXPECT_THAT(large.background_cores, ElementsAre(1, 2));
  EXPECT_THAT(large.spare_cores, ElementsAre(3, 4, 1, 2));
  EXPECT_THAT(place(first<NodeId>(65), {.cores = first<int>(32), .spare = 3}).background_cores,
              ElementsAre(1, 0));
}

TEST(Placement, SeveralSequencersGetASenderAndASealer) {
  EXPECT_TRUE(place(first<NodeId>(5), {.cores = first<int>(32)}).sender_cores.empty());
  const Placement placement = place(first<NodeId>(5), {.cores = first<int>(32), .sequencer_cores = 3});
  EXPECT_EQ(placement.sender_cores.size(), 2);
  expect_sound(placement, first<NodeId>(5));
}

TEST(Placement, RefusesMoreCoresThanThereAre) {
  EXPECT_THROW(place(first<NodeId>(5), {.cores = first<int>(8), .spare = 8}), Error);
}

}  // namespace
}  // namespace tidecast::lab
