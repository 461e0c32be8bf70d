#pragma once

#include "client/witness.hpp"

namespace tidecast::client {

// Finds the primary. It learns the voters' addresses on the way, so it outlives the nodes first named.
class Cluster {
 public:
  // `silence` is how long one node may take to answer before the next is tried.
  Cluster(const std::vector<std::string>& servers, Access access, Duration silence = 1s);

  // Goes round the nodes until one says that it is primary. Throws ConnectionLost at the deadline, and
  // Rejected or an Error at once for a wrong password or certificate.
  Connection connect_to_primary(Instant deadline);
  // Call while that primary is silent. Throws ConnectionLost once another node names its successor, which is
  // then tried first. Otherwise returns how soon to call again.
  Duration on_silence(Duration silence);
  Connection connect(const std::string& server);
  // Asks `server` last from now on.
  void suspect(const std::string& server);
  // Those named, then the voters that they have told of. It only grows.
  const std::vector<std::string>& servers() const { return servers_; }

 private:
  struct Known {
    std::string server;
    Address address;
  };

  std::optional<Connection> ask(const std::string& server, std::string& primary);
  // Returns the name that we already use for this address, which is the one that its certificate holds.
  std::string learn(std::string_view server);

  std::vector<std::string> servers_;
  std::vector<Known> known_;  // In the order to ask them.
  Access access_;
  Duration silence_;
  Witness witness_{access_};
  std::string successor_;
};

}  // namespace tidecast::client
