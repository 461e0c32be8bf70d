#include "lab/network.hpp"

#include <fstream>

#include "base/error.hpp"
#include "lab/namespaces.hpp"
#include "lab/parallel.hpp"
#include "lab/process.hpp"
#include "link/interface.hpp"

namespace tidecast::lab {
namespace {

constexpr std::size_t kLeastMtu = 1400;
constexpr std::size_t kMostPacketMtu = 9000;
constexpr std::size_t kMostXdpMtu = 3826;  // A 4 KiB chunk, less its headroom and the Ethernet header.
constexpr std::size_t kCatchupMtu = 65000;
constexpr const char* kHubHost = "10.0.0.1";
constexpr int kFirstCutTable = 1000;

void run_ip(int network, std::string_view script) {
  if (!script.empty()) run({"ip", "-batch", "-"}, script, network);
}

std::size_t choose_mtu(const NetworkOptions& options) {
  std::size_t most = options.link == link::Type::xdp ? kMostXdpMtu : kMostPacketMtu;
  for (const std::string& trunk : options.trunks) most = std::min(most, link::Interface::find(trunk).mtu);
  const std::size_t mtu = options.mtu.value_or(most);
  if (mtu < kLeastMtu || mtu > most)
    fail("these links take an MTU from {} to {}, not {}", kLeastMtu, most, mtu);
  return mtu;
}

// No link gets an IPv6 address, which would make the kernel chatter on it.
std::string bring_up(std::string_view interface) {
  return fmt::format("link set {0} addrgenmode none\nlink set {0} up\n", interface);
}

}  // namespace

Network::Network(std::span<const NodeId> nodes, const NetworkOptions& options)
    : is_trunked_(!options.trunks.empty()), mtu_(choose_mtu(options)), hub_(make_network_namespace()) {
  for (const NodeId node : nodes) namespaces_[node] = is_trunked_ ? Fd() : make_network_namespace();
  in_network(hub(), [] {
    if (!(std::ofstream("/proc/sys/net/ipv4/ip_forward") << 1 << std::flush)) {
      fail_errno("cannot turn on routing in the lab's own namespace");
    }
  });
  run_ip(hub(), hub_script(options.fabric));
  in_parallel(nodes.size(), [&](std::size_t i) { run_ip(namespace_of(nodes[i]), node_script(nodes[i])); });
}

std::string Network::hub_interface(NodeId node) { return fmt::format("port{}", node); }

std::string Network::interface_of(NodeId node) const {
  return is_trunked_ ? fmt::format("tc{}n{}", getpid(), node) : "frames0";
}

std::string Network::catchup_host(NodeId node) { return fmt::format("10.1.{}.{}", node / 256, node % 256); }

std::string Network::hub_script(Fabric fabric) const {
  std::string script = fmt::format("link set lo up\naddress add {}/32 dev lo\n", kHubHost);
  const auto add = [&]<class... Args>(fmt::format_string<Args...> format, Args&&... args) {
    script += fmt::format(format, std::forward<Args>(args)...) + '\n';
  };
  if (fabric == Fabric::bridge) {
    add("link add fabric mtu {} type bridge mcast_snooping 0", mtu_);
    script += bring_up("fabric");
  }
  for (const auto& [node, network] : namespaces_) {
    const std::string place = network ? path_of(network).string() : std::to_string(getpid());
    const std::string port = hub_interface(node);
    add("link add {0} mtu {1} type veth peer name {2} mtu {1} address 02:74:63:00:{3:02x}:{4:02x} netns {5}",
        port, mtu_, interface_of(node), node / 256, node % 256, place);
    if (fabric == Fabric::bridge) add("link set {} master fabric", port);
    script += bring_up(port);
    if (is_trunked_) continue;

    const std::string route = fmt::format("route{}", node);
    add("link add name {0} mtu {1} type veth peer name catchup0 mtu {1} netns {2}", route, kCatchupMtu,
        place);
    script += bring_up(route);
    add("route add {}/32 dev {}", catchup_host(node), route);
  }
  return script;
}

std::string Network::node_script(NodeId node) const {
  std::string frames = bring_up(interface_of(node));
  if (is_trunked_) return frames;
  return frames + bring_up("catchup0") +
         fmt::format("link set lo up\naddress add {0} peer {1} dev catchup0\nroute add default via {1}\n",
                     catchup_host(node), kHubHost);
}

void Network::mirror(std::span<const NodeId> nodes) const {
  std::string script = fmt::format("qdisc add dev {0} clsact\nfilter add dev {0} egress u32 match u32 0 0",
                                   hub_interface(nodes.front()));
  for (const NodeId node : nodes.subspan(1))
    script += " action mirred egress mirror dev " + hub_interface(node);
  run({"/sbin/tc", "-batch", "-"}, script + '\n', hub());
}

// Each direction of a cut is a routing table that swallows one side's addresses, and that the other side's
// packets must pass. Nothing tells the sender, as on a real network.
void Network::cut(const fault::Partition& partition) {
  std::string script;
  const auto block = [&](const fault::NodeSet& senders) {
    const int table = kFirstCutTable + cuts_++;
    for (const auto& [node, network] : namespaces_) {
      const std::string host = catchup_host(node);
      const char* object = senders[node] ? "rule" : "route";
      const std::string entry = senders[node] ? fmt::format("from {} priority 1 table {}", host, table)
                                              : fmt::format("blackhole {} table {}", host, table);
      script += fmt::format("{} add {}\n", object, entry);
      undo_cuts_ += fmt::format("{} delete {}\n", object, entry);
    }
  };
  block(partition.nodes);
  if (!partition.one_way) block(~partition.nodes);
  run_ip(hub(), script);
}

void Network::heal() {
  cuts_ = 0;
  run_ip(hub(), std::exchange(undo_cuts_, {}));
}

}  // namespace tidecast::lab
