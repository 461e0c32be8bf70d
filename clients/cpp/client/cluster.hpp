#pragma once

#include "client/dialer.hpp"
#include "client/full_disks.hpp"
#include "client/roster.hpp"
#include "client/witness.hpp"

namespace tidecast::client {

// Connects to the nodes of a Roster, and tells that all it hears, so it outlives the nodes first named.
//
// One thread at a time may call connect_to_primary() and the three that follow it. Any may call the rest.
class Cluster {
 public:
  using Site = Roster::Site;

  // `silence` is how long one node may take to answer before the next is tried.
  Cluster(const std::vector<std::string>& servers, Access access, Duration silence = 1s,
          Site site = Site::first);
  // For a search or a login of its own. The two share their roster.
  Cluster(const Cluster& other, Access access);
  Cluster(const Cluster& other) : Cluster(other, other.dialer_.access()) {}

  Roster& roster() const { return *roster_; }
  std::vector<std::string> servers() const { return roster_->servers(); }

  // Goes round the nodes until one says that it is primary. Throws ConnectionLost at the deadline. Throws
  // Rejected or an Error at once if the primary refuses the login or is not trusted, or if no node is any
  // better.
  Connection connect_to_primary(Instant deadline);
  // Call while that primary is silent. Throws ConnectionLost once another node names its successor, which is
  // then tried first. Otherwise returns how soon to call again.
  Duration on_silence(Duration silence);
  void dismiss_witness() { witness_.dismiss(); }
  // What searches and silences have shown.
  const FullDisks& full_disks() const { return full_disks_; }
  // Of that primary.
  std::uint64_t epoch() const { return witness_.epoch(); }

  // These three throw Stranger for a node of another cluster.
  Connection connect(const std::string& server) { return connect(server, silence_); }
  Connection connect(const std::string& server, Duration timeout);
  // As connect(), but it learns of no further nodes.
  Connection identify(const std::string& server, Duration timeout);

  // Whether a new connection to it may reach another node.
  bool has_choice(const std::string& server) { return dialer_.has_choice(server); }
  // If its name has other addresses, the next connection tries those first.
  void pass_over(const Connection& connection) { dialer_.pass_over(connection); }
  void drop_waiting_logins() { dialer_.drop_waiting_logins(); }

  // Call before using a node's result. See Roster::bind().
  void bind(const Connection& connection) { roster_->bind(connection.server(), connection.identity()); }
  // Call after each further INFO on a connection.
  void on_info(const Connection& connection);
  // Only the primary knows all five. This asks the one that `teller` names, if it is new or was asked long
  // ago. Returns whether it tried.
  bool find_voters(Connection& teller, Instant now, Duration timeout);

 private:
  Connection open(const std::string& server, Duration timeout);
  // Whether that node is the primary that a search wants.
  bool ask(Connection& connection, std::string& primary, bool& is_live);

  const std::shared_ptr<Roster> roster_;
  Dialer dialer_;
  Duration silence_;
  FullDisks full_disks_;
  Witness witness_{[this](const std::string& server, Duration timeout) { return open(server, timeout); },
                   [this](const Fields& info) { full_disks_.on_info(info); }};
  std::string successor_;
};

}  // namespace tidecast::client
