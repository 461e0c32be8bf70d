#pragma once

#include "node/machine.hpp"
#include "node/mailbox.hpp"
#include "node/write_queue.hpp"

namespace tidecast::node {

// The node as the client port and the metrics endpoint see it. Its methods run on their threads.
class Front final : public resp::Backend {
 public:
  Front(const config::Config& config, Machine& machine, replication::Peer& peer, WriteQueue& write_queue,
        Mailbox& mailbox, Doorbell& bell)
      : config_(config),
        machine_(machine),
        peer_(peer),
        write_queue_(write_queue),
        mailbox_(mailbox),
        bell_(bell) {}

  resp::WriteChannel& channel(std::size_t server_thread) override {
    return write_queue_.channel(server_thread);
  }
  Doorbell& bell() override { return bell_; }
  const table::Table& table() override { return machine_.table(); }
  resp::Fields info() override;
  std::vector<resp::Fields> nodes() override;
  std::optional<StateHash> state_hash() override;
  NodeId hand_over(std::optional<NodeId> to) override;
  void send_snapshot(const Sink& sink, const std::stop_token& stop) override;
  void send_log(Sequence from, bool follow, const Sink& sink, const std::stop_token& stop) override;

 private:
  const config::Config& config_;
  Machine& machine_;
  replication::Peer& peer_;  // Only through mailbox_.
  WriteQueue& write_queue_;
  Mailbox& mailbox_;
  Doorbell& bell_;
};

}  // namespace tidecast::node
