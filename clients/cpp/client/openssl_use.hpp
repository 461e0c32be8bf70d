#pragma once

namespace tidecast::client {

// Held around every call into OpenSSL. A fork or OpenSSL's clean-up waits for it, since the program that
// causes those may not know of a mirror's threads. Do not nest two, or wait for the network under one.
class OpenSslUse {
 public:
  OpenSslUse();
  OpenSslUse(const OpenSslUse&) = delete;
  OpenSslUse& operator=(const OpenSslUse&) = delete;
  ~OpenSslUse();

  // False once OpenSSL has been cleaned up, after which nothing of it may be called.
  bool is_possible() const { return is_possible_; }
  // Throws an Error if so.
  void require_possible() const;

 private:
  bool is_possible_;
};

}  // namespace tidecast::client
