#pragma once

#include <filesystem>
#include <vector>

#include "base/address.hpp"
#include "base/types.hpp"

namespace tidecast::deploy {

struct Host {
  NodeId node = 0;
  std::string name;  // As it was written, without a port.
  Address clients;
  std::string interface;  // Empty if the line names none.

  std::string ip() const;
};

// One host a line, as `HOST[:PORT] [INTERFACE]`, numbered from 0. A line of `-` keeps a number unused.
// Throws an Error that names the line.
std::vector<Host> read_hosts(const std::filesystem::path& file);

}  // namespace tidecast::deploy
