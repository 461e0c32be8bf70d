#include "lab/switch.hpp"

#include <algorithm>

#include "lab/namespaces.hpp"
#include "lab/parallel.hpp"

namespace tidecast::lab {
namespace {

// Half of a ring takes new frames, and half waits for slow readers.
constexpr std::size_t kSharedSlots = 2048;
constexpr std::size_t kBusySlots = 1024;  // A primary's repairs.
constexpr std::size_t kQuietSlots = 128;  // A replica's probes and requests.
// Every worker must know of a burst before the first frame that it can claim arrives.
constexpr Duration kBurstNotice = 5ms;

}  // namespace

Switch::Switch(const Network& network, std::span<const std::string> trunks, const Placement& placement) {
  std::vector<std::vector<std::size_t>> owned(placement.workers.size());
  const auto add_port = [&](std::size_t worker, std::optional<NodeId> node) {
    owned[worker].push_back(ports_.all.size());
    ports_.all.push_back({node});
  };
  // Trunks go first, because their frames have the furthest to go.
  for (std::size_t trunk = 0; trunk < trunks.size(); ++trunk) add_port(trunk % owned.size(), std::nullopt);
  for (std::size_t worker = 0; worker < owned.size(); ++worker) {
    for (const NodeId node : placement.workers[worker].nodes) add_port(worker, node);
  }

  in_parallel(owned.size(), [&](std::size_t worker) { group_plain_ports(network, owned[worker]); });
  in_parallel(ports_.all.size(), [&](std::size_t index) {
    Port& port = ports_.all[index];
    const std::string interface = port.node ? Network::hub_interface(*port.node) : trunks[index];
    const auto open = [&](Traffic traffic, std::size_t slots) {
      return std::make_unique<Ingress>(interface, traffic, network.mtu(), slots);
    };
    in_network(port.node ? network.hub() : -1, [&] {
      const bool is_plain = port.node >= kVoters;
      if (!is_plain) port.shared = open(Traffic::broadcast, kSharedSlots);
      port.own = is_plain ? open(Traffic::all, kQuietSlots) : open(Traffic::unicast, kBusySlots);
    });
  });
  for (std::size_t worker = 0; worker < owned.size(); ++worker) {
    workers_.push_back(std::make_unique<SwitchWorker>(ports_, owned[worker], placement.workers[worker].seat,
                                                      network.hub(), worker));
  }
}

// Voters stay apart: they send the broadcasts, and the first of them to be fed must not wait for the rest.
void Switch::group_plain_ports(const Network& network, std::vector<std::size_t> ports) {
  std::erase_if(ports, [&](std::size_t index) { return !(ports_.all[index].node >= kVoters); });
  for (std::span<const std::size_t> rest = ports; rest.size() > 1;) {
    std::vector<NodeId> nodes;
    for (const std::size_t index : rest.first(std::min(rest.size(), Network::kMostMirrored))) {
      ports_.all[index].group = nodes.empty() ? Port::Group::leader : Port::Group::follower;
      nodes.push_back(*ports_.all[index].node);
    }
    network.mirror(nodes);
    rest = rest.subspan(nodes.size());
  }
}

Switch::~Switch() {
  in_parallel(workers_.size(), [&](std::size_t index) { workers_[index].reset(); });
  in_parallel(ports_.all.size(), [&](std::size_t index) { ports_.all[index] = {}; });
}

void Switch::inject(std::span<Switch* const> switches, const fault::Change& change) {
  // Telling the workers can take any time, so a burst's start is chosen once they all know of it.
  const bool is_burst = std::holds_alternative<fault::Burst>(change);
  for (Switch* each : switches) {
    if (is_burst) each->ports_.bursts_from = Instant::max();
    for (const auto& worker : each->workers_) worker->inject(change);
  }
  if (!is_burst) return;
  const Instant start = wall_clock() + kBurstNotice;
  for (Switch* each : switches) each->ports_.bursts_from = start;
  std::this_thread::sleep_for(kBurstNotice);
}

SwitchCounts Switch::counts() {
  for (const Port& port : ports_.all) {
    ring_drops_ += port.own->take_drops() + (port.shared ? port.shared->take_drops() : 0);
  }
  SwitchCounts counts{.overflowed = ring_drops_, .burst_ended_ns = UINT64_MAX};
  for (const auto& worker : workers_) worker->add_counts_to(counts);
  return counts;
}

}  // namespace tidecast::lab
