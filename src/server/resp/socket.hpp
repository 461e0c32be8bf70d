// A client's non-blocking socket, plain or TLS.
#pragma once

#include <openssl/ssl.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <span>
#include <string_view>

#include "base/address.hpp"
#include "base/fd.hpp"

namespace tidecast::resp {

class TlsContext {
 public:
  // Throws an Error that names the file at fault.
  TlsContext(const std::filesystem::path& certificate, const std::filesystem::path& key);
  SSL_CTX* get() const { return context_.get(); }
  // Between these, every certificate of its chain is valid.
  std::chrono::sys_seconds valid_from() const { return valid_from_; }
  std::chrono::sys_seconds expiry() const { return expiry_; }
  // What a client that connects by this address finds in it.
  enum class Naming { that_address, other_addresses, no_address };
  Naming naming(const Address& address) const;

 private:
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_;
  std::chrono::sys_seconds valid_from_ = std::chrono::sys_seconds::min();
  std::chrono::sys_seconds expiry_ = std::chrono::sys_seconds::max();
};

// OpenSSL writes without MSG_NOSIGNAL, so each thread that uses a Socket calls this first.
void block_broken_pipe_signal();

// Remembers what edge-triggered epoll has said, so that it makes no call that is sure to fail.
class Socket {
 public:
  // `tls` may be null.
  Socket(Fd fd, const TlsContext* tls);

  Address peer() const { return remote_address(fd_.get()); }
  bool is_remote() const {
    const Address from = peer();
    return !from.is_loopback() && from.ip != local_address(fd_.get()).ip;
  }

  // Has `epoll` report its events with `tag`. False if it cannot.
  bool watch(int epoll, void* tag) const;
  void unwatch(int epoll) const;
  void on_events(std::uint32_t events);
  // Takes the TLS handshake as far as it can go. True once it is done.
  bool shake_hands();

  // Both return how many bytes moved, which may be none.
  std::size_t receive(std::span<char> room);
  std::size_t send(std::string_view bytes);
  // Tells the client that nothing more will be sent.
  void finish();
  void close();

  std::size_t bytes_in_kernel() const;  // That have arrived, and are not read yet.
  std::size_t bytes_undelivered() const;
  // Estimates of what receive() could give, and send() would take, with no help from the client.
  std::size_t bytes_waiting() const;
  std::size_t room_to_send() const;

  bool readable() const { return readable_; }
  // The client will send no more, though some of what it sent may be unread.
  bool hung_up() const { return hung_up_; }
  bool at_end() const { return at_end_; }
  bool broken() const { return broken_; }

 private:
  void on_tls_input_stopped(int result);
  std::size_t receive_tls(std::span<char> room);
  std::size_t send_tls(std::string_view bytes);

  Fd fd_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  bool readable_ = true;
  bool writable_ = true;
  bool hung_up_ = false;
  bool at_end_ = false;
  bool broken_ = false;
};

}  // namespace tidecast::resp
