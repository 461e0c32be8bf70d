#pragma once

#include "sim/tcp.hpp"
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

  // A TCP connection goes straight to its receiver, so it competes only in its sender's queue.
  Tcp::Bottleneck bottleneck(NodeId sender);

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
