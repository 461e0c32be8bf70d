// A learning Ethernet switch whose threads copy a broadcast to their ports in parallel, as hardware does.
#pragma once

#include "lab/network.hpp"
#include "lab/switch_worker.hpp"

namespace tidecast::lab {

class Switch {
 public:
  Switch(const Network& network, std::span<const std::string> trunks, const Placement& placement);
  ~Switch();

  // In force when it returns.
  void inject(const fault::Change& change) { inject(std::array{this}, change); }
  // A burst takes the same frames from all of them.
  static void inject(std::span<Switch* const> switches, const fault::Change& change);
  SwitchCounts counts();
  const SharedRounds& rounds() const { return ports_.rounds; }

 private:
  void group_plain_ports(const Network& network, std::vector<std::size_t> ports);

  Ports ports_;
  std::vector<std::unique_ptr<SwitchWorker>> workers_;
  std::uint64_t ring_drops_ = 0;
};

}  // namespace tidecast::lab
