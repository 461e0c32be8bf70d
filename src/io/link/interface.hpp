#pragma once

#include <optional>
#include <string>

#include "base/fd.hpp"
#include "frame/header.hpp"

namespace tidecast::link {

// An IPv4 multicast address.
using Group = std::array<std::uint8_t, 4>;

// As RFC 1112 maps it.
constexpr frame::Mac mac_of_group(const Group& group) {
  return {0x01, 0x00, 0x5e, static_cast<std::uint8_t>(group[1] & 0x7f), group[2], group[3]};
}

// A network interface, as it was when looked up.
struct Interface {
  std::string name;
  int index = 0;
  frame::Mac mac{};
  std::size_t mtu = 0;
  bool is_up = false;
  bool is_ethernet = false;
  bool is_bond = false;

  // Empty if there is none.
  static std::optional<Interface> look_up(const std::string& name);
  // Throws unless it exists, is up and carries Ethernet.
  static Interface find(const std::string& name);

  std::size_t receive_queues() const;
  // While the socket is open, the NIC passes the group's frames, and the kernel asks switches for them by
  // IGMP.
  Fd join(const Group& group) const;
};

}  // namespace tidecast::link
