#pragma once

#include <optional>

#include "config/config.hpp"
#include "resp/passwords.hpp"
#include "resp/socket.hpp"

namespace tidecast::resp {

// What the client port's files held at one moment.
struct Credentials {
  // Throws an Error that names the file at fault. A certificate that has expired is no fault here, since a
  // node must start even so: the other voters and its local readers need it.
  explicit Credentials(const config::Clients& clients) {
    if (!clients.passwords_file.empty()) passwords.emplace(clients.passwords_file);
    if (!passwords && !clients.trust_local_users) {
      fail(
          "no client could use this node: set clients.passwords_file, or, if no proxy or tunnel leads to its "
          "port, clients.trust_local_users");
    }
    require_usable_passwords(clients);
    if (!clients.tls_certificate.empty())
      tls = std::make_shared<const TlsContext>(clients.tls_certificate, clients.tls_key);
  }

  void require_usable_passwords(const config::Clients& clients) const {
    if (!passwords || !passwords->has_typed() || clients.typed_passwords) return;
    fail(
        "{} holds a password that could be guessed: replace it with one from `openssl rand -hex {}`, or set "
        "clients.typed_passwords",
        clients.passwords_file.string(), kGeneratedPasswordBytes);
  }

  std::optional<Passwords> passwords;
  std::shared_ptr<const TlsContext> tls;
};

}  // namespace tidecast::resp
