#pragma once

#include "sim/world.hpp"

namespace tidecast::sim {

// Machines joined by slow trunks: node 0 is a leaf on node 1, and any other node hangs from the one with half
// its number. All that a machine sends or forwards waits in one queue, which drops what does not fit.
class Tree {
 public:
  struct Shape {
    std::vector<double> bytes_per_second;  // That each machine can send.
    Duration hop{};
    Duration queue{};               // The longest wait in one.
    std::uint64_t table_bytes = 0;  // What a snapshot weighs, besides the writes that are made meanwhile.
  };
  Tree(World& world, Shape shape);

  const Shape& shape() const { return shape_; }

  // Calls `arrive` at each receiver that the frame reaches, when it does. `to` may be kEveryone.
  using Arrive = std::function<void(NodeId)>;
  void carry(NodeId from, NodeId to, std::size_t bytes, Arrive arrive);

  // A TCP connection. It goes straight to its receiver, so it competes only in its sender's queue.
  class Flow {
   public:
    Flow(Tree& tree, NodeId sender, std::size_t packet_bytes);
    // How many of `wanted` bytes have got through since the last call.
    std::size_t carry(std::size_t wanted);

   private:
    Tree& tree_;
    NodeId sender_;
    std::size_t packet_bytes_;
    double window_ = 10, credit_ = 0;  // In packets.
    Instant last_call_;
    std::optional<Instant> recovers_;  // From its last loss.
  };

 private:
  struct Parcel {
    NodeId to;
    std::size_t bytes;
    Arrive arrive;
  };

  void forward(NodeId at, NodeId came_from, const std::shared_ptr<Parcel>& parcel);
  Duration wait_at(NodeId machine) const;
  // False if the queue is full.
  bool enqueue(NodeId machine, std::size_t bytes);

  World& world_;
  Shape shape_;
  std::vector<Instant> busy_until_;
};

}  // namespace tidecast::sim
