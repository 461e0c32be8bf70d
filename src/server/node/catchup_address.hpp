#pragma once

#include "base/address.hpp"
#include "base/error.hpp"

namespace tidecast::node {

constexpr std::uint16_t kCatchupPort = 7500;

// Where a node gives catch-up on one network: at `named`, or else at its interface's address.
inline Address locate_catchup(const std::string& interface, const Address& named) {
  const Address address = named ? named : interface_address(interface, kCatchupPort);
  if (!address)
    fail("{} has no IPv4 address for catch-up: give it one, or name one under [catchup]", interface);
  return address;
}

}  // namespace tidecast::node
