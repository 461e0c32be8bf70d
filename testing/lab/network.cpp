#include "lab/network.hpp"

#include <fcntl.h>

#include <fstream>

#include "base/error.hpp"
#include "lab/namespaces.hpp"
#include "lab/parallel.hpp"
#include "lab/process.hpp"
#include "link/interface.hpp"

namespace tidecast::lab {
namespace {

using link::kLeastMtu;

constexpr std::size_t kMostPacketMtu = 9000;
constexpr std::size_t kMostXdpMtu = 3826;  // A 4 KiB chunk, less its headroom and the Ethernet header.
constexpr std::size_t kCatchupMtu = 65000;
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
  build(options.fabric);
}

Network::Network(const Network& first, const NetworkOptions& options)
    : side_(1), is_trunked_(false), mtu_(first.mtu_), hub_(make_network_namespace()) {
  if (first.is_trunked_) fail("a lab with trunks has one network");
  for (const auto& [node, network] : first.namespaces_)
    namespaces_[node] = Fd(fcntl(network.get(), F_DUPFD_CLOEXEC, 0));
  build(options.fabric);
}

void Network::build(Fabric fabric) {
  set_routing(true);
  run_ip(hub(), hub_script(fabric));
  in_parallel(namespaces_.size(), [&](std::size_t i) {
    const auto& [node, network] = *std::next(namespaces_.begin(), static_cast<std::ptrdiff_t>(i));
    run_ip(network.get(), node_script(node));
  });
}

void Network::set_routing(bool is_on) const {
  in_network(hub(), [&] {
    if (!(std::ofstream("/proc/sys/net/ipv4/ip_forward") << is_on << std::flush))
      fail_errno("cannot set routing in the lab's own namespace");
  });
}

std::string Network::hub_host() const { return fmt::format("10.0.0.{}", side_ + 1); }

std::string Network::hub_interface(NodeId node) { return fmt::format("port{}", node); }

std::string Network::interface_of(NodeId node) const {
  return is_trunked_ ? fmt::format("tc{}n{}", getpid(), node) : fmt::format("frames{}", side_);
}

std::string Network::catchup_host(NodeId node) const {
  return fmt::format("10.{}.{}.{}", side_ + 1, node / 256, node % 256);
}

std::string Network::hub_script(Fabric fabric) const {
  std::string script = "link set lo up\n";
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
    add("link add {0} mtu {1} type veth peer name {2} mtu {1} address 02:74:63:{6:02x}:{3:02x}:{4:02x} netns "
        "{5}",
        port, mtu_, interface_of(node), node / 256, node % 256, place, side_);
    if (fabric == Fabric::bridge) add("link set {} master fabric", port);
    script += bring_up(port);
    if (is_trunked_) continue;

    const std::string route = fmt::format("route{}", node);
    add("link add name {0} mtu {1} type veth peer name catchup{3} mtu {1} netns {2}", route, kCatchupMtu,
        place, side_);
    script += bring_up(route);
    // A namespace inherits the host's arp_ignore, under which a link answers only for its own addresses.
    add("address add {}/32 dev {}", hub_host(), route);
    add("route add {}/32 dev {}", catchup_host(node), route);
  }
  return script;
}

std::string Network::node_script(NodeId node) const {
  std::string frames = bring_up(interface_of(node));
  if (is_trunked_) return frames;
  return frames + bring_up(fmt::format("catchup{}", side_)) +
         fmt::format(
             "link set lo up\naddress add {0}/32 dev catchup{2}\nroute add {1} dev catchup{2}\n"
             "route add 10.{3}.0.0/16 via {1}\n",
             catchup_host(node), hub_host(), side_, side_ + 1);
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

void Network::power_off() {
  std::string script;
  for (const auto& [node, network] : namespaces_) {
    script += fmt::format("link set {} down\n", hub_interface(node));
    undo_cuts_ += fmt::format("link set {} up\n", hub_interface(node));
  }
  set_routing(false);
  run_ip(hub(), script);
}

void Network::heal() {
  set_routing(true);
  cuts_ = 0;
  run_ip(hub(), std::exchange(undo_cuts_, {}));
}

}  // namespace tidecast::lab
