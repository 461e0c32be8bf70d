#pragma once

#include "client/cluster.hpp"

namespace tidecast::client {

// Keeps a client learning from a connection that stays open while the voters change. Now and then it puts
// INFO among the connection's commands, and NODES too if the node is primary, so it adds no round trip.
class Checkup {
 public:
  static constexpr Duration kEvery = 2s, kWithoutPrimary = 100ms;

  // Call just before queueing a command. `unanswered` counts those queued earlier.
  void queue_if_due(Connection& connection, std::size_t unanswered, Instant now) {
    const Identity& node = connection.identity();
    const bool knows_primary = node.is_primary || !node.primary.empty();
    if (is_waiting() || now < node.heard + (knows_primary ? kEvery : kWithoutPrimary)) return;
    ahead_ = unanswered;
    own_ = node.is_primary ? 2 : 1;
    if (own_ == 2) connection.queue({"NODES"});
    connection.queue({"INFO"});
  }

  // Give it every reply. True if that was its own.
  bool take(Cluster& cluster, Connection& connection, const Reply& reply) {
    if (!is_waiting()) return false;
    if (ahead_ > 0) {
      --ahead_;
      return false;
    }
    if (reply.is_error()) throw ConnectionLost(std::string(reply.text));  // A new connection finds out why.
    if (--own_ > 0) {
      cluster.roster().on_nodes(connection.identity(), to_nodes(reply));
    } else {
      connection.take_info(reply);
      cluster.on_info(connection);
    }
    return true;
  }

  // In place of take(), if nothing was unanswered.
  void await(Cluster& cluster, Connection& connection) {
    while (is_waiting()) take(cluster, connection, connection.receive());
  }

 private:
  bool is_waiting() const { return own_ > 0; }

  std::size_t ahead_ = 0, own_ = 0;  // Replies to come.
};

}  // namespace tidecast::client
