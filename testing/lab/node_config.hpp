// The configuration file of one of the lab's nodes.
#pragma once

#include <toml++/toml.h>

#include <deque>

#include "lab/network.hpp"
#include "lab/placement.hpp"
#include "lab/state.hpp"

namespace tidecast::lab {

// Timer settings that a lab with many nodes to a core needs, less those that `options` makes itself.
std::vector<std::string> relaxed_timers(const Options& options, const Placement& placement);

class NodeConfig {
 public:
  NodeConfig(const NodeState& node, const Seat& seat, const Options& options, const Placement& placement,
             const std::deque<Network>& networks);

  // "key=value", or "NUMBERS:key=value" for only some nodes. A value that is not TOML is taken as a string.
  // "{node}" in it stands for the node's number, and no value restores the default. Throws on a key that the
  // lab itself must decide.
  void change(std::string_view setting);
  void write(const std::filesystem::path& file, int client_listener, int metrics_listener, int sock_diag);

 private:
  // Spaces the primary's frames so that the fullest core keeps up.
  // The table that holds the dotted `key`, and the key's last part.
  std::pair<toml::table&, std::string_view> locate(std::string_view key);
  template <class T>
  void set(std::string_view key, T&& value);

  NodeId node_;
  toml::table table_;
};

}  // namespace tidecast::lab
