#include "client/remote_waits.hpp"

#include "client/checkup.hpp"

namespace tidecast::client {

constexpr Duration kLongestSlice = 60s;  // That a node takes.

// The pipeline alone may search with the client's own Cluster.
Connection RemoteWaits::take_connection(Instant deadline) {
  {
    const std::lock_guard lock(mutex_);
    while (!idle_.empty()) {
      Connection connection = std::move(idle_.back());
      idle_.pop_back();
      if (cluster_.roster().is_bound_to(connection.cluster_id())) return connection;
    }
  }
  Connection connection = Cluster(cluster_).connect_to_primary(deadline);
  cluster_.bind(connection);
  return connection;
}

void RemoteWaits::hang_up() {
  const std::lock_guard lock(mutex_);
  idle_.clear();
}

bool RemoteWaits::wait(SequenceNumber sequence, Duration timeout) {
  if (sequence == 0) throw std::invalid_argument("wait_remote() needs the sequence number of a write");
  const Instant deadline = Clock::now() + timeout;
  do {
    try {
      Connection primary = take_connection(deadline);
      // In slices, so that a primary that has gone silent is left.
      const Duration slice =
          std::clamp<Duration>(deadline - Clock::now(), {}, std::min(silence_ / 2, kLongestSlice));
      Checkup checkup;
      checkup.queue_if_due(primary, 0, Clock::now());
      primary.queue({"WAITREMOTE", sequence.text(),
                     std::to_string(std::chrono::ceil<std::chrono::milliseconds>(slice).count())});
      checkup.await(cluster_, primary);
      const Reply& reply = primary.receive();
      require_primary(reply);
      cluster_.bind(primary);
      if (reply.is_discarded()) throw Discarded(std::string(reply.text));
      if (reply.is_error() && !reply.is_error("BEHIND")) throw Rejected(std::string(reply.text));
      const bool is_confirmed = !reply.is_error();
      if (is_confirmed && reply.number() < sequence) malformed();
      const std::lock_guard lock(mutex_);
      idle_.push_back(std::move(primary));
      if (is_confirmed) return true;
    } catch (const ConnectionLost&) {
      continue;
    }
  } while (Clock::now() < deadline);
  return false;
}

}  // namespace tidecast::client
