#pragma once

#include "replication/intake.hpp"
#include "resp/backend.hpp"

namespace tidecast::node {

// Carries clients' writes from the server's threads to the protocol, and the answers back. The node's thread
// only, but for channel().
class WriteQueue final : replication::Intake::Listener {
 public:
  explicit WriteQueue(std::size_t channels) : channels_(channels) {}

  resp::WriteChannel& channel(std::size_t index) { return channels_[index]; }

  // Each is true if it moved a batch.
  bool submit(replication::Peer& peer);
  bool answer(const replication::Peer& peer) { return intake_.answer(peer); }
  // The node is stopping: whatever is not settled is unknown.
  void abandon() { intake_.abandon(); }

 private:
  void on_answered(writes::Batch& batch) override;

  std::vector<resp::WriteChannel> channels_;
  replication::Intake intake_{*this};
};

}  // namespace tidecast::node
