#pragma once

#include <deque>
#include <memory>

#include "replication/peer.hpp"
#include "sim/oracle.hpp"

namespace tidecast::sim {

// Writes that a client sends together, and what became of them.
struct Batch {
  // One write, on a connection of its own.
  static std::shared_ptr<Batch> alone(const Write& write, const Version& known);

  enum class State { sent, answered, failed };

  std::vector<Write> writes;
  Buffer requests;
  std::shared_ptr<bool> severed;   // Of its connection: after one failure, the rest are refused.
  const Version* known = nullptr;  // The newest commit when it was sent.

  State state = State::sent;
  replication::Ticket ticket;
  Version* decided = nullptr;  // The primary's last version, after these writes.
};

// Stands in for node::WriteQueue, and shows the oracle each decision and each answer.
class Desk {
 public:
  Desk(World& world, Oracle& oracle, NodeId node) : world_(world), oracle_(oracle), node_(node) {}

  void add(std::shared_ptr<Batch> batch) { waiting_.push_back(std::move(batch)); }
  void submit(Instant now, replication::Peer& peer);
  void answer(const replication::Peer& peer);

 private:
  struct Held {
    std::shared_ptr<Batch> batch;
    std::uint64_t numbered = 0, failed_guards = 0, repeats = 0;
  };

  World& world_;
  Oracle& oracle_;
  NodeId node_;
  std::deque<std::shared_ptr<Batch>> waiting_;
  std::deque<Held> held_;
  std::vector<writes::Outcome> outcomes_;
};

}  // namespace tidecast::sim
