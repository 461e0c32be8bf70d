#include "lab/far_link.hpp"

#include <fmt/ranges.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <fstream>

#include "base/address.hpp"
#include "base/error.hpp"
#include "base/start_thread.hpp"
#include "lab/lab.hpp"
#include "lab/namespaces.hpp"
#include "lab/process.hpp"

namespace tidecast::lab {
namespace {

constexpr const char* kGatewayHost = "10.1.255.1";  // Among the catch-up addresses, past the last node's.
constexpr int kFirstPort = 7400;

std::string gateway_address(int voter) { return fmt::format("{}:{}", kGatewayHost, kFirstPort + voter); }

void bring_up_end(int network, std::string_view routes) {
  run({"ip", "-batch", "-"},
      fmt::format("link set {0} addrgenmode none\nlink set {0} txqueuelen 10000 up\n{1} dev {0}\n",
                  LongWire::kInterface, routes),
      network);
}

void set_tcp_buffers(int network, std::uint64_t most) {
  in_network(network, [&] {
    for (const char* file : {"/proc/sys/net/ipv4/tcp_wmem", "/proc/sys/net/ipv4/tcp_rmem"}) {
      if (!(std::ofstream(file) << "4096 131072 " << most << std::flush))
        fail_errno("cannot set {} in the lab's own namespace", file);
    }
  });
}

}  // namespace

// One connection through the gateway. It ends when either side does.
class FarLink::Call {
 public:
  Call(Fd node, Fd voter) : node_(std::move(node)), voter_(std::move(voter)) {
    const int on = 1;
    setsockopt(node_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  }
  ~Call() { hang_up(); }

  bool has_ended() const { return has_ended_; }

 private:
  void pass(const Fd& from, const Fd& to) {
    std::vector<char> room(256 << 10);
    for (ssize_t size = 0; (size = read(from.get(), room.data(), room.size())) > 0;) {
      if (send(to.get(), room.data(), size, MSG_NOSIGNAL) != size) break;
    }
    hang_up();
  }

  void hang_up() {
    for (const Fd* socket : {&node_, &voter_}) shutdown(socket->get(), SHUT_RDWR);
    has_ended_ = true;
  }

  const Fd node_, voter_;
  std::atomic<bool> has_ended_{false};
  std::jthread requests_{[this] { pass(node_, voter_); }};
  std::jthread replies_{[this] { pass(voter_, node_); }};
};

FarLink::FarLink(const Network& network, const FarOptions& options, std::span<const int> cores)
    : partner_(options.partner),
      gateway_(make_network_namespace()),
      wire_({network.hub(), gateway_.get()}, options.round_trip / 2, cores) {
  bring_up_end(network.hub(), fmt::format("route add {}/32", kGatewayHost));
  bring_up_end(gateway_.get(), fmt::format("address add {}/16", kGatewayHost));
  set_tcp_buffers(gateway_.get(), options.tcp_buffer);
  for (NodeId voter = 0; voter < kVoters; ++voter) {
    set_tcp_buffers(network.namespace_of(voter), options.tcp_buffer);
    in_network(gateway_.get(),
               [&] { listeners_[voter] = listen_on(Address::parse(gateway_address(voter))); });
  }
  acceptor_ = start_thread("gateway", cores, [this](const std::stop_token& stop) { accept_until(stop); });
}

FarLink::~FarLink() = default;

std::string FarLink::setting() {
  std::array<std::string, kVoters> addresses;
  for (int voter = 0; voter < kVoters; ++voter) addresses[voter] = gateway_address(voter);
  return fmt::format("0-{}:site.partner={}", kVoters - 1, addresses);
}

void FarLink::change(const Json& request) {
  LongWire::Faults faults = wire_.faults();
  faults.is_cut = request.value("cut", faults.is_cut);
  faults.is_unpowered = request.value("unpowered", faults.is_unpowered);
  faults.up = Duration(request.value("up", faults.up.count()));
  faults.down = Duration(request.value("down", faults.down.count()));
  faults.drop = request.value("drop", faults.drop);
  wire_.set_faults(faults);
}

void FarLink::accept_until(const std::stop_token& stop) {
  stop_bell_.arm();
  const std::stop_callback wake(stop, [&] { stop_bell_.ring(); });
  std::array<pollfd, kVoters + 1> watched{};
  for (int voter = 0; voter < kVoters; ++voter) watched[voter] = {listeners_[voter].get(), POLLIN};
  watched.back() = {stop_bell_.fd(), POLLIN};
  act_as_hardware();
  // Asked again after each pause, since the other lab may have been made again. Asking for each call could
  // take so long that the callers behind it gave up, and called again.
  std::vector<NodeState> partners;
  while (!stop.stop_requested()) {
    if (poll(watched.data(), watched.size(), partners.empty() ? -1 : 0) <= 0) {
      partners.clear();
      continue;
    }
    calls_.remove_if([](const Call& call) { return call.has_ended(); });
    for (int voter = 0; voter < kVoters; ++voter) {
      if (watched[voter].revents == 0) continue;
      Fd node(accept4(listeners_[voter].get(), nullptr, nullptr, SOCK_CLOEXEC));
      try {
        if (partners.empty()) partners = Lab(partner_).state().nodes;
        const NodeState& far = partners.at(voter);
        calls_.emplace_back(std::move(node),
                            connect_to(Address::parse(fmt::format("{}:{}", far.host, far.port)), 1s));
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the node sees its connection closed.
      }
    }
  }
}

}  // namespace tidecast::lab
