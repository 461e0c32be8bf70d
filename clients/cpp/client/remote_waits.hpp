#pragma once

#include "client/cluster.hpp"
#include "tidecast/client.hpp"

namespace tidecast::client {

// Client::wait_remote(). Any thread may call it, and each wait has a connection to itself, so that it holds
// up no write.
class RemoteWaits {
 public:
  // `cluster` must outlive this.
  RemoteWaits(Cluster& cluster, Duration silence) : cluster_(cluster), silence_(silence) {}

  bool wait(SequenceNumber sequence, Duration timeout);
  // Closes the connections that no wait is using.
  void hang_up();

 private:
  Connection take_connection(Instant deadline);

  Cluster& cluster_;
  const Duration silence_;
  std::mutex mutex_;  // Never held during I/O.
  std::vector<Connection> idle_;
};

}  // namespace tidecast::client
