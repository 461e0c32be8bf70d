// The lab's namespaces and virtual links.
//
// Each node has a namespace with two links to the hub namespace. `frames0` leads to a port of the switch, or
// to a Linux bridge. `catchup0` carries TCP, which the hub routes. With trunks, catch-up must reach other
// machines, so nodes stay in the caller's namespace and have only the first link, under another name.
//
// A second network has a hub of its own, which the same nodes reach by `frames1` and `catchup1`.
#pragma once

#include <map>
#include <span>

#include "fault/change.hpp"
#include "lab/options.hpp"

namespace tidecast::lab {

class Network {
 public:
  Network(std::span<const NodeId> nodes, const NetworkOptions& options);
  // The B network of the nodes of `first`.
  Network(const Network& first, const NetworkOptions& options);

  std::size_t mtu() const { return mtu_; }
  int hub() const { return hub_.get(); }
  static std::string hub_interface(NodeId node);

  // -1 is the caller's.
  int namespace_of(NodeId node) const { return namespaces_.at(node).get(); }
  std::string interface_of(NodeId node) const;
  std::string catchup_host(NodeId node) const;

  // From now on the kernel copies whatever passes the filters of the first node's port to the others' ports.
  void mirror(std::span<const NodeId> nodes) const;
  static constexpr std::size_t kMostMirrored = 16;

  // For catch-up connections only: frames are the switch's job.
  void cut(const fault::Partition& partition);
  // As if the switch had lost power: its ports lose their carrier, and catch-up is no longer routed.
  void power_off();
  void heal();

 private:
  void build(Fabric fabric);
  void set_routing(bool is_on) const;
  std::string hub_host() const;
  std::string hub_script(Fabric fabric) const;
  std::string node_script(NodeId node) const;

  int side_ = 0;
  bool is_trunked_;
  std::size_t mtu_;
  Fd hub_;
  std::map<NodeId, Fd> namespaces_;
  int cuts_ = 0;
  std::string undo_cuts_;
};

}  // namespace tidecast::lab
