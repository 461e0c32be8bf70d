#pragma once

#include "base/fd.hpp"
#include "link/interface.hpp"

namespace tidecast::link {

// A frame that is redirected may still have a tag, of no VLAN.
constexpr std::uint16_t kVlanTypeBigEndian = __builtin_bswap16(0x8100);
constexpr std::size_t kVlanTagBytes = 4;

// An XDP program on an interface that hands frames of our EtherType to one socket, and all else to the
// kernel. Only descriptors hold it there, so it goes with the process however that ends.
class XdpRedirect {
 public:
  explicit XdpRedirect(const Interface& interface);

  // `socket` is bound to the interface's queue 0.
  void deliver_to(int socket);

 private:
  Fd sockets_;
  Fd attachment_;
};

// Throws as opening an xdp link would for want of a capability. It touches no interface.
void try_xdp_rights();

}  // namespace tidecast::link
