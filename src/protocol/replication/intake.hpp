#pragma once

#include <deque>
#include <queue>

#include "replication/peer.hpp"
#include "writes/batch.hpp"

namespace tidecast::replication {

// Gives connections' writes to the Peer in fair shares, and holds each answer until it may be revealed.
//
// It is a self-clocked fair queue. A batch's tag is the bytes that its connection will have had with it,
// counted from the tag of the last batch taken. So a backlog delays only its own connection.
//
// Invariant: one connection's batches are decided, and answered, in the order added.
class Intake {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Its outcomes come later.
    virtual void on_submitted(writes::Batch& /*batch*/, const Ticket& /*ticket*/) {}
    // The batch is its owner's again.
    virtual void on_answered(writes::Batch& batch) = 0;
  };
  explicit Intake(Listener& listener) : listener_(listener) {}

  void add(writes::Batch& batch);
  bool has_waiting() const { return !waiting_.empty(); }

  // From now on it refuses each batch, even a waiting one, that has a client's ticket with a lower number.
  void end_tickets_below(std::uint64_t number) { first_ticket_ = number; }

  // Each is true if it moved a batch.
  bool submit(Instant now, Peer& peer);
  bool answer(const Peer& peer) { return release(&peer); }
  // The node is stopping: whatever is not settled is unknown.
  void abandon() { release(nullptr); }

 private:
  struct Waiting {
    std::uint64_t rank;  // The lowest goes first.
    std::uint64_t tag;
    bool is_sparse;  // Its connection had nothing else waiting.
    writes::Batch* batch;
    bool operator<(const Waiting& other) const { return rank > other.rank; }
  };
  struct Held {
    writes::Batch* batch;
    Ticket ticket;
  };

  bool release(const Peer* peer);

  Listener& listener_;
  std::priority_queue<Waiting> waiting_;
  std::uint64_t last_tag_ = 0, first_ticket_ = 0;
  std::deque<Held> held_;
  // Each waits only for its own connection's batches in `held_`. All those are earlier, since it is severed.
  std::vector<writes::Batch*> refused_;
};

}  // namespace tidecast::replication
