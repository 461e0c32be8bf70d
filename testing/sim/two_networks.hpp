#pragma once

#include <deque>

#include "link/arbiter.hpp"
#include "sim/network.hpp"

namespace tidecast::sim {

// One process's links to networks A and B. Frames are sealed, opened and put in order by the product's code.
class TwoNetworks {
 public:
  TwoNetworks(Network& network, const Scenario& scenario, const Port& port, Instant now);

  link::Arbiter& arbiter() { return arbiter_; }
  // Puts a frame in that side's receive ring.
  void arrive(std::size_t side, Frame frame) { cables_[side].ring.push_back(std::move(frame)); }
  // Whether the arbiter could take a frame now. If not, it may still be waiting for one until its wakeup().
  bool is_readable() const;

 private:
  struct Cable final : link::Link {
    Cable(Network& the_network, std::size_t the_side, std::size_t mtu)
        : network(the_network), side(the_side), room(mtu + frame::kEthernetHeaderBytes) {}

    Bytes receive() override;
    MutableBytes reserve() override { return room; }
    void queue(std::size_t size) override;
    void flush() override {}
    int fd() const override { return static_cast<int>(side); }
    frame::Mac mac() const override { return {}; }
    std::size_t mtu() const override { return room.size() - frame::kEthernetHeaderBytes; }
    std::uint64_t ring_drops() override { return 0; }

    Network& network;
    std::size_t side;
    Buffer room;
    std::deque<Frame> ring;
    Frame received;
  };

  std::array<Cable, frame::kSides> cables_;
  link::Arbiter arbiter_;
};

}  // namespace tidecast::sim
