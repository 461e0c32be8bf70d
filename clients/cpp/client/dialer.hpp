#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "client/connection.hpp"

namespace tidecast::client {

// Opens a client's connections, and logs in. Any thread may call it.
class Dialer {
 public:
  Dialer(const std::vector<std::string>& servers, Access access);

  const Access& access() const { return access_; }
  // Whether the caller may use that node's cluster.
  using MayUse = std::function<bool(const Identity&)>;
  // A name leads to the first of its addresses whose node is of such a cluster, knows a primary, is at a
  // site that serves, and serves. Otherwise it leads to the one that gets furthest in that list. It starts
  // from the one that it led to last.
  Connection open(const std::string& server, Duration timeout, const MayUse& may_use = {});
  // Whether it has had to choose among that name's addresses.
  bool has_choice(const std::string& server);
  // The next open() of its name starts after its address.
  void pass_over(const Connection& connection);
  void drop_waiting_logins();

 private:
  struct Lead {
    Address address;
    bool is_passed_over = false;
  };
  struct Login {
    Connection connection;
    Instant began = Clock::now();
  };

  Connection log_in(const std::string& server, const Address& address, Duration timeout);
  Connection connect(const std::string& server, const Address& address, Duration timeout);
  std::optional<Connection> take_admitted(const std::string& server);

  const Access access_;
  std::vector<std::string> names_;  // The listed servers that are not addresses.
  std::mutex mutex_;                // Never held while waiting.
  std::map<std::string, std::string> certified_as_;
  std::map<std::string, Lead> answered_at_;
  // A node that slows logins takes them in order, so one that outlasts its try keeps its place for a later
  // one.
  std::map<std::string, Login> waiting_;
};

// For a single connection.
inline Connection dial(const std::string& server, const Access& access, Duration timeout) {
  return Dialer({}, access).open(server, timeout);
}

}  // namespace tidecast::client
