#pragma once

#include <map>

#include "client/connection.hpp"

namespace tidecast::client {

// The voters that have answered a long search for the primary. One that gave way while its clients were idle
// gets the role back only if they keep calling it, so the search does that between its tries of silent nodes.
class Callees {
 public:
  void add(Connection connection) {
    const std::string server = connection.server();
    voters_.erase(server);
    if (connection.identity().is_voter()) voters_.emplace(server, std::move(connection));
  }

  // Never waits. Nobody reads the replies, since the search's next visit makes a new connection.
  void call(Instant now) {
    if (now < called_ + kLeastPause) return;
    called_ = now;
    for (auto voter = voters_.begin(); voter != voters_.end();) {
      try {
        voter->second.queue({"INFO"});
        voter->second.send();
        ++voter;
      } catch (const Error&) {
        voter = voters_.erase(voter);
      }
    }
  }

 private:
  static constexpr Duration kLeastPause = 250ms;

  std::map<std::string, Connection> voters_;
  Instant called_{};
};

}  // namespace tidecast::client
