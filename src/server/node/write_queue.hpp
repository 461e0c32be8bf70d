#pragma once

#include "replication/intake.hpp"
#include "resp/backend.hpp"
#include "trace/trace.hpp"

namespace tidecast::node {

// Carries clients' writes from the server's threads to the protocol, and the answers back. The node's thread
// only, but for channel().
class WriteQueue final : replication::Intake::Listener {
 public:
  // A voter passes where to trace its sequencing.
  WriteQueue(std::size_t channels, const std::optional<std::filesystem::path>& trace);

  resp::WriteChannel& channel(std::size_t index) { return channels_[index]; }

  // Each is true if it moved a batch.
  bool submit(replication::Peer& peer);
  bool answer(const replication::Peer& peer) { return intake_.answer(peer); }
  // The node is stopping: whatever is not settled is unknown.
  void abandon() { intake_.abandon(); }

 private:
  void on_submitted(writes::Batch& batch, const replication::Ticket& ticket) override;
  void on_answered(writes::Batch& batch) override;

  std::vector<resp::WriteChannel> channels_;
  replication::Intake intake_{*this};
  std::optional<trace::TraceWriter> trace_;
  Instant started_;  // This turn's submitting.
};

}  // namespace tidecast::node
