#include "lab/switch.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "lab/namespaces.hpp"
#include "lab/parallel.hpp"

namespace tidecast::lab {
namespace {

using frame::Kind;
using testing::ElementsAre;
using testing::IsEmpty;
using Counters = std::vector<std::uint64_t>;

// Before any thread starts.
[[maybe_unused]] const bool is_privileged = (gain_privileges({}), true);

// Twelve nodes on two sleeping workers, which feed the odd and the even ones by turns.
class Segment : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 12;

  Segment() {
    in_parallel(kNodes, [&](NodeId node) {
      in_network(network.namespace_of(node),
                 [&] { links[node] = link::open({.interface = network.interface_of(node)}); });
    });
  }
  ~Segment() override {
    in_parallel(kNodes, [&](NodeId node) { links[node].reset(); });
  }

  void send(NodeId from, std::uint64_t counter, frame::Mac to = frame::kBroadcast, Kind kind = Kind::data) {
    link::Link& link = *links[from];
    store_at(link.reserve().data(), frame::Header{.destination = to,
                                                  .source = link.mac(),
                                                  .ether_type = frame::kEtherTypeBigEndian,
                                                  .kind = kind,
                                                  .counter = counter});
    link.queue(100);
    link.flush();
  }

  // The counters of the frames that `node` receives, up to and without `last`.
  Counters receive_until(NodeId node, std::uint64_t last) {
    Counters counters;
    for (const Instant deadline = Clock::now() + 30s; Clock::now() < deadline;) {
      Bytes frame = links[node]->receive();
      const auto header = take<frame::Header>(frame);
      if (!header) {
        Doorbell().wait(1s, links[node]->fd());
      } else if (header->counter == last) {
        return counters;
      } else {
        counters.push_back(header->counter);
      }
    }
    ADD_FAILURE() << "node " << node << " never got frame " << last;
    return counters;
  }

  const std::vector<NodeId> nodes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
  const Network network{nodes, {.mtu = 1500}};
  std::array<std::unique_ptr<link::Link>, kNodes> links;
  Switch fabric{network, {}, place(nodes, {.cores = {0, 1}})};
};

TEST_F(Segment, BroadcastsReachAllOthersInOrderLapAfterLap) {
  for (std::uint64_t start = 0; start < 5000; start += 500) {
    Counters sent(499);
    std::iota(sent.begin(), sent.end(), start);
    for (std::uint64_t counter = start; counter < start + 500; ++counter) send(2, counter);
    for (const NodeId node : nodes) {
      if (node == 2) continue;
      ASSERT_EQ(receive_until(node, start + 499), sent) << node;
    }
  }
  EXPECT_THAT(links[2]->receive(), IsEmpty());
  EXPECT_EQ(fabric.counts().overflowed, 0);
}

TEST_F(Segment, UnicastFloodsOnlyUntilItsReceiverIsLearnt) {
  send(7, 1, links[8]->mac());
  receive_until(8, 1);
  send(8, 2, links[7]->mac());
  receive_until(7, 2);
  send(7, 3, links[8]->mac());
  send(7, 4);
  EXPECT_THAT(receive_until(8, 4), ElementsAre(3));
  EXPECT_THAT(receive_until(9, 4), ElementsAre(1));
}

TEST_F(Segment, ABurstTakesTheSameFramesOnEveryWorker) {
  fabric.inject(fault::Burst{.to = fault::NodeSet().set(5).set(6), .frames = 3});
  send(0, 1, frame::kBroadcast, Kind::heartbeat);
  send(0, 2);
  send(0, 3, frame::kBroadcast, Kind::heartbeat);
  for (std::uint64_t counter = 4; counter <= 7; ++counter) send(0, counter);
  EXPECT_THAT(receive_until(5, 7), ElementsAre(1, 6));
  EXPECT_THAT(receive_until(6, 7), ElementsAre(1, 6));
  EXPECT_THAT(receive_until(7, 7), ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(Segment, HeldFramesAreOvertakenUntilHealed) {
  fabric.inject(fault::Rule{
      .from = fault::NodeSet().set(0), .to = fault::NodeSet().set(5), .duplicate = 1, .delay = 1h});
  send(0, 1);
  receive_until(7, 1);  // From the same worker, which has therefore met the frame before it is healed.
  send(1, 2);
  EXPECT_THAT(receive_until(5, 2), IsEmpty());
  send(1, 3);
  EXPECT_THAT(receive_until(5, 3), IsEmpty());
  fabric.inject(fault::Heal{});
  send(1, 4);
  EXPECT_THAT(receive_until(5, 4), ElementsAre(1, 1));
}

TEST_F(Segment, AStalledReaderLosesFramesAndHoldsUpNobody) {
  std::optional<Ingress> ring;
  in_network(network.hub(), [&] { ring.emplace(Network::hub_interface(0), Traffic::all, 1500, 64); });
  const auto next_counter = [&](Ingress::Cursor& cursor) {
    std::optional<Arrival> arrival;
    for (const Instant deadline = Clock::now() + 30s; !arrival && Clock::now() < deadline;) {
      arrival = ring->read(cursor);
    }
    return load<frame::Header>(arrival.value().frame.data()).counter;
  };
  Ingress::Cursor leading, stalled;
  for (std::uint64_t counter = 0; counter < 1000; ++counter) {
    send(0, counter);
    ASSERT_EQ(next_counter(leading), counter);
    ring->release(leading);
  }
  const std::uint64_t resumed_at = next_counter(stalled);
  EXPECT_GT(resumed_at, 1000 - 64);
  EXPECT_EQ(stalled.lost, resumed_at);
  EXPECT_EQ(ring->take_drops(), 0);
}

}  // namespace
}  // namespace tidecast::lab
