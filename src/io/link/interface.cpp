#include "link/interface.hpp"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/fd.hpp"

namespace tidecast::link {

Interface Interface::find(const std::string& name) {
  // Any socket answers these requests, and this family needs no privilege.
  const Fd control(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!control) fail_errno("cannot open a socket");
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  const auto ask = [&](unsigned long question) {
    if (::ioctl(control.get(), question, &request) != 0) fail_errno("cannot query the interface {}", name);
    return request;
  };

  if (name != request.ifr_name || ::ioctl(control.get(), SIOCGIFINDEX, &request) != 0)
    fail("there is no network interface named '{}': `ip link` lists those of this namespace", name);
  Interface found{.name = name, .index = request.ifr_ifindex};
  if ((ask(SIOCGIFFLAGS).ifr_flags & IFF_UP) == 0)
    fail("the interface {0} is down: run `ip link set {0} up`", name);
  const sockaddr hardware = ask(SIOCGIFHWADDR).ifr_hwaddr;
  if (hardware.sa_family != ARPHRD_ETHER && hardware.sa_family != ARPHRD_LOOPBACK)
    fail("the interface {} does not carry Ethernet frames: name one that does", name);
  std::memcpy(found.mac.data(), hardware.sa_data, found.mac.size());
  found.mtu = ask(SIOCGIFMTU).ifr_mtu;

  // A driver that does not report channels is taken to have one queue.
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  request.ifr_data = reinterpret_cast<char*>(&channels);
  if (::ioctl(control.get(), SIOCETHTOOL, &request) == 0)
    found.receive_queues = channels.rx_count + channels.combined_count;
  return found;
}

}  // namespace tidecast::link
