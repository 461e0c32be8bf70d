// One of the lab's nodes: its files, its ports and its process.
#pragma once

#include "base/address.hpp"
#include "lab/node_config.hpp"

namespace tidecast::lab {

// A TCP port that stays ours, and refuses connections whenever no listener is open.
class ReservedPort {
 public:
  // Port 0 picks a free one.
  ReservedPort(const std::string& host, std::uint16_t port);

  std::uint16_t number() const { return address_.port; }
  // The node makes it listen once it can answer.
  Fd bind() const { return bind_to(address_); }

 private:
  Address address_;
  Fd holder_;
};

// For the supervisor's main thread, whose end kills the process.
class NodeProcess {
 public:
  // `index` is its place in `options.nodes`. `lock` is the lab's, which the process holds too.
  NodeProcess(std::size_t index, const Options& options, const Placement& placement,
              const std::deque<Network>& networks, int lock, int sock_diag);

  const NodeState& state() const { return state_; }
  NodeConfig& config() { return config_; }

  // For its later starts.
  void install(const std::string& program) { program_ = program; }
  // Does nothing if it is up.
  void start();
  // Does nothing if it is not.
  void signal(int number) const;
  // Notes an end, a pause or a resumption. Returns false if there is none and `wait` is false.
  bool notice_change(bool wait);
  // Only while it is down.
  void wipe() const;
  void lose_memory() const;

 private:
  int network_;
  int lock_;
  int sock_diag_;
  ReservedPort client_port_;
  ReservedPort metrics_port_;
  NodeState state_;
  NodeConfig config_;
  std::string program_;
};

}  // namespace tidecast::lab
