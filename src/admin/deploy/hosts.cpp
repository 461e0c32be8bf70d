#include "deploy/hosts.hpp"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tidecast::deploy {
namespace {

std::string host_of(std::string_view address) {
  const std::string_view host = address.substr(0, address.rfind(':'));
  return std::string(host.starts_with('[') ? host.substr(1, host.size() - 2) : host);
}

Host read_host(NodeId node, std::string address, std::istream& rest) {
  if (address.ends_with(']') || address.find(':') == std::string::npos) address += ":7400";
  Host host{node, host_of(address), Address::parse(address)};
  if (!host.clients || host.clients.is_wildcard()) fail("clients cannot reach {}", address);
  if (std::string extra; rest >> host.interface >> extra)
    fail("expected HOST[:PORT] [INTERFACE], and no more");
  return host;
}

}  // namespace

std::string Host::ip() const { return host_of(clients.to_string()); }

std::vector<Host> read_hosts(const std::filesystem::path& file) {
  std::ifstream stream(file);
  if (!stream) fail_errno("cannot read {}", file.string());
  std::vector<Host> hosts;
  NodeId node = 0;
  std::string line;
  for (int number = 1; std::getline(stream, line); ++number) {
    std::istringstream words(std::string(without_byte_order_mark(line.substr(0, line.find('#')))));
    std::string address;
    if (!(words >> address)) continue;
    try {
      require_visible(words.view());
      if (node == kMaxNodes) fail("a cluster has at most {} nodes", kMaxNodes);
      if (address != "-" || node < kVoters) {
        const Host host = read_host(node, address, words);
        if (std::ranges::count(hosts, host.clients, &Host::clients) > 0) fail("{} is listed twice", address);
        hosts.push_back(host);
      }
    } catch (const Error& error) {
      fail("{}:{}: {}", file.string(), number, error.what());
    }
    ++node;
  }
  if (node < kVoters)
    fail("{} lists {} hosts, and the first {} must be the voters", file.string(), node, kVoters);
  return hosts;
}

}  // namespace tidecast::deploy
