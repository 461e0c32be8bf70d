#pragma once

#include <sys/types.h>

#include "base/address.hpp"
#include "config/config.hpp"
#include "resp/arrival.hpp"

namespace tidecast::resp {

// Gives the clients of a node with no passwords a role by the Unix user who runs them. TCP has no
// SO_PEERCRED, so it asks the kernel who owns the other end, as `ss -e` does. One thread.
class LocalUsers {
 public:
  // Throws if the kernel will not say who owns `listener`.
  LocalUsers(const config::Config& config, int listener);

  // For a connection that this process has accepted. It may wait for the system's user database.
  Visitor identify(int socket);

 private:
  // Empty if no process holds the socket at `local` that is connected to `remote`.
  std::optional<uid_t> owner_of(const Address& local, const Address& remote);
  bool is_reader(uid_t user) const;

  const std::string readers_;  // A group.
  Fd diagnostics_;
  std::uint32_t request_;
};

}  // namespace tidecast::resp
