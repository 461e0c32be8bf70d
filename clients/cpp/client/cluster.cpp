#include "client/cluster.hpp"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/types.hpp"

namespace tidecast::client {
namespace {

constexpr Duration kPauseBetweenTries = 2ms;

}  // namespace

Cluster::Cluster(const std::vector<std::string>& servers, Access access, Duration silence)
    : access_(std::move(access)), silence_(silence) {
  if (servers.empty()) fail("name at least one server, like 127.0.0.1:7400");
  for (const std::string& server : servers) learn(server);
}

Connection Cluster::connect_to_primary(Instant deadline) {
  witness_.dismiss();
  std::string primary = std::exchange(successor_, {});  // As the last node named it.
  std::string lost;                                     // Its peers go on naming a dead primary for a while.
  for (;;) {
    const bool redirected = !primary.empty() && primary != lost;
    const std::string server = redirected ? primary : known_.front().server;
    std::string trouble;
    primary.clear();
    try {
      if (auto connection = ask(server, primary)) return std::move(*connection);
      trouble = fmt::format("{} is not primary", server);
    } catch (const ConnectionLost& error) {
      trouble = error.what();
      lost = server;
    }
    suspect(server);
    if (Clock::now() > deadline) throw ConnectionLost(fmt::format("found no primary: {}", trouble));
    if (redirected || primary.empty() || primary == lost) std::this_thread::sleep_for(kPauseBetweenTries);
  }
}

Duration Cluster::on_silence(Duration silence) {
  const auto successor = witness_.successor(silence, servers_);
  if (!successor) return Witness::pause(silence);
  successor_ = learn(*successor);
  throw ConnectionLost(fmt::format("{} has become primary", successor_));
}

Connection Cluster::connect(const std::string& server) {
  Connection connection(server, access_, silence_);
  for (const Fields& node : connection.nodes()) {
    if (node.number("node") < kVoters && !node.text("address").empty()) learn(node.text("address"));
  }
  return connection;
}

std::optional<Connection> Cluster::ask(const std::string& server, std::string& primary) {
  Connection connection = connect(server);
  const Fields info = connection.info();
  if (info.text("role") == "primary") {
    witness_.watch(connection.address(), info.number("epoch"));
    return connection;
  }
  if (!info.text("primary").empty()) primary = learn(info.text("primary"));
  return std::nullopt;
}

void Cluster::suspect(const std::string& server) {
  const auto found = std::ranges::find(known_, server, &Known::server);
  if (found != known_.end()) std::rotate(found, found + 1, known_.end());
}

std::string Cluster::learn(std::string_view server) {
  const Address address = Address::parse(server);
  const auto found = std::ranges::find(known_, address, &Known::address);
  if (found != known_.end()) return found->server;
  known_.push_back({std::string(server), address});
  return servers_.emplace_back(server);
}

}  // namespace tidecast::client
