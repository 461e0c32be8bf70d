// The nodes that a run talks to, however they were named.
#pragma once

#include <algorithm>

#include "bench/options.hpp"
#include "bench/server.hpp"

namespace tidecast::bench {

struct Target {
  // Either may be missing. A node that is down has neither.
  struct Node {
    Server server;
    std::filesystem::path table;
    std::optional<int> core;  // Of its own thread, in a lab that polls.
    Server stand_in;          // In place of the first two. Only its meters mean anything.
  };

  std::vector<Node> nodes;  // A lab's by their numbers; else the servers given, then the tables.
  std::vector<Server> electable;
  Server primary_server;               // At the start.
  std::optional<std::size_t> primary;  // If it is among the nodes.
  std::vector<int> spare_cores;        // To spin on, a thread each.
  std::vector<int> background_cores;   // The lab's checkpoints and scrubs run on these.
  std::vector<int> shared_cores;       // For the threads left over. Empty: anywhere.
  Idle idle = Idle::sleep;             // How those wait.
  std::vector<int> crowded_cores;      // Plain replicas take turns on these, and this session can join in.
  std::filesystem::path rounds;        // For lab::SharedRounds, if there are such cores.
  bool memory_disks = false;           // Whether memory stands in for the voters' disks.
  int nice = 0;                        // The lab's priority, unless this session is the lab's.
  Duration staleness{};                // The bound that reads are held to.

  static Target find(const Options& options);

  std::vector<Server> servers() const;
  std::vector<std::size_t> with_tables() const;
  std::size_t stand_ins() const {
    return std::ranges::count_if(nodes, [](const Node& node) { return bool(node.stand_in); });
  }
  std::size_t nodes_on(int core) const { return std::ranges::count(nodes, core, &Node::core); }
  // Those that can be read this way, but for the primary.
  std::vector<std::size_t> replicas(Via via) const;
};

}  // namespace tidecast::bench
