// TCP addresses and sockets.
#pragma once

#include <array>
#include <cstdint>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.hpp"
#include "base/fd.hpp"

namespace tidecast {

// An IPv4 or IPv6 address with a port, in a form that fits in a frame. Port 0 means none.
struct Address {
  std::array<std::uint8_t, 16> ip{};  // IPv4 is held as ::ffff:a.b.c.d.
  std::uint16_t port = 0;

  // "host:port" or "[v6]:port". Resolves names. Throws.
  static Address parse(std::string_view text) { return parse_all(text).front(); }
  // Each address of that host, with those of IPv4 first.
  static std::vector<Address> parse_all(std::string_view text);
  std::string to_string() const;
  bool is_v4() const;
  bool is_loopback() const;
  bool is_wildcard() const;
  explicit operator bool() const { return port != 0; }
  bool operator==(const Address&) const = default;
};

// While it lives, that stop ends its thread's waits for a name server: Address::parse() then throws.
struct StoppableResolving {
  explicit StoppableResolving(const std::stop_token& stop);
  StoppableResolving(const StoppableResolving&) = delete;
  ~StoppableResolving();
};

// Whether it has the form "host:port". It resolves nothing.
bool has_port(std::string_view server);

// These return blocking sockets with TCP_NODELAY, and throw.
// An address that `may_come_later` need not be this machine's yet.
Fd bind_to(const Address& address, bool may_come_later = false);
Fd start_listening(Fd bound);
Fd listen_on(const Address& address);
Fd connect_to(const Address& address, Duration timeout);
// Returns a socket that never blocks. Its first send or receive shows whether the peer answered.
Fd start_connecting(const Address& address);
// The same, only to learn whether it answers, which remote_address() then shows. If the socket is closed
// within 200 ms, the handshake is never finished, and the peer's program sees nothing.
Fd start_knocking(const Address& address);

// Its IPv4 address, with that port. None if the interface is missing, or has no such address.
Address interface_address(const std::string& interface, std::uint16_t port);
Address local_address(int socket);
// None if the socket is no longer connected.
Address remote_address(int socket);
// poll(2) for one socket: the events that came, or 0 after `most`. Signals neither shorten nor prolong it.
// It also ends, with none, once the descriptor `bell` is readable.
short await_events(int socket, short events, Duration most, int bell = -1);
// Makes blocking reads and writes on `socket` give up after `timeout`. Zero waits for ever.
void set_timeout(int socket, Duration timeout);

}  // namespace tidecast
