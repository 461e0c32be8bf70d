// Tells `serve --check` what the running node holds, and so what will be free after a restart. Each mark is a
// range lock, so nothing is written, and nothing outlasts the node. The marks are on both the table's lock
// file and the settings' folder, since the new settings may have another table, or lie elsewhere.
#pragma once

#include "config/config.hpp"

namespace tidecast::node {

class HeldPorts {
 public:
  explicit HeldPorts(const config::Config& config);

  // For the node, once it has its table. The marks last as long as this object.
  void mark(const config::Config& config, const Address& clients) const;
  // Any thread. The node's table has grown to this.
  void mark_memory(const config::Config& config, std::uint64_t memory) const;

  // Some of the running node's settings.
  struct Running {
    std::uint64_t memory = 0;
    link::Type link{};
  };
  // Empty until that node has marked all of its ports.
  std::optional<Running> running() const;
  // Whether a node that is known to run holds a port that overlaps `address`, or has not said yet.
  bool may_hold(const Address& address) const;

 private:
  const off_t base_;  // Of this node's marks, since several nodes' settings may share a folder.
  const std::array<Fd, 2> files_;
};

}  // namespace tidecast::node
