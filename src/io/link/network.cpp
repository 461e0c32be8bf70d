#include "link/network.hpp"

#include "base/error.hpp"

namespace tidecast::link {
namespace {

// Nodes speak several times in this span, whatever their role, so a side that has not is dead. It leaves time
// for `status` to say so within a second.
constexpr Duration kDeadAfter = 500ms;

}  // namespace

Network::Network(std::span<const Options> sides, Duration most_skew, std::span<const int> cores,
                 const Port::Warn& warn, const frame::Keyring& keys, NodeId node, Incarnation incarnation)
    : Arbiter(sides.size(), {most_skew, kDeadAfter}, keys, node, incarnation) {
  for (const Options& options : sides) ports_.emplace_back(options, cores, warn);
  if (std::ranges::none_of(ports_, &Port::link)) fail("{}", ports_.front().failure());
  if (const auto& group = sides.front().multicast) envelope().set_group(mac_of_group(*group));
  for (std::size_t side = 0; const Port& port : ports_) {
    if (!port.link()) warn(port.failure());
    set_link(side++, port.link(), port.mac());
  }
  start_listening(Clock::now());
}

void Network::refresh() {
  for (std::size_t side = 0; Port & port : ports_) {
    if (port.refresh()) [[unlikely]]
      set_link(side, port.link(), port.mac());
    side++;
  }
}

std::uint64_t Network::ring_drops() const {
  std::uint64_t drops = 0;
  for (const Port& port : ports_) drops += port.ring_drops();
  return drops;
}

Sending Network::sending() const {
  Sending all{oversized()};
  for (const Port& port : ports_) all = all + port.sending();
  return all;
}

}  // namespace tidecast::link
