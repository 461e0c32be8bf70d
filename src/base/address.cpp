#include "base/address.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <future>
#include <thread>

#include "base/error.hpp"
#include "base/interruptible.hpp"
#include "base/numbers.hpp"

namespace tidecast {
namespace {

constexpr std::array<std::uint8_t, 12> kV4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

union SocketAddress {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;
};

SocketAddress to_socket(const Address& address) {
  SocketAddress result{.v6 = {}};
  if (address.is_v4()) {
    result.v4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&result.v4.sin_addr, &address.ip[kV4Prefix.size()], 4);
  } else {
    result.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&result.v6.sin6_addr, address.ip.data(), address.ip.size());
  }
  return result;
}

Address from_socket(const SocketAddress& socket) {
  Address result;
  if (socket.any.sa_family == AF_INET) {
    std::ranges::copy(kV4Prefix, result.ip.begin());
    std::memcpy(&result.ip[kV4Prefix.size()], &socket.v4.sin_addr, 4);
    result.port = ntohs(socket.v4.sin_port);
  } else {
    std::memcpy(result.ip.data(), &socket.v6.sin6_addr, result.ip.size());
    result.port = ntohs(socket.v6.sin6_port);
  }
  return result;
}

std::vector<Address> resolve(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int status = getaddrinfo(host.c_str(), nullptr, &hints, &found)) {
    fail("cannot resolve '{}': {}", host, gai_strerror(status));
  }
  std::vector<Address> addresses;
  for (const addrinfo* each = found; each; each = each->ai_next) {
    SocketAddress socket{};
    std::memcpy(&socket, each->ai_addr, each->ai_addrlen);
    const auto first_v6 = std::ranges::find_if_not(addresses, &Address::is_v4);
    addresses.insert(each->ai_family == AF_INET ? first_v6 : addresses.end(), from_socket(socket));
  }
  freeaddrinfo(found);
  return addresses;
}

// A pointer, since calls may come after a thread's destructors.
thread_local const std::stop_token* resolving_stop = nullptr;

// Nothing interrupts getaddrinfo(), so it runs on a thread that can be left behind.
std::vector<Address> resolve_aside(const std::string& host, const std::stop_token& stop) try {
  std::packaged_task<std::vector<Address>()> task([host] { return resolve(host); });
  auto answer = task.get_future();
  if (!stop.stop_requested()) std::thread(std::move(task)).detach();
  while (!stop.stop_requested()) {
    if (answer.wait_for(20ms) == std::future_status::ready) return answer.get();
  }
  fail("cannot resolve '{}': the node is stopping", host);
} catch (const std::system_error& error) {
  fail("cannot resolve '{}': {}", host, error.what());
}

Fd open_socket(const Address& address, int flags = 0) {
  Fd fd(socket(address.is_v4() ? AF_INET : AF_INET6, SOCK_STREAM | SOCK_CLOEXEC | flags, 0));
  if (!fd) fail_errno("cannot open a socket for {}", address.to_string());
  const int on = 1;
  setsockopt(fd.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  return fd;
}

Fd begin_handshake(Fd fd, const Address& address) {
  const SocketAddress socket = to_socket(address);
  if (connect(fd.get(), &socket.any, sizeof socket) != 0 && errno != EINPROGRESS) {
    fail_errno("cannot connect to {}", address.to_string());
  }
  return fd;
}

}  // namespace

bool has_port(std::string_view server) {
  const std::size_t colon = server.rfind(':');
  return colon != std::string_view::npos && colon > 0 && parse_whole<std::uint16_t>(server.substr(colon + 1));
}

StoppableResolving::StoppableResolving(const std::stop_token& stop) { resolving_stop = &stop; }

StoppableResolving::~StoppableResolving() { resolving_stop = nullptr; }

std::vector<Address> Address::parse_all(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  const auto port = parse_whole<std::uint16_t>(text.substr(colon + 1));
  if (colon == std::string_view::npos || !port) {
    fail("'{}' is not an address: write it like 127.0.0.1:7400", text);
  }
  std::string host(text.substr(0, colon));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  std::vector<Address> all = resolving_stop ? resolve_aside(host, *resolving_stop) : resolve(host);
  for (Address& address : all) address.port = *port;
  return all;
}

