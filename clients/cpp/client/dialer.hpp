#pragma once

#include <map>
#include <mutex>

#include "client/connection.hpp"

namespace tidecast::client {

// Opens a client's connections, and logs in. Any thread may call it.
class Dialer {
 public:
  Dialer(const std::vector<std::string>& servers, Access access);

  const Access& access() const { return access_; }
  // A name leads to the first of its addresses whose node knows a primary, or else to the first that answers.
  // It starts from the one that it led to last.
  Connection open(const std::string& server, Duration timeout);

 private:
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
  std::map<std::string, Address> answered_at_;
  // A node that slows logins takes them in order, so one that outlasts its try keeps its place for a later
  // one.
  std::map<std::string, Login> waiting_;
};

// For a single connection.
inline Connection dial(const std::string& server, const Access& access, Duration timeout) {
  return Dialer({}, access).open(server, timeout);
}

}  // namespace tidecast::client
