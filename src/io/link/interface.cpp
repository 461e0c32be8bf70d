#include "link/interface.hpp"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tidecast::link {
namespace {

// Empty if there is no such interface, or if its driver does not know the question.
std::optional<ifreq> ask(const std::string& name, unsigned long question, void* data = nullptr) {
  // Any socket answers these requests, and this family needs no privilege.
  const Fd control(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!control) fail_errno("cannot open a socket");
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = static_cast<char*>(data);
  if (name != request.ifr_name || ::ioctl(control.get(), question, &request) != 0) return std::nullopt;
  return request;
}

}  // namespace

std::optional<Interface> Interface::look_up(const std::string& name) {
  const auto index = ask(name, SIOCGIFINDEX), flags = ask(name, SIOCGIFFLAGS);
  const auto hardware = ask(name, SIOCGIFHWADDR), mtu = ask(name, SIOCGIFMTU);
  if (!index || !flags || !hardware || !mtu) return std::nullopt;
  const sockaddr& address = hardware->ifr_hwaddr;
  Interface found{.name = name,
                  .index = index->ifr_ifindex,
                  .mtu = static_cast<std::size_t>(mtu->ifr_mtu),
                  .is_up = (flags->ifr_flags & IFF_UP) != 0,
                  .is_ethernet = address.sa_family == ARPHRD_ETHER || address.sa_family == ARPHRD_LOOPBACK,
                  .is_bond = (flags->ifr_flags & IFF_MASTER) != 0};
  std::memcpy(found.mac.data(), address.sa_data, found.mac.size());
  return found;
}

Interface Interface::find(const std::string& name) {
  const std::optional<Interface> found = look_up(name);
  if (!found) fail("there is no network interface named '{}': `ip link` lists those of this namespace", name);
  if (!found->is_up) fail("the interface {0} is down: run `ip link set {0} up`", name);
  if (!found->is_ethernet) fail("the interface {} does not carry Ethernet frames: name one that does", name);
  return *found;
}

std::size_t Interface::receive_queues() const {
  // A driver that does not report channels is taken to have one queue.
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  return ask(name, SIOCETHTOOL, &channels) ? channels.rx_count + channels.combined_count : 1;
}

Fd Interface::join(const Group& group) const {
  Fd member(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const ip_mreqn request{.imr_multiaddr = std::bit_cast<in_addr>(group), .imr_ifindex = index};
  if (!member || ::setsockopt(member.get(), IPPROTO_IP, IP_ADD_MEMBERSHIP, &request, sizeof request) != 0)
    fail_errno("cannot join the multicast group {} on {}", fmt::join(group, "."), name);
  return member;
}

}  // namespace tidecast::link
