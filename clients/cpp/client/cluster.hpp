#pragma once

#include <atomic>
#include <mutex>

#include "client/witness.hpp"

namespace tidecast::client {

// Finds the primary. It learns the voters' addresses on the way, so it outlives the nodes first named.
//
// One thread at a time may call connect_to_primary() and on_silence(). Any may call the rest.
class Cluster {
 public:
  struct Node {
    std::string server;
    Address address;
    bool is_voter = false;
  };

  // `silence` is how long one node may take to answer before the next is tried.
  Cluster(const std::vector<std::string>& servers, Access access, Duration silence = 1s);

  // Goes round the nodes until one says that it is primary. Throws ConnectionLost at the deadline, and
  // Rejected or an Error at once for a wrong password or certificate.
  Connection connect_to_primary(Instant deadline);
  // Call while that primary is silent. Throws ConnectionLost once another node names its successor, which is
  // then tried first. Otherwise returns how soon to call again.
  Duration on_silence(Duration silence);
  Connection connect(const std::string& server) { return connect(server, silence_); }
  Connection connect(const std::string& server, Duration timeout);
  // A plain replica knows only the primary. Unless a voter is known, asks it for that, and that for the rest.
  void find_voters(Connection& replica, Duration timeout);
  // Asks `server` last from now on.
  void suspect(const std::string& server);
  // Those named, then the voters that they have told of. It only grows.
  std::vector<Node> nodes() const;
  std::vector<std::string> servers() const;
  // Rises whenever nodes() changes.
  std::uint64_t version() const { return version_; }

 private:
  std::optional<Connection> ask(const std::string& server, std::string& primary);
  // Returns the name that we already use for this address, which is the one that its certificate holds.
  std::string learn(std::string_view server, bool is_voter = true);
  std::string first_to_ask() const;

  mutable std::mutex mutex_;  // Never held during I/O.
  std::vector<Node> nodes_;
  std::vector<std::string> to_ask_;  // In this order.
  std::atomic<std::uint64_t> version_ = 0;
  std::atomic<bool> knows_voter_ = false;

  Access access_;
  Duration silence_;
  Witness witness_{access_};
  std::string successor_;
};

}  // namespace tidecast::client
