#pragma once

#include "base/replaceable.hpp"
#include "frame/keys.hpp"
#include "resp/backend.hpp"
#include "resp/credentials.hpp"

namespace tidecast::node {

// Throws unless a client would accept the certificate's dates now, and its addresses, if it has any.
void require_valid(const resp::TlsContext& tls, const config::Clients& clients);

// Reloads a running node's cluster keys, passwords and certificate, and watches the certificate.
class Secrets {
 public:
  Secrets(const config::Config& config, Replaceable<frame::Keyring>& keys,
          Replaceable<resp::Credentials>& credentials)
      : config_(config), keys_(keys), credentials_(credentials) {}

  // For one thread.

  // Replaces each of the three that is sound, so that no other fault holds up a revocation. Logs the faults,
  // and counts among them what `then` throws.
  void reload(const std::function<void()>& then);
  // As bits of Trouble. It logs each as it begins.
  std::uint32_t troubles();
  // The fingerprint of the passwords, or zero without any.
  std::uint32_t users() const { return users_; }

  // Any thread.
  std::uint8_t most_keep_free() const {
    const auto credentials = credentials_.get();
    return credentials->passwords ? credentials->passwords->most_keep_free() : 0;
  }
  resp::Fields info() const;

 private:
  std::uint32_t take_fingerprint() const;

  const config::Config& config_;
  Replaceable<frame::Keyring>& keys_;
  Replaceable<resp::Credentials>& credentials_;
  std::uint32_t users_ = take_fingerprint();
  std::uint32_t certificate_troubles_ = 0;
  bool is_misnamed_ = false;
  bool has_reload_failed_ = false;
  std::atomic<std::uint64_t> reloads_{0};
  std::atomic<std::uint64_t> reload_failures_{0};
};

}  // namespace tidecast::node
