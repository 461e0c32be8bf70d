#include "sim/two_networks.hpp"

#include <algorithm>

namespace tidecast::sim {

TwoNetworks::TwoNetworks(Network& network, const Scenario& scenario, const Port& port, Instant now)
    : cables_{Cable(network, 0, scenario.mtu), Cable(network, 1, scenario.mtu)},
      arbiter_(cables_.size(), {scenario.timers.most_skew(), 5 * scenario.timers.probe},
               frame::Keyring{{frame::Secret{}}}, port.node, port.incarnation) {
  for (Cable& cable : cables_) arbiter_.set_link(cable.side, &cable, cable.mac());
  arbiter_.start_listening(now);
}

bool TwoNetworks::is_readable() const {
  return std::ranges::any_of(arbiter_.fds(),
                             [&](int side) { return side >= 0 && !cables_[side].ring.empty(); });
}

Bytes TwoNetworks::Cable::receive() {
  if (ring.empty()) return {};
  received = std::move(ring.front());
  ring.pop_front();
  return *received;
}

void TwoNetworks::Cable::queue(std::size_t size) {
  const Bytes frame = Bytes(room).first(size);
  network.send(side, std::make_shared<Buffer>(frame.begin(), frame.end()));
}

}  // namespace tidecast::sim
