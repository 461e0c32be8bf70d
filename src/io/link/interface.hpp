#pragma once

#include <string>

#include "frame/header.hpp"

namespace tidecast::link {

// A network interface, as it was when looked up.
struct Interface {
  std::string name;
  int index = 0;
  frame::Mac mac{};
  std::size_t mtu = 0;
  std::size_t receive_queues = 1;

  // Throws unless it exists, is up and carries Ethernet.
  static Interface find(const std::string& name);
};

}  // namespace tidecast::link
