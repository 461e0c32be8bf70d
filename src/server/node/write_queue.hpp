#pragma once

#include "replication/intake.hpp"
#include "resp/backend.hpp"

namespace tidecast::node {

// Carries clients' writes from the server's threads to the protocol, and the answers back. The node's thread
// only, but for channel().
class WriteQueue final : replication::Intake::Listener {
 public:
  WriteQueue(std::size_t channels, const writes::Crew::Settings& sequencers)
      : channels_(channels), has_answers_(channels) {
    for (resp::WriteChannel& each : channels_) each.batch_bytes *= sequencers.scale();
  }

  resp::WriteChannel& channel(std::size_t index) { return channels_[index]; }

  // Each is true if it moved a batch.
  bool submit(replication::Peer& peer, resp::TicketRoll& tickets);
  bool answer(const replication::Peer& peer, resp::TicketRoll& tickets);
  // The node is stopping: whatever is not settled is unknown.
  void abandon();

 private:
  struct Reign {
    Epoch epoch;   // Its latest.
    bool is_live;  // Its site.
  };

  void on_answered(writes::Batch& batch) override;
  void ring_bells();
  void watch_reign(const replication::Peer& peer, resp::TicketRoll& tickets);

  std::vector<resp::WriteChannel> channels_;
  std::vector<std::uint8_t> has_answers_;                        // For which its bell has not been rung.
  std::vector<std::pair<writes::Batch*, std::size_t>> arrived_;  // With their channels.
  std::optional<Reign> reign_;                                   // This node's last as primary.
  replication::Intake intake_{*this};
};

}  // namespace tidecast::node