std::string Address::to_string() const {
  if (is_v4()) return fmt::format("{}.{}.{}.{}:{}", ip[12], ip[13], ip[14], ip[15], port);
  std::array<char, INET6_ADDRSTRLEN> text{};
  return fmt::format("[{}]:{}", inet_ntop(AF_INET6, ip.data(), text.data(), text.size()), port);
}

bool Address::is_v4() const { return std::equal(kV4Prefix.begin(), kV4Prefix.end(), ip.begin()); }

bool Address::is_loopback() const {
  return is_v4() ? ip[12] == 127 : std::memcmp(ip.data(), &in6addr_loopback, ip.size()) == 0;
}

bool Address::is_wildcard() const {
  return std::all_of(ip.begin() + (is_v4() ? kV4Prefix.size() : 0), ip.end(),
                     [](std::uint8_t byte) { return byte == 0; });
}

Fd bind_to(const Address& address, bool may_come_later) {
  Fd fd = open_socket(address);
  const int on = 1;
  if (may_come_later) setsockopt(fd.get(), IPPROTO_IP, IP_FREEBIND, &on, sizeof on);
  const SocketAddress socket = to_socket(address);
  if (bind(fd.get(), &socket.any, sizeof socket) != 0) fail_errno("cannot listen on {}", address.to_string());
  return fd;
}

Fd start_listening(Fd bound) {
  const Address address = local_address(bound.get());
  if (listen(bound.get(), SOMAXCONN) != 0) fail_errno("cannot listen on {}", address.to_string());
  return bound;
}

Fd listen_on(const Address& address) { return start_listening(bind_to(address)); }

Fd connect_to(const Address& address, Duration timeout) {
  Fd fd = start_connecting(address);
  int error = ETIMEDOUT;
  socklen_t size = sizeof error;
  if (await_events(fd.get(), POLLOUT, timeout) != 0)
    getsockopt(fd.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  errno = error;
  if (error != 0 || fcntl(fd.get(), F_SETFL, 0) != 0) fail_errno("cannot connect to {}", address.to_string());
  return fd;
}

Fd start_connecting(const Address& address) {
  return begin_handshake(open_socket(address, SOCK_NONBLOCK), address);
}

Fd start_knocking(const Address& address) {
  Fd fd = open_socket(address, SOCK_NONBLOCK);
  // The handshake's last ACK is then delayed, and a close sends a reset in its place.
  const int off = 0;
  const linger reset{.l_onoff = 1, .l_linger = 0};
  setsockopt(fd.get(), IPPROTO_TCP, TCP_QUICKACK, &off, sizeof off);
  setsockopt(fd.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  return begin_handshake(std::move(fd), address);
}

Address interface_address(const std::string& interface, std::uint16_t port) {
  const Fd probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(probe.get(), SIOCGIFADDR, &request) != 0) return {};
  return {from_socket({.any = request.ifr_addr}).ip, port};
}

Address local_address(int socket) {
  SocketAddress found{};
  socklen_t size = sizeof found;
  if (getsockname(socket, &found.any, &size) != 0) fail_errno("descriptor {} is not a socket", socket);
  return from_socket(found);
}

Address remote_address(int socket) {
  SocketAddress found{};
  socklen_t size = sizeof found;
  return getpeername(socket, &found.any, &size) == 0 ? from_socket(found) : Address{};
}

short await_events(int socket, short events, Duration most, int bell) {
  std::array<pollfd, 2> watched{{{socket, events, 0}, {bell, POLLIN, 0}}};
  for (const Instant start = Clock::now();;) {
    const Duration until_check = Interruptible::check();
    const Duration left = std::max(most - (Clock::now() - start), Duration::zero());
    const timespec limit = to_timespec(std::min(left, until_check));
    const int ready = ppoll(watched.data(), watched.size(), &limit, nullptr);
    if (ready > 0 || (ready == 0 && left <= until_check)) return watched[0].revents;
    if (ready < 0 && errno != EINTR) fail_errno("cannot wait for a connection");
  }
}

void set_timeout(int socket, Duration timeout) {
  const timeval limit{timeout / 1s, (timeout % 1s) / 1us};
  setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
  setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
}

}  // namespace tidecast
