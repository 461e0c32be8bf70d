#pragma once

#include "client/connection.hpp"

namespace tidecast::bench {

// A node's client port, and how to log in there.
struct Server {
  std::string name;  // "host:port" as it was given, which is what a certificate must name.
  Address address;
  client::Access access;

  static Server at(std::string_view name, const client::Access& access) {
    return {std::string(name), Address::parse(name), access};
  }
  explicit operator bool() const { return bool(address); }
  bool operator==(const Server& other) const { return address == other.address; }
};

}  // namespace tidecast::bench
