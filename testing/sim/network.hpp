#pragma once

#include <list>
#include <memory>

#include "fault/injector.hpp"
#include "frame/header.hpp"
#include "sim/scenario.hpp"

namespace tidecast::sim {

// A frame::Header and a body, in clear. A frame that the fault layer damages is dropped, as the envelope
// would drop it. Duplicates are let through, which the envelope allows only for an incarnation that it has
// forgotten.
using Frame = std::shared_ptr<const Buffer>;

// One process's connection to the segment.
class Port {
 public:
  Port(NodeId number, Incarnation drawn) : node(number), incarnation(drawn) {}
  virtual ~Port() = default;
  virtual void receive(Instant arrival, const Frame& frame) = 0;

  const NodeId node;
  const Incarnation incarnation;
  frame::Affiliation affiliation;
};

// The segment, behind the lab's fault layer. Of its faults, only partitions act on a tree.
class Network {
 public:
  Network(World& world, const Scenario& scenario);

  Tree* tree() { return tree_ ? &*tree_ : nullptr; }
  void attach(Port& port);
  void detach(const Port& port);
  void send(const Port& from, NodeId to, frame::Kind kind, Bytes head, Bytes tail);
  bool is_cut(NodeId one, NodeId other) const {
    return injector_.is_cut(one, other) || injector_.is_cut(other, one);
  }

  void impose(const fault::Change& change, Duration length);
  // Sends some frames of the past again.
  void replay();
  void forget_past() { past_ = {}; }
  void heal();

 private:
  struct Imposed {
    fault::Change change;
    Instant until;
  };
  // A fair sample of one kind's frames.
  struct Sample {
    std::uint64_t seen = 0;
    std::array<Frame, 8> frames;
  };

  void carry(const Frame& frame);
  void carry_through_tree(const frame::Header& header, const Frame& frame);
  void lift_expired();

  World& world_;
  Duration latency_;
  std::optional<Tree> tree_;
  fault::Injector injector_;
  std::list<Imposed> imposed_;
  std::vector<Port*> ports_;  // In order of node number.
  std::array<Sample, 16> past_;
};

}  // namespace tidecast::sim
