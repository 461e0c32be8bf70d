#pragma once

#include <memory>

#include "replication/peer.hpp"
#include "resp/backend.hpp"
#include "trace/trace.hpp"

namespace tidecast::node {

// Carries clients' writes from the server's threads to the protocol, and holds each answer until it may be
// revealed. The node's thread only, but for channel().
class WriteQueue {
 public:
  // A voter passes where to trace its sequencing.
  WriteQueue(std::size_t channels, const std::optional<std::filesystem::path>& trace);

  resp::WriteChannel& channel(std::size_t index) { return lanes_[index].channel; }

  // Each is true if it moved a batch.
  bool submit(Instant now, replication::Peer& peer);
  bool answer(const replication::Peer& peer);
  // The node is stopping: whatever is not settled is unknown.
  void abandon();

 private:
  struct Held {
    resp::WriteBatch* batch;
    std::optional<replication::Ticket> ticket;  // None if it was refused.
  };
  struct Lane {
    resp::WriteChannel channel;
    SpscQueue<Held, resp::WriteChannel::kBatches> held;
  };

  template <class Judge>
  bool release(Judge fate_of);

  std::vector<Lane> lanes_;
  std::size_t first_lane_ = 0;
  std::size_t held_count_ = 0;
  std::optional<trace::TraceWriter> trace_;
};

}  // namespace tidecast::node
