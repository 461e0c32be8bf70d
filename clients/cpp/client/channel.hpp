// A TCP stream to a node, in the clear or through TLS.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "base/address.hpp"
#include "base/error.hpp"

namespace tidecast::client {

// The node is unreachable, silent or gone. Another node, or a later try, may work.
class ConnectionLost : public Error {
 public:
  using Error::Error;
};

// The node's certificate is sound, but is for another host.
class WrongHost : public Error {
 public:
  using Error::Error;
};

// Whether the host of "host:port" is a name, and not an IP address.
bool has_host_name(const std::string& server);
// Throws unless a Channel could use the file as its `tls_ca`.
void check_authority(const std::filesystem::path& file);

// Only the constructor and wait() block. Nothing raises SIGPIPE.
class Channel {
 public:
  // With `tls_ca`, the node's certificate must chain to that file and name the host in `certified_as`, or
  // else in `server`. With `address`, it tries no other of that server.
  Channel(std::string server, const std::filesystem::path& tls_ca, Duration timeout,
          std::string_view certified_as = {}, const Address& address = {});

  const std::string& server() const { return server_; }
  const Address& address() const { return address_; }
  int fd() const { return socket_.get(); }

  // Both return how many bytes they moved, which may be none.
  std::size_t send(std::string_view bytes);
  std::size_t receive(std::span<char> room);
  // TLS has bytes that the socket has not taken. Any send() passes them on.
  bool holds_output() const { return sealed_sent_ < sealed_.size(); }
  // Until the socket is readable or, if asked, writable. False if `most` passes first.
  bool wait(bool to_send, Duration most) const;

  [[noreturn]] void lost(std::string_view why) const;

 private:
  void start_tls(const std::filesystem::path& authority, const std::string& host, Duration timeout);
  // False while it needs more from the node.
  bool shake_hands();
  void send_sealed();
  std::size_t send_raw(std::string_view bytes);

  std::string server_;
  Address address_;
  Fd socket_;
  std::shared_ptr<SSL> tls_;
  std::string sealed_;
  std::size_t sealed_sent_ = 0;
};

}  // namespace tidecast::client
